package command

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// The copier makes the writes to commands' input, and the reads from their terminals. A process that is killed in such a call
// cannot record its count, and nothing else knows it. The copier outlives a killed worker, and leaves the outcome in a file, the receipt.
//
// The worker locks the receipt before it asks, and the copier unlocks it when it is done. The lock belongs to the
// open file, so it lasts while the request is on its way, and ends by itself if the copier dies.
var copier = helper.New("stet-copier", serveCopies)

const (
	// maxCopy is what a pipe holds, unless its reader has enlarged it.
	maxCopy = 64 << 10
	// copierPatience bounds the wait for the copier to finish the request of a worker that was killed.
	copierPatience = 10 * time.Second
)

// A receipt tells of a read, or else of the write that began at the place At of a command's whole input.
type receipt struct {
	Read bool
	At   uint64
	// UnderWay says that the call has begun, and that its outcome is not yet here.
	UnderWay bool
	Wrote    uint32
	Errno    uint32
}

func (r receipt) put(f *os.File) error {
	return binary.Write(io.NewOffsetWriter(f, 0), binary.LittleEndian, r)
}

func readReceipt(f *os.File) (r receipt, err error) {
	err = binary.Read(io.NewSectionReader(f, 0, int64(binary.Size(r))), binary.LittleEndian, &r)
	return r, err
}

func flock(f *os.File, how int) error {
	for {
		if err := unix.Flock(int(f.Fd()), how); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func ready(fd int, events int16) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: events}}, 0)
	return n != 0
}

func (r receipt) err() error {
	if r.Errno != 0 {
		return unix.Errno(r.Errno)
	}
	return nil
}

// writeOnce is one write to fd, which must not block, with a receipt at path. It calls begin before the write can happen.
// If there can be no copier or no receipt, it makes the write itself.
func writeOnce(path string, at uint64, fd int, p []byte, begin func()) (int, error) {
	if !ready(fd, unix.POLLOUT) {
		return 0, unix.EAGAIN // The copier would only say the same.
	}
	var r receipt
	data, err := inMemory(p[:min(len(p), maxCopy)])
	if err == nil {
		defer data.Close()
		r, err = askCopier(path, receipt{At: at}, data, fd, begin)
	}
	switch {
	case errors.Is(err, helper.ErrStarting):
		return 0, unix.EAGAIN
	case err != nil:
		_ = os.Remove(path) // It may not exist. One that stayed would say that nothing was written.
		begin()
		n, err := unix.Write(fd, p)
		return max(n, 0), err
	case r.UnderWay:
		return 0, ErrInputInDoubt
	}
	return int(r.Wrote), r.err()
}

func inMemory(p []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate("input", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	f := os.NewFile(uintptr(fd), "input")
	if _, err := f.Write(p); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// readOnce has [outlog.Fill] called, with a receipt at path. Without a copier it does that itself.
func readOnce(path string, fd int, spool *os.File) error {
	if r, err := askCopier(path, receipt{Read: true}, spool, fd, func() {}); err == nil {
		return r.err()
	}
	return outlog.Fill(spool, fd)
}

// askCopier has the copier serve a request between file and fd, and returns its receipt. It calls begin before
// that can happen. After an error there has been no request.
func askCopier(path string, request receipt, file *os.File, fd int, begin func()) (receipt, error) {
	conn, err := copier.Conn(10 * time.Millisecond) // A cut waits for the caller.
	if err != nil {
		return request, err
	}
	watch, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return request, err
	}
	defer watch.Close()
	lock, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return request, err
	}
	defer copier.Hasten(conn, timers.Never)() // It may rightly wait for an actor's page, and its death would leave every write in doubt.
	request.Errno = uint32(unix.EAGAIN)       // One that is never served has done nothing, and may be made again.
	if err = errors.Join(flock(lock, unix.LOCK_EX), request.put(lock)); err == nil {
		begin()
		err = helper.SendFDs(conn, int(lock.Fd()), int(file.Fd()), fd)
	}
	if lock.Close(); err != nil {
		return request, err
	}
	if flock(watch, unix.LOCK_SH) == nil {
		defer flock(watch, unix.LOCK_UN) //nolint:errcheck // As in serveCopy.
		if r, err := readReceipt(watch); err == nil {
			return r, nil
		}
	}
	return receipt{UnderWay: true}, nil
}

// lateReceipt returns the receipt at path, if there is one, once the copier is done with the request of a worker that was killed.
func lateReceipt(path string) (_ receipt, found bool) {
	f, err := os.Open(path)
	if err != nil {
		return receipt{}, false
	}
	defer f.Close()
	ctx, cancel := context.WithTimeout(context.Background(), copierPatience)
	defer cancel()
	if retry.Do(ctx, time.Millisecond, 50*time.Millisecond, func() error { return flock(f, unix.LOCK_SH|unix.LOCK_NB) }) != nil {
		return receipt{}, false
	}
	r, err := readReceipt(f)
	return r, err == nil
}

func serveCopies(conn *os.File) {
	var copies sync.WaitGroup
	defer copies.Wait()
	for fds := helper.ReceiveFDs(conn); len(fds) == 3; fds = helper.ReceiveFDs(conn) {
		// An actor that waits for a page can hold up a write to its pipe, but none to another's.
		copies.Go(func() {
			serveCopy(os.NewFile(uintptr(fds[0]), "receipt"), os.NewFile(uintptr(fds[1]), "data"), fds[2])
		})
	}
}

func serveCopy(lock, file *os.File, fd int) {
	defer lock.Close()
	defer flock(lock, unix.LOCK_UN) //nolint:errcheck // Closing does it too, unless a child of the worker has a copy.
	defer file.Close()
	defer unix.Close(fd) // Before the worker goes on, so that closing the input ends it.
	r, err := readReceipt(lock)
	if r.UnderWay, r.Errno = true, 0; err != nil || r.put(lock) != nil {
		return
	}
	var n int
	if r.Read {
		err = outlog.Fill(file, fd)
	} else {
		buffer := copyBuffers.Get()
		defer copyBuffers.Put(buffer)
		size, _ := file.ReadAt(buffer[:], 0) // It is memory, which only ends.
		n, err = unix.Write(fd, buffer[:size])
	}
	errno, _ := errors.AsType[unix.Errno](err)
	r.UnderWay, r.Wrote, r.Errno = false, uint32(max(n, 0)), uint32(errno)
	_ = r.put(lock) // Otherwise the doubt stays.
}

var copyBuffers = pool.Pool[[maxCopy]byte]{}
