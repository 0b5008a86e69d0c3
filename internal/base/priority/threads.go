package priority

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// mostThreads is how many a [threadList] visits without allocating.
const mostThreads = 1 << 12

// A threadList visits the threads of the process. That allocates nothing, so its caller does not help the garbage collector meanwhile.
type threadList struct {
	dir     int
	visited []int // sorted
	entries [4096]byte
}

var threadLists = sync.Pool{New: func() any { return &threadList{visited: make([]int, 0, mostThreads)} }}

// withThreads lends use a list.
func withThreads(use func(*threadList) error) (err error) {
	l := threadLists.Get().(*threadList)
	defer threadLists.Put(l)
	if l.dir, err = unix.Open("/proc/self/task", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err != nil {
		return &os.PathError{Op: "open", Path: "/proc/self/task", Err: err}
	}
	defer unix.Close(l.dir)
	return use(l)
}

// eachThread calls set for every thread of the process.
func eachThread(set func(tid int) error) error {
	return withThreads(func(l *threadList) error { return l.each(set) })
}

func (l *threadList) each(set func(tid int) error) (err error) {
	l.visited = l.visited[:0]
	// A thread that starts meanwhile may have the old value, and hand it on.
	for known := -1; known < len(l.visited) && err == nil; {
		known = len(l.visited)
		err = l.visitNew(set)
	}
	return err
}

// visitNew reads the directory once.
func (l *threadList) visitNew(set func(tid int) error) error {
	const lengthAt, nameAt = 16, 19 // in a linux_dirent64
	if _, err := unix.Seek(l.dir, 0, io.SeekStart); err != nil {
		return err
	}
	for {
		n, err := unix.Getdents(l.dir, l.entries[:])
		if n <= 0 {
			return err
		}
		for rest := l.entries[:n]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[lengthAt:]):] {
			name, _, _ := bytes.Cut(rest[nameAt:], []byte{0})
			if name[0] == '.' {
				continue
			}
			tid, _ := strconv.Atoi(string(name))
			if at, seen := slices.BinarySearch(l.visited, tid); !seen {
				l.visited = slices.Insert(l.visited, at, tid)
				if err := set(tid); err != nil && !errors.Is(err, unix.ESRCH) {
					return err
				}
			}
		}
	}
}
