package program

import (
	"cmp"
	"os"
	"syscall"
)

// InPlace is the word that begins the argument of a write which is to keep the file's inode.
// It has the form of an attribute that is no metadata, so that an older worker still makes the write.
const InPlace = "user.stet-in-place= "

// overwrite copies a whole new file into the one at path, for those who have that open or under another name.
// It begins only if no download is under way, and once it has locked that file and reserved the room.
// Otherwise, and after a failure, the caller renames the new file. That has a second name during the copy, for [interrupted.finishOverwrite].
func overwrite(path, filled, attributes string) (done bool) {
	st, err := find(syscall.Stat, filled)
	from, to, c := -1, -1, claim{root: -1}
	defer func() {
		for _, fd := range []int{from, to, c.root} { // That ends their locks.
			syscall.Close(fd)
		}
	}()
	if err == nil {
		from, err = syscall.Open(filled, syscall.O_RDONLY, 0)
	}
	if err == nil {
		to, err = syscall.Open(path, syscall.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	}
	if err != nil {
		return false
	}
	const keepSize = 1
	c, err = claimFile(to, writing)
	ready := err == nil && !c.meets(reading) && syscall.Flock(to, syscall.LOCK_EX|syscall.LOCK_NB) == nil && (st.Size == 0 || syscall.Fallocate(to, keepSize, 0, st.Size) == nil)
	if !ready {
		return false
	}
	eachAttribute(path, func(name string, _ []byte) {
		if hasPrefix(name, AttributePrefix) && err == nil {
			err = lremovexattr(path, name)
		}
	})
	if err == nil {
		err = setAttributes(to, attributes)
	}
	if err != nil || syscall.Link(filled, filled+whole) != nil {
		return false
	}
	defer syscall.Unlink(filled + whole) //nolint:errcheck // It has just been made.
	// The record is a hard link, since another file may take the name meanwhile. A mounted file can have none,
	// nor can this process take one away from a guarded file.
	record := recordBeside(path, intoRecord)
	if _, name := split(path); (isGuarded(path) || syscall.Link(path, record) != nil) && syscall.Symlink(name, record) != nil {
		return false
	}
	defer syscall.Unlink(record) //nolint:errcheck // As above.
	return pour(from, to, st.Size) == nil && syscall.Ftruncate(to, st.Size) == nil
}

const whole = "-whole"

// isGuarded reports whether the sticky bit of its directory keeps this process from removing any name of the file there.
func isGuarded(path string) bool {
	dir, _ := split(path)
	parent, noParent := find(syscall.Stat, dir+".")
	file, noFile := find(syscall.Lstat, path)
	self := os.Geteuid()
	return noParent == nil && noFile == nil && parent.Mode&syscall.S_ISVTX != 0 && self != 0 && self != int(file.Uid) && self != int(parent.Uid)
}

// finishOverwrite completes an overwrite from its whole draft, if that had begun.
func (p interrupted) finishOverwrite(path, draft string) error {
	record, ownNames := recordBeside(path, intoRecord), uint64(2)
	if os.Getenv(TagVariable) == "" { // The draft's second name was all the record that release 7 kept.
		record, ownNames = path, 1
	}
	source, noDraft := find(syscall.Lstat, draft)
	file, noRecord := find(syscall.Stat, record)
	if noDraft != nil || noRecord != nil || !is(source, syscall.S_IFREG) || !is(file, syscall.S_IFREG) {
		return nil //nolint:nilerr // The file is untouched, or whole.
	}
	atPath, err := find(syscall.Stat, path)
	named := err == nil && same(file, atPath)
	// Unless the file may be open, or has other names or another owner, a rename does as well. It reads nothing, and the draft may be far away.
	if p.alone && named && file.Nlink == ownNames && file.Uid == source.Uid && file.Gid == source.Gid && syscall.Rename(draft, path) == nil {
		return nil
	}
	if !named && file.Nlink == 1 { // It has been replaced or removed, and only the record leads to it.
		return nil
	}
	if err = copyOver(draft, record, source.Size); err != nil && named {
		err = syscall.Rename(draft, path)
	}
	return err
}

func copyOver(source, path string, size int64) error {
	from, unread := syscall.Open(source, syscall.O_RDONLY|syscall.O_NOFOLLOW, 0)
	to, unwritten := syscall.Open(path, syscall.O_WRONLY, 0)
	defer syscall.Close(from)
	defer syscall.Close(to)
	if err := cmp.Or(unread, unwritten); err != nil {
		return err
	}
	if err := syscall.Flock(to, syscall.LOCK_EX|syscall.LOCK_NB); err != nil { // Another write may have begun.
		return err
	}
	if err := pour(from, to, size); err != nil {
		return err
	}
	return syscall.Ftruncate(to, size)
}
