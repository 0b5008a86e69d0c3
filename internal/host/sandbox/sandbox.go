package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/volume"
)

// ErrGone reports that a sandbox's init has ended, or never started.
var ErrGone = errors.New("sandbox is gone")

// A Sandbox is a running init and everything around it. Goroutines may share it.
type Sandbox struct {
	dir   string
	state state
	group *cgroup.Group
	proc  *os.File // init's directory in /proc, which never comes to name another process
	done  chan struct{}
	close func() error

	devices Devices
	pins    pins
	// successors has the number of each copy that was made again, by that of the old one.
	successors map[uint64]uint64
}

// Attach finds the sandbox that an earlier process started with dir.
// After [ErrGone], call [Destroy].
func Attach(dir string) (*Sandbox, error) {
	st, err := loadState(dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && st.Pid == 0 {
		return nil, ErrGone
	}
	if err != nil {
		return nil, err
	}
	s, err := attach(dir, st)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return nil, ErrGone
	}
	return s, err
}

func attach(dir string, st state) (_ *Sandbox, err error) {
	s := &Sandbox{dir: dir, state: st, done: make(chan struct{})}
	if s.group, err = cgroup.Open(st.Cgroup, st.Limits); err != nil {
		return nil, err
	}
	if s.proc, err = os.Open(fmt.Sprintf("/proc/%d", st.Pid)); err != nil {
		return nil, err
	}
	fd, err := unix.PidfdOpen(int(st.Pid), unix.PIDFD_NONBLOCK)
	if err != nil {
		s.proc.Close()
		return nil, fmt.Errorf("open init: %w", err)
	}
	pidfd := os.NewFile(uintptr(fd), "init")
	// The cgroup empties when init ends, so a pid that is in it has not been reused.
	if pids, err := s.group.Procs(); !slices.Contains(pids, st.Pid) {
		s.proc.Close()
		pidfd.Close()
		return nil, errors.Join(ErrGone, err)
	}
	held, err := s.noteDevices()
	if err != nil {
		s.proc.Close()
		pidfd.Close()
		return nil, err
	}
	go func() {
		defer close(s.done)
		awaitExit(pidfd)
	}()
	s.close = sync.OnceValue(func() error {
		s.Unpin()
		_, err := destroy(dir)
		pidfd.Close()
		<-s.done
		s.proc.Close()
		if len(held.overlays) > 0 {
			err = errors.Join(err, devnum.Return(held.overlays))
		}
		held.volume.Close()
		return errors.Join(err, volume.RemoveNumbered(st.Loops))
	})
	return s, nil
}

// awaitExit returns when the process has ended or pidfd is closed.
func awaitExit(pidfd *os.File) {
	conn, err := pidfd.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Read(func(fd uintptr) bool {
		for {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			if !errors.Is(err, unix.EINTR) {
				return n > 0
			}
		}
	})
}

// Destroy kills and removes whatever is left of the sandbox that was started with
// dir, at any stage. It removes its own files from dir, and nothing else.
func Destroy(dir string) error {
	loops, err := destroy(dir)
	return errors.Join(err, volume.RemoveNumbered(loops))
}

