package devnum

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Each process that keeps the pool links to its descriptor from a directory, under the name POOL-PID-PIDS.
// POOL and PIDS are the inode numbers of the pool's namespace and of the holder's pid namespace.

var errNoPool = errors.New("no process holds the pool of device numbers")

// A holder keeps the pool that the links in dir lead to.
type holder struct {
	dir  string
	mu   sync.Mutex
	pool *pool
}

var (
	self     = holder{dir: dir}
	watching sync.Once
)

// Hold makes the machine's pool if need be, and keeps it for as long as this process lives.
// Others can find it when Hold returns, whatever has become of the links.
func Hold() error {
	self.mu.Lock()
	defer self.mu.Unlock()
	if self.found() {
		return nil
	}
	err := locked(unix.LOCK_EX, func() error {
		if err := self.join(); err != nil {
			return err
		}
		watching.Do(func() { go watchHolders() })
		return self.pool.refill()
	})
	if err != nil {
		return fmt.Errorf("reserve device numbers: %w", err)
	}
	return nil
}

// found reports whether h has a link, and the pool that others find is its own.
func (h *holder) found() bool {
	if h.pool == nil {
		return false
	}
	if _, err := os.Lstat(h.link()); err != nil {
		return false
	}
	p, err := findPool(h.dir)
	if err != nil {
		return false
	}
	defer p.close()
	return p.inode() == h.pool.inode()
}

// join makes found true. The caller must have the lock.
//
// Whoever found no link has made a second pool. All holders then go over to the one that is
// found first, and the other ends and leaves its numbers to that.
func (h *holder) join() error {
	if h.pool != nil {
		if err := h.announce(); err != nil {
			return err
		}
	}
	p, err := findPool(h.dir)
	if errors.Is(err, errNoPool) {
		p, err = newPool()
	}
	if err != nil {
		return err
	}
	if h.pool != nil {
		if p.inode() == h.pool.inode() {
			p.close()
			return nil
		}
		_ = os.Remove(h.link()) // Otherwise the next search does.
		h.pool.close()
	}
	h.pool = p
	return h.announce()
}

func (h *holder) link() string {
	return fmt.Sprintf("%s/%d-%d-%d", h.dir, h.pool.inode(), os.Getpid(), ownPids())
}

func (h *holder) announce() error {
	target := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), h.pool.namespace.Fd())
	if now, _ := os.Readlink(h.link()); now == target {
		return nil
	}
	return errors.Join(os.RemoveAll(h.link()), os.Symlink(target, h.link()))
}

// ownPids returns the inode number of this process's pid namespace.
var ownPids = sync.OnceValue(func() uint64 {
	var st unix.Stat_t
	_ = unix.Stat("/proc/self/ns/pid", &st) // A kernel without it has only one.
	return st.Ino
})

// A link leads to the pool through the process pid.
type link struct {
	path string
	pid  int
}

// liveLinks returns the links in dir that this process can follow, and removes those whose holders have ended.
// It cannot tell that of a holder in another pid namespace.
func liveLinks(dir string) (live []link) {
	paths, _ := filepath.Glob(dir + "/*")
	for _, path := range paths {
		l, ino, pids := link{path: path}, uint64(0), ownPids()
		_, _ = fmt.Sscanf(filepath.Base(path), "%d-%d-%d", &ino, &l.pid, &pids) // Earlier releases name no pid namespace.
		if pids != ownPids() {
			continue
		}
		descriptor, _ := os.Readlink(path)
		if name, _ := os.Readlink(descriptor); name == fmt.Sprintf("mnt:[%d]", ino) {
			live = append(live, l)
		} else {
			_ = os.Remove(path)
		}
	}
	return live
}

// findPool opens the pool through any process that holds it.
func findPool(dir string) (*pool, error) {
	for _, l := range liveLinks(dir) {
		if f, err := os.Open(l.path); err == nil {
			return &pool{f}, nil
		}
	}
	return nil, errNoPool
}

// watchHolders keeps this process's link in place. It also takes back the numbers of another worker on this machine that was
// killed with its actors, before other software mounts under them. Their successors here will want them. It never returns.
func watchHolders() {
	const period = time.Second
	for {
		others := otherHolders()
		n, _ := unix.Poll(others, int(period.Milliseconds()))
		for _, o := range others {
			unix.Close(int(o.Fd))
		}
		// Its actors' file systems go one by one. The next start reports a lasting failure.
		for wait := time.Millisecond; n > 0 && wait < period/4; wait += wait / 4 {
			_ = Guard(func() error { return nil })
			time.Sleep(wait)
		}
		_ = Hold()
	}
}

// otherHolders returns a pidfd for each.
func otherHolders() (pidfds []unix.PollFd) {
	for _, l := range liveLinks(dir) {
		if l.pid == os.Getpid() {
			continue
		}
		if fd, err := unix.PidfdOpen(l.pid, 0); err == nil {
			pidfds = append(pidfds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
		}
	}
	return pidfds
}
