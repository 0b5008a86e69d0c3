package volume

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A noted is what mke2fs does not carry over of a file.
type noted struct {
	time time.Time
	// target is set for a link from [disguiseLinks].
	target string
}

// numberTimes replaces the time of each file below dir with its index in the list that it returns, which is
// never 0. Mke2fs keeps only 32 bits of a time, so one after 2038 would come out in 1901.
func numberTimes(dir string, targets map[uint64]string) (notes []noted, _ error) {
	notes = make([]noted, 1)
	linked := map[uint64]bool{}
	err := filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error {
		var stat unix.Stat_t
		if err == nil {
			err = unix.Lstat(path, &stat)
		}
		if err != nil || linked[stat.Ino] {
			return err
		}
		if stat.Nlink > 1 {
			linked[stat.Ino] = true
		}
		index := unix.Timespec{Sec: int64(len(notes))}
		notes = append(notes, noted{time.Unix(stat.Mtim.Unix()), targets[stat.Ino]})
		return unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{index, index}, unix.AT_SYMLINK_NOFOLLOW)
	})
	return notes, err
}

// mendInodes undoes numberTimes and disguiseLinks in the inodes of a file system that mke2fs has just made. They have no checksums.
func mendInodes(disk *os.File, notes []noted) error {
	const (
		superblock, inodesCount, inodesPerGroup = 1024, 0, 40
		descriptorSize, inodeTable              = 32, 8
		inodeSize, atime, mtime                 = 256, 8, 16
		mtimeExtra, atimeExtra                  = 136, 140
	)
	le, super := binary.LittleEndian, make([]byte, 1024)
	if _, err := disk.ReadAt(super, superblock); err != nil {
		return err
	}
	perGroup := le.Uint32(super[inodesPerGroup:])
	descriptors, table := make([]byte, le.Uint32(super[inodesCount:])/perGroup*descriptorSize), make([]byte, perGroup*inodeSize)
	if _, err := disk.ReadAt(descriptors, page.Size); err != nil {
		return err
	}
	for ; len(descriptors) > 0; descriptors = descriptors[descriptorSize:] {
		start, used := int64(le.Uint32(descriptors[inodeTable:]))*page.Size, 0
		if _, err := disk.ReadAt(table, start); err != nil {
			return err
		}
		for at := 0; at < len(table); at += inodeSize {
			inode := table[at:]
			index := int(le.Uint32(inode[mtime:]))
			if index == 0 || index >= len(notes) { // It is unused, or mke2fs's own.
				continue
			}
			seconds := min(max(notes[index].time.Unix(), -1<<31), 1<<34-1<<31-1)
			extra := uint32(notes[index].time.Nanosecond())<<2 | uint32((seconds-int64(int32(seconds)))>>32)
			for field, value := range map[int]uint32{atime: uint32(seconds), mtime: uint32(seconds), atimeExtra: extra, mtimeExtra: extra} {
				le.PutUint32(inode[field:], value)
			}
			if target := notes[index].target; target != "" {
				revealLink(inode, target)
			}
			used = at + inodeSize
		}
		if _, err := disk.WriteAt(table[:used], start); err != nil {
			return err
		}
	}
	return nil
}
