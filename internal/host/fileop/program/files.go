package program

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"strconv"
	"syscall"
)

const (
	// maxDepth bounds the memory of a walk.
	maxDepth, maxLinks = 3000, 40
	// maxAttribute bounds a file's list of attributes, and each value.
	maxAttribute = 64 << 10
)

// These take no memory until they are touched.
var (
	buffer                         [128 << 10]byte
	attributeNames, attributeValue [maxAttribute]byte
)

func is(st *syscall.Stat_t, kind uint32) bool { return st.Mode&syscall.S_IFMT == kind }

func same(a, b *syscall.Stat_t) bool { return a.Dev == b.Dev && a.Ino == b.Ino }

func hasPrefix(s, prefix string) bool { return bytes.HasPrefix([]byte(s), []byte(prefix)) }

func trimSlashes(path string) string { return string(bytes.TrimRight([]byte(path), "/")) }

// split cuts a path after its last slash.
func split(path string) (dir, name string) {
	i := bytes.LastIndexByte([]byte(path), '/') + 1
	return path[:i], path[i:]
}

// find calls stat, and gives ErrMissing for a path that leads nowhere.
func find(stat func(string, *syscall.Stat_t) error, path string) (*syscall.Stat_t, error) {
	var st syscall.Stat_t
	err := stat(path, &st)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) || errors.Is(err, syscall.ENAMETOOLONG) {
		err = ErrMissing
	}
	return &st, err
}

// follow replaces path with the target of each link at its end. That need not exist.
func follow(path string) (string, error) {
	for range maxLinks {
		target, _ := os.Readlink(path) // If it is no link, what comes next says what is wrong with it.
		if target == "" {
			return path, nil
		}
		if dir, _ := split(path); target[0] != '/' {
			target = dir + target
		}
		path = target
	}
	return "", syscall.ELOOP
}

// temporary returns the nth name for a new file beside path.
func temporary(path string, n int) string { return temporaryOf(os.Getpid(), path, n) }

func temporaryOf(pid int, path string, n int) string {
	const pidBits = 22
	dir, _ := split(path)
	return dir + ".stet-write-" + strconv.Itoa(pid+n<<pidBits)
}

func writeAll(fd int, p []byte) error {
	for len(p) > 0 {
		n, err := syscall.Write(fd, p)
		if err != nil && !errors.Is(err, syscall.EINTR) {
			return err
		}
		p = p[max(n, 0):]
	}
	return nil
}

// pour copies up to limit bytes, or until the end. Unlike io.Copy it never splices, which would hold a pipe's lock while it waits.
func pour(from, to int, limit int64) error {
	for limit > 0 {
		n, err := syscall.Read(from, buffer[:min(limit, int64(len(buffer)))])
		if errors.Is(err, syscall.EINTR) {
			continue
		} else if n <= 0 {
			return err
		}
		if err := writeAll(to, buffer[:n]); err != nil {
			return err
		}
		limit -= int64(n)
	}
	return nil
}

// eachEntry calls visit for all in a directory, and returns the first failure.
func eachEntry(dir, depth int, visit func(name string) error) (first error) {
	if depth > maxDepth {
		return syscall.ELOOP
	}
	for {
		n, err := syscall.Getdents(dir, buffer[:2<<10])
		if errors.Is(err, syscall.ENOENT) { // It has been removed meanwhile.
			return first
		} else if n <= 0 {
			return cmp.Or(first, err)
		}
		_, _, names := syscall.ParseDirent(buffer[:n], -1, nil)
		for _, name := range names {
			first = cmp.Or(first, visit(name))
		}
	}
}

// eachAttribute calls visit for the extended attributes of a file, or of a link itself, that can be read.
func eachAttribute(path string, visit func(name string, value []byte)) {
	n, err := llistxattr(path, attributeNames[:])
	if err != nil || n == 0 {
		return
	}
	for name := range bytes.SplitSeq(attributeNames[:n-1], []byte{0}) {
		if size, err := lgetxattr(path, string(name), attributeValue[:]); err == nil {
			visit(string(name), attributeValue[:size])
		}
	}
}

// keptMode returns the mode for a file that takes the place of old. Set-id bits stay only with the owner.
func keptMode(old *syscall.Stat_t, sameOwner bool) uint32 {
	if sameOwner {
		return old.Mode & 0o7777
	}
	return old.Mode & 0o1777
}
