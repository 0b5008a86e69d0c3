package program

import (
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"
)

// namesNoEntry reports whether a path without a slash at its end is the root, or ends in . or ..
func namesNoEntry(path string) bool {
	_, name := split(path)
	return name == "" || name == "." || name == ".."
}

func remove(given string) error {
	path := trimSlashes(given) // With them, the target of a link would be emptied.
	if namesNoEntry(path) {
		return syscall.EINVAL
	}
	st, err := find(syscall.Lstat, path)
	if err != nil {
		return err
	}
	if path != given && !is(st, syscall.S_IFDIR) && !is(st, syscall.S_IFLNK) {
		return ErrMissing
	}
	return removeEntry(atWorkingDir, path, 0)
}

// removeEntry goes on past what it cannot remove.
func removeEntry(dir int, name string, depth int) error {
	err := syscall.Unlinkat(dir, name)
	if err == nil || errors.Is(err, syscall.ENOENT) {
		return nil
	}
	inner, notEmptied := syscall.Openat(dir, name, syscall.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if errors.Is(notEmptied, syscall.ENOTDIR) || errors.Is(notEmptied, syscall.ELOOP) {
		return err
	} else if notEmptied == nil {
		notEmptied = eachEntry(inner, depth+1, func(name string) error { return removeEntry(inner, name, depth+1) })
		syscall.Close(inner)
	}
	if err = rmdirat(dir, name); err == nil || errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return cmp.Or(notEmptied, err)
}

func rename(from, to string) error {
	st, err := find(syscall.Lstat, from)
	if err != nil {
		return err
	}
	if there, err := find(syscall.Lstat, to); err == nil && same(st, there) {
		return syscall.EEXIST // The kernel would leave both names, and report success.
	}
	if err := syscall.Rename(from, to); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	return move(from, to)
}

// move takes a tree to another mount. The source goes only once a whole copy has the new name, and all of it is known to be removable.
func move(givenFrom, givenTo string) error {
	from, to := trimSlashes(givenFrom), trimSlashes(givenTo)
	if namesNoEntry(from) || namesNoEntry(to) {
		return syscall.EBUSY
	}
	if st, err := find(syscall.Lstat, from); err != nil {
		return err
	} else if (from != givenFrom || to != givenTo) && !is(st, syscall.S_IFDIR) {
		return syscall.ENOTDIR
	}
	var spare string
	for n, taken := 0, true; taken; n++ {
		spare = temporary(to, n)
		_, err := find(syscall.Lstat, spare)
		taken = err == nil
	}
	err := (&copier{linked: map[inode]string{}}).copy(from, spare, 0)
	record := recordBeside(to, fromRecord)
	if err == nil {
		err = syscall.Symlink(from, record)
	}
	if err == nil {
		err = syscall.Rename(spare, to)
	}
	if err != nil {
		_ = syscall.Unlink(record) // The first failure says more.
		_ = removeEntry(atWorkingDir, spare, 0)
		return err
	}
	defer syscall.Unlink(record) //nolint:errcheck // It has just been made.
	return removeEntry(atWorkingDir, from, 0)
}

// checkRemovable returns why an entry could not be removed once it is empty.
// The kernel checks rights, attributes and the mount's mode before it finds that a removal is of the wrong kind.
func checkRemovable(path string, st *syscall.Stat_t) error {
	wrongRemoval, expected := rmdirat, syscall.ENOTDIR
	if is(st, syscall.S_IFDIR) {
		wrongRemoval, expected = syscall.Unlinkat, syscall.EISDIR
	}
	if err := wrongRemoval(atWorkingDir, path); !errors.Is(err, expected) {
		return err
	}
	if mounted, err := isMountRoot(path); err != nil || !mounted {
		return err
	}
	return syscall.EBUSY
}

type inode struct{ device, number uint64 }

// A copier keeps what mv does: owners and attributes as far as it may, modes, times, holes and hard links.
type copier struct {
	// top is the copy's root, once that is a directory.
	top *syscall.Stat_t
	// linked has the first copy of each file with several names.
	linked map[inode]string
}

func (c *copier) copy(from, to string, depth int) error {
	var st syscall.Stat_t
	if err := syscall.Lstat(from, &st); err != nil {
		return err
	}
	if c.top != nil && same(&st, c.top) {
		return syscall.EINVAL // It would go into itself.
	}
	if err := checkRemovable(from, &st); err != nil {
		return err
	}
	if node := (inode{st.Dev, st.Ino}); st.Nlink > 1 && !is(&st, syscall.S_IFDIR) {
		if first, ok := c.linked[node]; ok {
			return syscall.Link(first, to)
		}
		c.linked[node] = to
	}
	if err := c.copyContents(from, to, &st, depth); err != nil {
		return err
	}
	owned := syscall.Lchown(to, int(st.Uid), int(st.Gid)) == nil
	for _, acl := range []string{"system.posix_acl_access", "system.posix_acl_default"} {
		_ = lremovexattr(to, acl) // It may have inherited one from its new directory.
	}
	eachAttribute(from, func(name string, value []byte) { _ = lsetxattr(to, name, value) })
	if !is(&st, syscall.S_IFLNK) {
		if err := syscall.Chmod(to, keptMode(&st, owned)); err != nil {
			return err
		}
	}
	return lutimes(to, &[2]syscall.Timespec{st.Atim, st.Mtim})
}

// copyContents makes the copy, for its owner alone.
func (c *copier) copyContents(from, to string, st *syscall.Stat_t, depth int) error {
	if is(st, syscall.S_IFLNK) {
		target, err := os.Readlink(from)
		if err != nil {
			return err
		}
		return syscall.Symlink(target, to)
	} else if !is(st, syscall.S_IFREG) && !is(st, syscall.S_IFDIR) {
		return syscall.Mknod(to, st.Mode&syscall.S_IFMT|0o600, int(st.Rdev))
	}
	source, err := syscall.Open(from, syscall.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(source)
	if is(st, syscall.S_IFREG) {
		return copyData(source, to, st.Size)
	}
	if err = syscall.Mkdir(to, 0o700); err == nil && depth == 0 {
		c.top, err = find(syscall.Stat, to)
	}
	if err != nil {
		return err
	}
	return eachEntry(source, depth+1, func(name string) error {
		if err == nil { // After a failure, the rest would be copied for nothing.
			err = c.copy(from+"/"+name, to+"/"+name, depth+1)
		}
		return err
	})
}

func copyData(from int, path string, size int64) error {
	to, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer syscall.Close(to)
	seek := func(fd int, offset int64, whence int) int64 {
		if err == nil {
			offset, err = syscall.Seek(fd, offset, whence)
		}
		return offset
	}
	for end := int64(0); ; {
		start := seek(from, end, seekData)
		if errors.Is(err, syscall.ENXIO) {
			return syscall.Ftruncate(to, max(size, end))
		}
		end = seek(from, start, seekHole)
		seek(from, start, io.SeekStart)
		if seek(to, start, io.SeekStart); err == nil {
			err = pour(from, to, end-start)
		}
		if err != nil {
			return err
		}
	}
}
