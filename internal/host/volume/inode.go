package volume

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/stet-run/stet/internal/base/page"
)

// This file reads the file systems that mke2fs makes. The offsets are those of the kernel's Documentation/filesystems/ext4.

// inodeSize is what mke2fs is told.
const inodeSize = 256

type inode struct {
	mode, links uint16
	freed       bool
	// modified is in seconds since 1970.
	modified, generation uint32
	size                 uint64
}

func parseInode(b []byte) inode {
	le := binary.LittleEndian
	return inode{
		mode: le.Uint16(b[0x00:]), freed: le.Uint32(b[0x14:]) != 0, links: le.Uint16(b[0x1a:]),
		modified: le.Uint32(b[0x10:]), generation: le.Uint32(b[0x64:]), size: uint64(le.Uint32(b[0x6c:]))<<32 | uint64(le.Uint32(b[0x04:])),
	}
}

func (n inode) inUse() bool { return n.mode != 0 && !n.freed }

func (n inode) unlinked() bool { return n.inUse() && n.links == 0 }

// inodeTables says where the inodes are, which never changes after a mount.
type inodeTables struct {
	// first is the lowest inode that is not reserved.
	first, perGroup uint64
	// starts has the offset of each group's table.
	starts []uint64
}

func readInodeTables(dev io.ReaderAt) (t inodeTables, _ error) {
	const descriptorSize = 32
	le := binary.LittleEndian
	var super [1024]byte
	if _, err := dev.ReadAt(super[:], 1024); err != nil {
		return t, err
	}
	count := uint64(le.Uint32(super[0x00:]))
	t.first, t.perGroup = uint64(le.Uint32(super[0x54:])), uint64(le.Uint32(super[0x28:]))
	if t.perGroup == 0 || count/t.perGroup > uint64(MaxSize/groupSize(MaxSize)) || le.Uint16(super[0x58:]) != inodeSize {
		return t, errors.New("the volume has no file system of Stet's")
	}
	descriptors := make([]byte, count/t.perGroup*descriptorSize)
	if _, err := dev.ReadAt(descriptors, page.Size); err != nil {
		return t, err
	}
	for at := 0; at < len(descriptors); at += descriptorSize {
		t.starts = append(t.starts, uint64(le.Uint32(descriptors[at+0x08:]))*page.Size)
	}
	return t, nil
}

func (t inodeTables) read(dev io.ReaderAt, ino uint64) (inode, error) {
	if ino < t.first || ino > t.perGroup*uint64(len(t.starts)) {
		return inode{}, errors.New("no such inode")
	}
	var b [inodeSize]byte
	_, err := dev.ReadAt(b[:], int64(t.starts[(ino-1)/t.perGroup]+(ino-1)%t.perGroup*inodeSize))
	return parseInode(b[:]), err
}

// each calls f for the inodes that lie in blocks, apart from the reserved ones.
func (t inodeTables) each(blocks page.Ranges, dev io.ReaderAt, f func(ino uint64, node inode)) error {
	var buffer []byte
	for group, start := range t.starts {
		for _, r := range (page.Ranges{{Start: start, End: start + t.perGroup*inodeSize}}).Intersect(blocks) {
			if uint64(len(buffer)) < r.Len() {
				buffer = make([]byte, r.Len())
			}
			if _, err := dev.ReadAt(buffer[:r.Len()], int64(r.Start)); err != nil {
				return err
			}
			for at := r.Start; at < r.End; at += inodeSize {
				if ino := uint64(group)*t.perGroup + (at-start)/inodeSize + 1; ino >= t.first {
					f(ino, parseInode(buffer[at-r.Start:]))
				}
			}
		}
	}
	return nil
}
