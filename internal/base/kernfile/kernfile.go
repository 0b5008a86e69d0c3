// Package kernfile reads the small files of /proc and of cgroups.
//
// That takes four system calls. [os.ReadFile] makes eleven, as it offers each file to the poller, and a cut reads dozens.
package kernfile

import (
	"bytes"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// buffers keep garbage, and so the collector, out of pauses.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Read returns a file's content. Its errors are [*fs.PathError].
func Read(path string) ([]byte, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(fd)
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	for b := (*buf)[:0]; ; {
		b = slices.Grow(b, 4096)
		*buf = b
		n, err := unix.Read(fd, b[len(b):cap(b)])
		if err != nil {
			return nil, &fs.PathError{Op: "read", Path: path, Err: err}
		}
		if n == 0 {
			return bytes.Clone(b), nil
		}
		b = b[:len(b)+n]
	}
}
