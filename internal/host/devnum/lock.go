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

// Whoever has waited that out marks dir as sticky. Until someone gets the lock again, all then wait only for a glance.
const stuckMode, glance = 0o700 | os.ModeSticky, 20 * time.Millisecond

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
	if l.await(taken) {
		defer release()
	} else {
		go release()
	}
	return f()
}

// await reports whether the lock was taken. It gives up only while the lock stays in the same hands:
// each new holder touches dir. A process without privilege cannot change dir, and leaves that to the next.
func (l Lock) await(taken <-chan struct{}) bool {
	var seen unix.Stat_t
	_ = unix.Fstat(int(l.file.Fd()), &seen)
	for {
		wait := patience
		if seen.Mode&unix.S_ISVTX != 0 {
			wait = glance
		}
		select {
		case <-taken:
			_ = l.file.Chmod(0o700)
			return true
		case <-time.After(wait):
		}
		before := seen
		if unix.Fstat(int(l.file.Fd()), &seen) != nil || seen.Ctim == before.Ctim || seen.Mode&unix.S_ISVTX != 0 {
			_ = l.file.Chmod(stuckMode)
			return false
		}
	}
}

func locked(how int, f func() error) error {
	l, err := OpenLock()
	if err != nil {
		return err
	}
	return l.hold(how, f)
}
