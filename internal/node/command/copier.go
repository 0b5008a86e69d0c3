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
	"github.com/stet-run/stet/internal/engine/helper"
)

// The copier makes the writes to commands' input. A process that is killed in a write cannot record how much it
// wrote, and nothing else knows. The copier outlives a killed worker, and leaves that count in a file, the receipt.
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

// A receipt tells of the write that began at the place At of a command's whole input.
type receipt struct {
	At uint64
	// UnderWay says that the write has begun, and that its outcome is not yet here.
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

// copyOnce is one write to fd, which must not block, with a receipt at path. It calls begin before the write can happen.
// If there can be no copier or no receipt, it makes the write itself.
func copyOnce(path string, at uint64, fd int, p []byte, begin func()) (int, error) {
	conn, err := copier.Conn(10 * time.Millisecond) // A cut waits for the caller.
	if errors.Is(err, helper.ErrStarting) {
		return 0, unix.EAGAIN
	}
	var watch *os.File
	if err == nil {
		watch, err = requestCopy(conn, path, at, fd, p[:min(len(p), maxCopy)], begin)
	}
	if err != nil {
		_ = os.Remove(path) // It may not exist. One that stayed would say that nothing was written.
		begin()
		n, err := unix.Write(fd, p)
		return max(n, 0), err
	}
	defer watch.Close()
	locked := flock(watch, unix.LOCK_SH)
	switch r, err := readReceipt(watch); {
	case locked != nil || err != nil || r.UnderWay:
		return 0, ErrInputInDoubt
	case r.Errno != 0:
		return 0, unix.Errno(r.Errno)
	default:
		return int(r.Wrote), nil
	}
}

// requestCopy returns the receipt, which can be locked once the request is over. After an error there is no request.
func requestCopy(conn *os.File, path string, at uint64, fd int, p []byte, begin func()) (watch *os.File, err error) {
	memory, err := unix.MemfdCreate("input", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	data := os.NewFile(uintptr(memory), "input")
	defer data.Close()
	lock, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if watch, err = os.Open(path); err != nil {
		return nil, err
	}
	_, err = data.Write(p)
	// A request that is never served has written nothing, and may be made again.
	if err = errors.Join(err, flock(lock, unix.LOCK_EX), receipt{At: at, Errno: uint32(unix.EAGAIN)}.put(lock)); err == nil {
		begin()
		err = helper.SendFDs(conn, int(lock.Fd()), memory, fd)
	}
	if err != nil {
		watch.Close()
		return nil, err
	}
	return watch, nil
}

// lateOutcome returns how much a write at that place has written whose worker was killed, if that is known.
func lateOutcome(path string, at uint64) (n int, known bool) {
	f, err := os.Open(path)
	if err != nil {
		return 0, false
	}
	defer f.Close()
	ctx, cancel := context.WithTimeout(context.Background(), copierPatience)
	defer cancel()
	if retry.Do(ctx, time.Millisecond, 50*time.Millisecond, func() error { return flock(f, unix.LOCK_SH|unix.LOCK_NB) }) != nil {
		return 0, false
	}
	r, err := readReceipt(f)
	return int(r.Wrote), err == nil && r.At == at && !r.UnderWay
}

func serveCopies(conn *os.File) {
	var copies sync.WaitGroup
	defer copies.Wait()
	for fds := helper.ReceiveFDs(conn); len(fds) == 3; fds = helper.ReceiveFDs(conn) {
		// An actor that waits for a page can hold up a write to its pipe, but none to another's.
		copies.Go(func() {
			serveCopy(os.NewFile(uintptr(fds[0]), "receipt"), os.NewFile(uintptr(fds[1]), "input"), fds[2])
		})
	}
}

func serveCopy(lock, data *os.File, fd int) {
	defer lock.Close()
	defer flock(lock, unix.LOCK_UN) //nolint:errcheck // Closing does it too, unless a child of the worker has a copy.
	defer data.Close()
	defer unix.Close(fd) // Before the worker goes on, so that closing the input ends it.
	buffer := copyBuffers.Get()
	defer copyBuffers.Put(buffer)
	size, _ := data.ReadAt(buffer[:], 0) // It is memory, which only ends.
	r, err := readReceipt(lock)
	if err != nil || (receipt{At: r.At, UnderWay: true}).put(lock) != nil {
		return
	}
	n, err := unix.Write(fd, buffer[:size])
	errno, _ := errors.AsType[unix.Errno](err)
	_ = receipt{At: r.At, Wrote: uint32(max(n, 0)), Errno: uint32(errno)}.put(lock) // Otherwise the doubt stays.
}

var copyBuffers = pool.Pool[[maxCopy]byte]{}
