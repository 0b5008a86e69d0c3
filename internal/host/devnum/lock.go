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

// patience is how long a holder of the lock that is stopped delays the others, and slowest how long any number of
// holders do that show signs of life. To pass a holder only risks its own numbers.
const patience, slowest = 2 * time.Second, 2 * patience

// Whoever has waited that out marks dir as sticky. Until someone has had the lock alone again, all then wait only for a glance.
const stuckMode, glance = 0o700 | os.ModeSticky, 20 * time.Millisecond

// A Lock is the machine's lock, not yet taken. It serves a process that is about to lose its privilege.
type Lock struct {
	main gate
	// relief keeps apart those who pass a holder of main. While main is marked, its holders take relief too.
	relief gate
	// lively is how long its holder shows signs of life, which takes privilege.
	lively time.Duration
}

// A gate is a lock whose holder is passed if it keeps it for too long.
type gate struct {
	file *os.File
	// queue is locked in the same way by whoever waits for file. So shared holders that overlap cannot keep an exclusive one out.
	queue *os.File
}

// LockFiles is how many descriptors a [Lock] has.
const LockFiles = 4

// OpenLock returns a lock for one use.
func OpenLock() (Lock, error) { return openLock(dir) }

func openLock(dir string) (l Lock, err error) {
	l.lively = slowest
	if l.main, err = openGate(dir); err != nil {
		return l, err
	}
	if l.relief, err = openGate(dir + ".relief"); err != nil {
		l.main.close()
	}
	return l, err
}

func openGate(dir string) (g gate, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return g, err
	}
	if g.queue, err = os.OpenFile(dir+".queue", os.O_CREATE, 0o600); err != nil {
		return g, err
	}
	if g.file, err = os.Open(dir); err != nil {
		g.queue.Close()
	}
	return g, err
}

func (g gate) close() { g.file.Close(); g.queue.Close() }

// Files returns what a child needs for [InheritedLock]. The caller must close them.
func (l Lock) Files() [LockFiles]*os.File {
	return [...]*os.File{l.main.file, l.main.queue, l.relief.file, l.relief.queue}
}

// InheritedLock returns the lock whose Files are open from descriptor fd on.
func InheritedLock(fd uintptr) Lock {
	file := func(i uintptr) *os.File { return os.NewFile(fd+i, dir) }
	return Lock{main: gate{file(0), file(1)}, relief: gate{file(2), file(3)}}
}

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
	main := l.main.request(how)
	defer main.release()
	taken, marked := main.await(), l.main.marked()
	if taken {
		defer l.main.beat(l.lively)()
	}
	if taken && !marked {
		l.relief.close()
		main.touch()
		return f()
	}
	relief := l.relief.request(how)
	defer relief.release()
	if relief.await() {
		relief.touch()
		defer l.relief.beat(l.lively)()
	}
	// Only a holder of both takes the mark away. The next holder of main then goes without relief, and must be waited for.
	if main.taken() || marked && !l.main.marked() && main.await() {
		main.touch()
	}
	return f()
}

// A request is a place in the queue of a gate, and then the gate itself.
type request struct {
	gate
	how        int
	granted    chan struct{}
	leaveQueue func()
}

func (g gate) request(how int) request {
	queued := make(chan struct{})
	r := request{g, how, make(chan struct{}), sync.OnceFunc(func() { <-queued; unlock(g.queue) })}
	go func() {
		flock(g.queue, how)
		close(queued)
		flock(g.file, how)
		r.leaveQueue()
		close(r.granted)
	}()
	return r
}

func (r request) taken() bool {
	select {
	case <-r.granted:
		return true
	default:
		return false
	}
}

func (r request) release() {
	if r.taken() {
		unlock(r.file)
	} else {
		go func() { <-r.granted; unlock(r.file) }()
	}
}

func (g gate) marked() bool {
	info, err := g.file.Stat()
	return err == nil && info.Mode()&os.ModeSticky != 0
}

// touch shows that the gate has come into new hands, if they are exclusive.
func (r request) touch() {
	if r.how == unix.LOCK_EX {
		_ = r.file.Chmod(0o700)
	}
}

// beat shows those who wait that the gate's holder still runs, for that long or until stop. On a saturated host it may take seconds.
func (g gate) beat(length time.Duration) (stop func()) {
	done := make(chan struct{})
	var beating sync.WaitGroup
	beating.Go(func() {
		for began := time.Now(); time.Since(began) < length; {
			select {
			case <-done:
				return
			case <-time.After(patience / 8):
				_ = unix.UtimesNanoAt(int(g.file.Fd()), ".", nil, 0) // Without it, the holder is passed sooner.
			}
		}
	})
	return func() { close(done); beating.Wait() }
}

// awaitIdle takes the gate and its queue if, within a moment, nobody holds or wants them. A request must follow.
func (g gate) awaitIdle() {
	try := func(f *os.File) bool { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil }
	for began := time.Now(); time.Since(began) < patience/8 && !g.marked(); time.Sleep(time.Millisecond) {
		if try(g.queue) {
			if try(g.file) {
				return
			}
			flock(g.queue, unix.LOCK_UN)
		}
	}
}

// await reports whether the gate was taken. It gives up early if the gate stays in the same hands, and those show no sign of life.
// A process without privilege cannot mark it, and leaves that to the next.
func (r request) await() bool {
	var seen unix.Stat_t
	_ = unix.Fstat(int(r.file.Fd()), &seen)
	for waited := patience; ; waited += patience {
		wait := patience
		if seen.Mode&unix.S_ISVTX != 0 {
			wait = glance
		}
		select {
		case <-r.granted:
			return true
		case <-time.After(wait):
		}
		before := seen
		if unix.Fstat(int(r.file.Fd()), &seen) != nil || waited >= slowest || seen.Ctim == before.Ctim || seen.Mode&unix.S_ISVTX != 0 {
			if seen.Mode&unix.S_ISVTX == 0 {
				_ = r.file.Chmod(stuckMode)
			}
			go r.leaveQueue()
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
