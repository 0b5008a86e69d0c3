package volume

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Mke2fs makes one inode for each name of a symbolic link. So a link with several names goes
// through it as a regular file, and its inode is then turned back.

// inlineLink is the size from which ext4 keeps the target of a link in a block, as it does a file's content.
const inlineLink = 60

// disguiseLinks replaces each such link below dir, and returns the targets by the files' inode numbers.
func disguiseLinks(dir string) (targets map[uint64]string, _ error) {
	targets = map[uint64]string{}
	names := map[uint64][]string{}
	err := filepath.WalkDir(dir, func(path string, e os.DirEntry, err error) error {
		var st unix.Stat_t
		if err == nil && e.Type() == os.ModeSymlink {
			if err = unix.Lstat(path, &st); st.Nlink > 1 {
				names[st.Ino] = append(names[st.Ino], path)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, paths := range names {
		ino, target, err := disguise(paths, dir+".link")
		if err != nil {
			return nil, err
		}
		targets[ino] = target
	}
	return targets, nil
}

// disguise makes the file at spare, where it inherits no ACL.
func disguise(paths []string, spare string) (ino uint64, target string, err error) {
	var link, file unix.Stat_t
	target, err = os.Readlink(paths[0])
	content := []byte(target)
	if len(target) < inlineLink {
		content = nil
	}
	err = errors.Join(err, unix.Lstat(paths[0], &link), os.WriteFile(spare, content, 0o600),
		os.Chown(spare, int(link.Uid), int(link.Gid)), unix.UtimesNano(spare, []unix.Timespec{link.Atim, link.Mtim}), unix.Stat(spare, &file))
	for _, path := range paths {
		var parent unix.Stat_t
		err = errors.Join(err, unix.Stat(filepath.Dir(path), &parent), os.Remove(path), os.Link(spare, path),
			unix.UtimesNano(filepath.Dir(path), []unix.Timespec{parent.Atim, parent.Mtim}))
	}
	return file.Ino, target, errors.Join(err, os.Remove(spare))
}

// revealLink turns such a file's inode into the link's. Its entries in directories still call it a regular file.
func revealLink(inode []byte, target string) {
	const mode, size, flags, blocks, hasExtents = 0, 4, 32, 40, 0x80000
	le := binary.LittleEndian
	le.PutUint16(inode[mode:], unix.S_IFLNK|0o777)
	if len(target) < inlineLink {
		le.PutUint32(inode[size:], uint32(len(target)))
		le.PutUint32(inode[flags:], le.Uint32(inode[flags:])&^hasExtents)
		clear(inode[blocks:][:inlineLink])
		copy(inode[blocks:], target)
	}
}
