package devnum

import (
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Pin keeps a file system with a chosen number in use, until [Return] or the end of this process.
//
// Its file waits in a socket's queue. A descriptor would be copied to every child, which could then be the last user.
type Pin struct {
	socket int
	dev    uint64
}

// NewPin pins the file system of f, and closes f.
func NewPin(f *os.File) (Pin, error) {
	defer f.Close()
	var st unix.Statx_t
	_ = unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &st) // Then it is not waited for.
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return Pin{}, os.NewSyscallError("pin a file system", err)
	}
	defer unix.Close(pair[1])
	if err := unix.Sendmsg(pair[1], []byte{0}, unix.UnixRights(int(f.Fd())), nil, 0); err != nil {
		unix.Close(pair[0])
		return Pin{}, os.NewSyscallError("pin a file system", err)
	}
	return Pin{pair[0], unix.Mkdev(st.Dev_major, st.Dev_minor)}, nil
}

// drop returns once the file system has ended, if this was its last user.
func (p Pin) drop() {
	_, _ = unix.Read(p.socket, make([]byte, 1)) // That discards the file. Failing that, the close does.
	unix.Close(p.socket)
}

// returnFiles is [Return] for files, which it closes.
func returnFiles(files []*os.File) error {
	var pins []Pin
	for _, f := range files {
		if pin, err := NewPin(f); err == nil { // Otherwise its number is free already, and the refill takes it.
			pins = append(pins, pin)
		}
	}
	syscall.ForkLock.RLock()
	syscall.ForkLock.RUnlock() //nolint:staticcheck // It waits for the forks that have copied them.
	return Return(pins)
}

// A batch is the pins that are dropped in one hold of the lock. An overlay's end waits for every processor, and one wait can serve all.
type batch struct {
	pins []Pin
	// run returns the numbers that have other users.
	run func() ([]uint64, error)
}

// next is the batch that waits for the lock, if any.
var next struct {
	sync.Mutex
	*batch
}

// Return ends the file systems of pins, and takes their numbers back into the pool.
// It lets those who mount go first, and waits a moment for a file system's other users.
func Return(pins []Pin) error {
	next.Lock()
	if next.batch == nil {
		next.batch = new(batch)
		next.run = sync.OnceValues(next.drop)
	}
	b := next.batch
	b.pins = append(b.pins, pins...)
	next.Unlock()
	inUse, err := b.run()
	if err != nil {
		return err
	}
	inUse = slices.DeleteFunc(slices.Clone(inUse), func(dev uint64) bool {
		return !slices.ContainsFunc(pins, func(p Pin) bool { return p.dev == dev })
	})
	return reclaim(inUse, func(devs []uint64) (left []uint64, err error) {
		err = locked(unix.LOCK_SH, func() error { left, err = plug(devs); return err })
		return left, err
	})
}

// seal returns the pins of the next batch, which later ones then do not join.
func (b *batch) seal() []Pin {
	next.Lock()
	defer next.Unlock()
	next.batch = nil
	return b.pins
}

// lateUsers is how long an end keeps the lock for a file system's other users, such as a child that has yet to execute its program.
// After that, its number could go to a mount under [Guard].
const lateUsers = patience / 4

// takeDecoys takes the plugs of a few numbers below the pool's. An actor makes a file system with each IPC namespace, under no lock,
// as other software does with each mount. While the decoys are free, those get them, and not a number that is on its way back.
func takeDecoys() (plugs []*os.File) {
	const decoys, tries = 4, first / 2
	_ = withPool(func(p *pool) error { // An end goes on without them.
		return p.inside(func() error {
			for minor := uint32(first - 1); minor >= first-tries && len(plugs) < decoys; minor-- {
				if plug, err := detach(unix.Mkdev(0, minor)); err == nil {
					plugs = append(plugs, plug)
				}
			}
			return nil
		})
	})
	return plugs
}

// mounted reports whether a file system has dev, which belongs in the pool.
func mounted(dev uint64) bool { return InPool(dev) && unix.Ustat(int(dev), new(unix.Ustat_t)) == nil }

func (b *batch) drop() (inUse []uint64, err error) {
	decoys := takeDecoys()
	dropAll := func() (devs []uint64) {
		for _, decoy := range decoys {
			decoy.Close()
		}
		var dropping sync.WaitGroup
		for _, p := range b.seal() {
			devs = append(devs, p.dev)
			dropping.Go(p.drop)
		}
		dropping.Wait()
		for began := time.Now(); slices.ContainsFunc(devs, mounted) && time.Since(began) < lateUsers; {
			time.Sleep(time.Millisecond)
		}
		return devs
	}
	l, err := OpenLock()
	if err != nil {
		return dropAll(), err
	}
	l.main.awaitIdle()
	err = l.hold(unix.LOCK_EX, func() error { inUse, err = plug(dropAll()); return err })
	return inUse, err
}

// plug is [pool.plug], if there is a pool.
func plug(devs []uint64) (left []uint64, err error) {
	err = withPool(func(p *pool) error { left, err = p.plug(devs); return err })
	return left, err
}
