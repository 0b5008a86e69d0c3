package fds

import (
	"bytes"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// An fdinfo is the content of a file in /proc/PID/fdinfo.
type fdinfo struct {
	pos   int64
	flags int
	mount uint64
	ino   uint64
	// rest is the lines after those four: locks, and what the kind of file adds.
	rest string
}

// readFdinfo opens and reads an fdinfo.
func readFdinfo(dir int, name string) (fdinfo, error) {
	fd, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fdinfo{}, err
	}
	defer unix.Close(fd)
	var buf [512]byte
	return readOpenFdinfo(fd, buf[:])
}

// readOpenFdinfo reads an fdinfo as it is now, into buf or something larger.
func readOpenFdinfo(fd int, buf []byte) (info fdinfo, err error) {
	// The file is one record, which a read returns whole if it has the room.
	size := 0
	for {
		n, err := unix.Pread(fd, buf[size:], int64(size))
		if err != nil {
			return info, err
		}
		if size += n; size < len(buf) {
			break
		}
		buf = append(buf, make([]byte, 3*len(buf))...)
	}
	text := buf[:size]
	var values [4]int64
	for i, key := range [...]string{"pos:\t", "flags:\t", "mnt_id:\t", "ino:\t"} {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte("\n"))
		value, ok := bytes.CutPrefix(line, []byte(key))
		if values[i], err = parseNumber(string(value)); !ok || err != nil {
			return info, fmt.Errorf("fdinfo line %d is not %q and a number", i+1, key)
		}
	}
	return fdinfo{values[0], int(values[1]), uint64(values[2]), uint64(values[3]), string(text)}, nil
}

// ownFdinfo reads the fdinfo of one of this process's descriptors.
func ownFdinfo(fd int) (fdinfo, error) {
	return readFdinfo(unix.AT_FDCWD, "/proc/thread-self/fdinfo/"+strconv.Itoa(fd))
}

// parseNumber reads a decimal or, after a zero, octal number of 64 bits with or without a sign.
func parseNumber(s string) (int64, error) {
	if strings.HasPrefix(s, "-") {
		return strconv.ParseInt(s, 0, 64)
	}
	n, err := strconv.ParseUint(s, 0, 64)
	return int64(n), err
}

// linesOf yields what follows prefix on each line of text that starts with it.
func linesOf(text, prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for line := range strings.Lines(text) {
			if rest, ok := strings.CutPrefix(line, prefix); ok && !yield(strings.TrimSpace(rest)) {
				return
			}
		}
	}
}

// fields reads the "key:value" and "key: value" pairs of a text. It keeps the first error.
type fields struct {
	text string
	err  error
}

// word returns the value of key, which includes its colon.
func (f *fields) word(key string) string {
	for rest := f.text; ; {
		before, after, ok := strings.Cut(rest, key)
		if !ok {
			f.fail(fmt.Errorf("/proc shows no %q", key))
			return ""
		}
		if rest = after; before == "" || before[len(before)-1] <= ' ' {
			after = strings.TrimLeft(after, " \t")
			if end := strings.IndexAny(after, " \t\n"); end >= 0 {
				return after[:end]
			}
			return after
		}
	}
}

func (f *fields) number(key string, base int) uint64 {
	n, err := strconv.ParseUint(f.word(key), base, 64)
	f.fail(err)
	return n
}

func (f *fields) fail(err error) {
	if f.err == nil {
		f.err = err
	}
}

// userDevice turns a device number as the kernel prints it into one as stat gives it.
func userDevice(dev uint64) uint64 { return unix.Mkdev(uint32(dev>>20), uint32(dev&(1<<20-1))) }

// innerPid returns the actor's number from a line such as NSpid, or zero if it has none.
func innerPid(text, key string) pidns.ActorPID {
	for line := range linesOf(text, key) {
		if ids := strings.Fields(line); len(ids) > 1 {
			pid, _ := pidns.Parse[pidns.ActorPID](ids[1])
			return pid
		}
	}
	return 0
}
