package devnum

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// dir is the machine's lock, and holds a link to the pool for each process that keeps it.
const dir = "/run/stet-devices"

// patience is how long a holder of the lock, which may be stopped, delays the others.
// To go on without the lock only risks a number.
const patience = 2 * time.Second

// Whoever has waited that out marks dir as sticky. Until someone has had the lock alone again, all then wait only for a glance.
const stuckMode, glance = 0o700 | os.ModeSticky, 20 * time.Millisecond

// A Lock is the machine's lock, not yet taken. It serves a process that is about to lose its privilege.
type Lock struct {
	file *os.File
	// queue is locked in the same way by whoever waits for file. So shared holders that overlap cannot keep an exclusive one out.
	queue *os.File
}

// OpenLock returns a lock for one use.
func OpenLock() (Lock, error) { return openLock(dir) }

func openLock(dir string) (l Lock, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return l, err
	}
	if l.queue, err = os.OpenFile(dir+".queue", os.O_CREATE, 0o600); err != nil {
		return l, err
	}
	if l.file, err = os.Open(dir); err != nil {
		l.queue.Close()
	}
	return l, err
}

// Files returns what a child needs for [InheritedLock]. The caller must close them.
func (l Lock) Files() [2]*os.File { return [2]*os.File{l.file, l.queue} }

// InheritedLock returns the lock whose Files are open from descriptor fd on.
func InheritedLock(fd uintptr) Lock { return Lock{os.NewFile(fd, dir), os.NewFile(fd+1, dir+".queue")} }

// Guard is like the function of that name, for a moment after a call of it.
func (l Lock) Guard(mount func() error) error { return l.hold(unix.LOCK_SH, mount) }

func flock(f *os.File, how int) {
	for errors.Is(unix.Flock(int(f.Fd()), how), unix.EINTR) {
	}
}

// unlock also closes f. A child that is being forked may share the descriptor, so that alone is not enough.
func unlock(f *os.File) {
	flock(f, unix.LOCK_UN)
	f.Close()
}

func (l Lock) hold(how int, f func() error) error {
	queued, taken := make(chan struct{}), make(chan struct{})
	leaveQueue := sync.OnceFunc(func() { <-queued; unlock(l.queue) })
	go func() {
		flock(l.queue, how)
		close(queued)
		flock(l.file, how)
		leaveQueue()
		close(taken)
	}()
	release := func() { <-taken; unlock(l.file) }
	if l.await(how, taken) {
		defer release()
	} else {
		go func() { leaveQueue(); release() }()
	}
	return f()
}

// await reports whether the lock was taken. It gives up only while the lock stays in the same hands:
// each exclusive holder touches dir. A process without privilege cannot change dir, and leaves that to the next.
func (l Lock) await(how int, taken <-chan struct{}) bool {
	var seen unix.Stat_t
	_ = unix.Fstat(int(l.file.Fd()), &seen)
	for {
		wait := patience
		if seen.Mode&unix.S_ISVTX != 0 {
			wait = glance
		}
		select {
		case <-taken:
			if how == unix.LOCK_EX {
				_ = l.file.Chmod(0o700)
			}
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
