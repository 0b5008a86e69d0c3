package devnum

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// dir is the machine's lock, and holds a link to the pool for each process that keeps it.
const dir = "/run/stet-devices"

// patience is how long a holder of the lock, which may be stopped, delays the others.
// To go on without the lock only risks a number.
const patience = 2 * time.Second

// A Lock is the machine's lock, not yet taken. It serves a process that is about to lose its privilege.
type Lock struct{ file *os.File }

// OpenLock returns a lock for one use.
func OpenLock() (Lock, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return Lock{}, err
	}
	f, err := os.Open(dir)
	return Lock{f}, err
}

// Guard is like the function of that name, for a moment after a call of it.
func (l Lock) Guard(mount func() error) error { return l.hold(unix.LOCK_SH, mount) }

func (l Lock) hold(how int, f func() error) error {
	taken := make(chan struct{})
	go func() {
		for errors.Is(unix.Flock(int(l.file.Fd()), how), unix.EINTR) {
		}
		close(taken)
	}()
	release := func() {
		<-taken
		// A child that is being forked may share the descriptor, so closing is not enough.
		_ = unix.Flock(int(l.file.Fd()), unix.LOCK_UN)
		l.file.Close()
	}
	select {
	case <-taken:
		defer release()
	case <-time.After(patience):
		go release()
	}
	return f()
}

func locked(how int, f func() error) error {
	l, err := OpenLock()
	if err != nil {
		return err
	}
	return l.hold(how, f)
}
