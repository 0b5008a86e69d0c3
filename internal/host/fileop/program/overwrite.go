package program

import "syscall"

// InPlace is the word that begins the argument of a write which is to keep the file's inode.
// It has the form of an attribute that is no metadata, so that an older worker still makes the write.
const InPlace = "user.stet-in-place= "

// overwrite copies a whole new file into the one at path, for those who have that open or under another name.
// It begins only if no download is under way, and once it has locked that file and reserved the room.
// Otherwise, and after a failure, the caller renames the new file. That has a second name during the copy, for [finish].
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
	return pour(from, to, st.Size) == nil && syscall.Ftruncate(to, st.Size) == nil
}

const whole = "-whole"

// finish completes the overwrite of path from a draft, if the end of all processes has interrupted that.
func finish(path, draft string) {
	st, err := find(syscall.Lstat, draft+whole)
	if err != nil {
		return
	}
	from, _ := syscall.Open(draft+whole, syscall.O_RDONLY|syscall.O_NOFOLLOW, 0) // The copy shows any failure.
	to, _ := syscall.Open(path, syscall.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if pour(from, to, st.Size) != nil || syscall.Ftruncate(to, st.Size) != nil {
		_ = syscall.Rename(draft+whole, path) // Nothing else is left to try.
	}
}
