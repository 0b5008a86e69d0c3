package pod

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// logRoom is the size of the FIFO, and so the most that is kept while the pod has no container.
const logRoom = 1 << 20

func (c Config) openLog() (*os.File, error) {
	if err := os.MkdirAll(c.Run, 0o700); err != nil {
		return nil, err
	}
	if err := unix.Mkfifo(c.logFile(), 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, &os.PathError{Op: "mkfifo", Path: c.logFile(), Err: err}
	}
	fd, err := unix.Open(c.logFile(), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: c.logFile(), Err: err}
	}
	_, err = unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, logRoom)
	return os.NewFile(uintptr(fd), c.logFile()), os.NewSyscallError("enlarge the log's FIFO", err)
}

// copyLog copies until finish, which waits for what has been written by then, and closes the log.
func copyLog(log *os.File, out io.Writer) (finish func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = io.Copy(out, struct{ io.Reader }{log}) // It ends with the log's deadline.
	}()
	return func() {
		for range 10 {
			if unread(log) > 0 {
				time.Sleep(tick)
			}
		}
		_ = log.SetReadDeadline(time.Now())
		<-done
		log.Close()
	}
}

func unread(log *os.File) (n int) {
	if conn, err := log.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.TIOCINQ) }) // A FIFO always answers.
	}
	return n
}

// trimLog drops the oldest lines of a log that nobody reads, so that no writer waits.
func trimLog(log *os.File) {
	if excess := unread(log) - logRoom/4; excess > 0 && log.SetReadDeadline(time.Now().Add(tick)) == nil {
		_, _ = io.CopyN(io.Discard, log, int64(excess)) // A container may have read them meanwhile.
	}
}
