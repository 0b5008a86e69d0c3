package program

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"strconv"
	"syscall"
)

// AttributePrefix begins the name of each extended attribute that is a file's metadata.
const AttributePrefix = "user.stet."

func read(path string) error {
	if st, err := find(syscall.Stat, path); err != nil {
		return err
	} else if !is(st, syscall.S_IFREG) {
		return ErrIrregular
	}
	fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_NOCTTY, 0)
	if err != nil {
		return err
	}
	c, err := claimFile(fd, reading) // A user who may not list the root still gets the file.
	for err == nil && c.meets(writing) {
		_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 1e6}, nil) // A signal only shortens it.
	}
	return pour(fd, 1, math.MaxInt64)
}

// A description is the output of stat or list, in the form that package fileop parses.
type description struct {
	unsent        []byte
	err           error
	users, groups map[uint32]string
}

func describe(absolute, target string) *description {
	d := &description{users: readNames("/etc/passwd"), groups: readNames("/etc/group")}
	d.put(absolute, target)
	return d
}

// appendNumber appends the low bytes of n, the lowest first.
func appendNumber(p []byte, n uint64, size int) []byte {
	for i := range size {
		p = append(p, byte(n>>(8*i)))
	}
	return p
}

func (d *description) put(fields ...string) {
	for _, field := range fields {
		d.unsent = append(appendNumber(d.unsent, uint64(len(field)), 4), field...)
	}
	if len(d.unsent) >= 64<<10 {
		_ = d.flush() // The last flush returns it again.
	}
}

func (d *description) flush() error {
	if d.err == nil {
		d.err = writeAll(1, d.unsent)
	}
	d.unsent = d.unsent[:0]
	return d.err
}

// putFile describes the file at path, under that name.
func (d *description) putFile(name, path string, st *syscall.Stat_t) {
	numbers := make([]byte, 0, 64)
	for _, n := range []uint64{uint64(st.Mode), uint64(st.Size), st.Ino, uint64(st.Uid), uint64(st.Gid), uint64(st.Mtim.Sec), uint64(st.Mtim.Nsec)} {
		numbers = appendNumber(numbers, n, 8)
	}
	d.put(string(numbers), name, d.users[st.Uid], d.groups[st.Gid])
	eachAttribute(path, func(name string, value []byte) {
		if hasPrefix(name, AttributePrefix) {
			d.put(name, string(value))
		}
	})
	d.put("")
}

// readAccounts returns /etc/passwd or /etc/group, as far as it can be read.
func readAccounts(path string) []byte { return readRegular(path, 4<<20) }

// readRegular returns the start of a regular file, or nil.
func readRegular(path string, most int64) []byte {
	st, err := find(syscall.Stat, path)
	if err != nil || !is(st, syscall.S_IFREG) {
		return nil
	}
	fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer syscall.Close(fd)
	text := make([]byte, min(st.Size, most))
	n, _ := syscall.Read(fd, text)
	return text[:max(n, 0)]
}

// readNames returns the first name for each id in such a file.
func readNames(path string) map[uint32]string {
	names := map[uint32]string{}
	for line := range bytes.SplitSeq(readAccounts(path), []byte("\n")) {
		if fields := bytes.SplitN(line, []byte(":"), 4); len(fields) >= 3 {
			if id, err := strconv.ParseUint(string(fields[2]), 10, 32); err == nil {
				names[uint32(id)] = cmp.Or(names[uint32(id)], string(fields[0]))
			}
		}
	}
	return names
}

// absolute returns path, after the working directory if it begins there.
func absolute(path string) (string, error) {
	if hasPrefix(path, "/") {
		return path, nil
	}
	dir, err := syscall.Getwd()
	return trimSlashes(dir) + "/" + path, err
}

// resolve returns the absolute path, free of links, at which a link ends, or nothing. It changes the working directory.
func resolve(link string) (target string) {
	path, err := follow(link)
	dir, name := split(path)
	if err == nil && syscall.Chdir(path) == nil {
		target, err = syscall.Getwd()
	} else if err == nil && (dir == "" || syscall.Chdir(dir) == nil) {
		target, err = absolute(name)
	}
	if err != nil {
		return ""
	}
	return target
}

func stat(path string) error {
	st, err := find(syscall.Lstat, path)
	if err != nil {
		return err
	}
	whole, err := absolute(path)
	if err != nil {
		return err
	}
	var target string
	if is(st, syscall.S_IFLNK) {
		target, path = resolve(path), "" // A link has no attributes of users'.
	}
	d := describe(whole, target)
	d.putFile("", path, st)
	return d.flush()
}

func list(path string, levels int) error {
	if _, err := find(syscall.Lstat, path); err != nil {
		return err
	}
	dir, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_DIRECTORY, 0)
	if errors.Is(err, syscall.ENOENT) { // It is a link that leads nowhere.
		return syscall.ENOTDIR
	} else if err != nil {
		return err
	}
	whole, err := absolute(path)
	if err != nil {
		return err
	}
	d := describe(whole, "")
	if err := d.putEntries(dir, "", 1, levels); err != nil {
		return err
	}
	return d.flush()
}

// putEntries describes what is in dir, whose path from the top is below, and leaves out what has gone. It changes the working directory.
func (d *description) putEntries(dir int, below string, depth, levels int) error {
	if len(below) > 2*pathMax {
		return syscall.ENAMETOOLONG
	}
	if err := syscall.Fchdir(dir); err != nil {
		return err
	}
	return eachEntry(dir, depth, func(name string) error {
		st, err := find(syscall.Lstat, name)
		if err == nil {
			d.putFile(below+"/"+name, name, st)
		}
		if err == nil && is(st, syscall.S_IFDIR) && depth < levels {
			var inner int
			if inner, err = syscall.Open(name, syscall.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0); err == nil {
				err = cmp.Or(d.putEntries(inner, below+"/"+name, depth+1, levels), syscall.Fchdir(dir), syscall.Close(inner))
			} else if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) { // Another kind of file has taken its place.
				err = nil
			}
		}
		if errors.Is(err, ErrMissing) || errors.Is(err, syscall.ENOENT) {
			return nil
		}
		return err
	})
}