// destroy leaves the loop devices, which whoever holds an overlay keeps in use.
func destroy(dir string) (loops []string, err error) {
	st, err := loadState(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if err := cgroup.Remove(st.Cgroup); err != nil {
		return nil, err
	}
	if err := machineClaims.sweep(); err != nil {
		return nil, err
	}
	return st.Loops, forget(dir)
}

// Kill sends SIGKILL to every process, frozen or not, and does not wait.
func (s *Sandbox) Kill() error { return s.group.Kill() }

// Close kills the actor and removes the sandbox. Root keeps its content.
// It waits for Root's file system, so if that may be stuck, call Kill and abort the
// volume first.
func (s *Sandbox) Close() error { return s.close() }

// Pid returns init's pid on the host.
func (s *Sandbox) Pid() pidns.HostPID { return s.state.Pid }

// Root returns [Config.Root], if this release started the sandbox.
func (s *Sandbox) Root() string { return s.state.Root }

// HostID returns the host's id for root inside.
func (s *Sandbox) HostID() int { return s.state.HostID }

// MemoryLimit returns [Config.Memory], or what [Sandbox.Resize] has made of it.
func (s *Sandbox) MemoryLimit() int64 { return s.group.Limits().Memory }

// Cgroup returns the actor's cgroup.
func (s *Sandbox) Cgroup() *cgroup.Group { return s.group }

// Done is closed when init has ended, and with it every process of the actor.
func (s *Sandbox) Done() <-chan struct{} { return s.done }

// Clocks returns what the sandbox's clocks read now.
func (s *Sandbox) Clocks() (monotonic, boottime time.Duration) {
	c := readClocks().add(s.state.Offsets).sub(s.state.OwnOffsets)
	return c.Monotonic, c.Boottime
}

// NetNS opens the network namespace.
func (s *Sandbox) NetNS() (*os.File, error) { return s.Namespace("net") }

// Namespace opens one of init's namespaces by its name in /proc/pid/ns.
func (s *Sandbox) Namespace(name string) (*os.File, error) {
	return s.openInProc("ns/"+name, unix.O_RDONLY)
}

// InProc calls f with a path to init's directory in /proc, which no later process with its pid has.
// The path is good until f returns. It fails once the sandbox is closed.
func (s *Sandbox) InProc(f func(dir string) error) error {
	return s.withProc(func(fd int) error { return f(fmt.Sprint("/proc/self/fd/", fd)) })
}

// withProc keeps the descriptor's number from being reused while f runs.
func (s *Sandbox) withProc(f func(fd int) error) (err error) {
	conn, connErr := s.proc.SyscallConn()
	if connErr != nil || conn.Control(func(fd uintptr) { err = f(int(fd)) }) != nil {
		return ErrGone
	}
	return err
}

func (s *Sandbox) openInProc(name string, flags int) (*os.File, error) {
	var fd int
	err := s.withProc(func(dir int) (err error) {
		fd, err = unix.Openat(dir, name, flags|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open %s of init: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// Open opens path as the actor sees it, never leaving its root nor following a magic
// link. It uses the caller's credentials, and the actor may have put a FIFO or a link
// into /proc there: pass O_PATH, and check the result with [Sandbox.Locate].
func (s *Sandbox) Open(path string, flags int) (*os.File, error) { return s.open(path, flags, 0) }

// OpenDirectly is like Open, but follows no link.
func (s *Sandbox) OpenDirectly(path string, flags int) (*os.File, error) {
	return s.open(path, flags, unix.RESOLVE_NO_SYMLINKS)
}

// Absent reports whether err is what a path gives that led to a file on another host:
// here a part of it is missing, is of another type, or is closed to the actor.
func Absent(err error) bool {
	return slices.ContainsFunc([]error{unix.ENOENT, unix.ENOTDIR, unix.ELOOP, unix.EACCES, unix.ENXIO}, func(e error) bool { return errors.Is(err, e) })
}

func (s *Sandbox) open(path string, flags int, resolve uint64) (*os.File, error) {
	root, err := s.openInProc("root", unix.O_PATH)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	f, err := openAt(root, path, flags, resolve|unix.RESOLVE_IN_ROOT)
	if errors.Is(err, unix.ENOENT) && InTmpfsDirs(path) { // Only a restore mounts that.
		return s.openUncovered(path, flags)
	}
	return f, err
}

func openAt(dir *os.File, path string, flags int, resolve uint64) (*os.File, error) {
	if split := strings.LastIndexByte(path[:min(len(path), unix.PathMax)], '/'); len(path) >= unix.PathMax && split > 0 { // No call takes it whole.
		nearer, err := openAt(dir, path[:split], unix.O_PATH|unix.O_DIRECTORY, resolve)
		if err != nil {
			return nil, err
		}
		defer nearer.Close()
		return openAt(nearer, path[split+1:], flags, resolve)
	}
	how := unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: resolve | unix.RESOLVE_NO_MAGICLINKS}
	for tries := 0; ; tries++ {
		fd, err := unix.Openat2(int(dir.Fd()), path, &how)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		}
		// Any rename or mount on the machine can spoil the walk over a "..".
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) || tries == 1000 {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}
