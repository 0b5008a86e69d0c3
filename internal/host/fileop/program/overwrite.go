package program

import "syscall"

// InPlace is the word that begins the argument of a write which is to keep the file's inode.
// It has the form of an attribute that is no metadata, so that an older worker still makes the write.
const InPlace = "user.stet-in-place= "

// overwrite copies a whole new file into the one at path, for those who have that open or under another name.
// It begins only if there may be such, and no download is under way, and once it has locked that file and reserved the room.
// Otherwise, and after a failure, the caller renames the new file.
func overwrite(path, filled, attributes string) (done bool) {
	st, err := find(syscall.Stat, filled)
	var from, to int // The process ends with the write, and that closes them.
	if err == nil {
		from, err = syscall.Open(filled, syscall.O_RDONLY, 0)
	}
	if err == nil {
		to, err = syscall.Open(path, syscall.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	}
	if err != nil || unshared(to) {
		return false
	}
	const keepSize = 1
	c, err := claimFile(to, writing)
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
	if err == nil {
		err = pour(from, to, st.Size)
	}
	if err == nil {
		err = syscall.Ftruncate(to, st.Size)
	}
	return err == nil
}

// unshared reports whether fd is known to be the only way to its file, apart from one name. The kernel grants a write lease only then.
func unshared(fd int) bool {
	var st syscall.Stat_t
	if syscall.Fstat(fd, &st) != nil || st.Nlink != 1 {
		return false
	}
	// An actor's root may lease only its own files. Initialization keeps to one thread, and these calls report no failure.
	_ = syscall.Setfsuid(int(st.Uid))
	defer syscall.Setfsuid(syscall.Geteuid()) //nolint:errcheck // As above.
	return setLease(fd, syscall.F_WRLCK) == nil && setLease(fd, syscall.F_UNLCK) == nil
}
