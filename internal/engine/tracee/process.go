package tracee

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// A Process is a stopped process. Goroutines may share it.
type Process struct {
	// Pid is the host's id of the first live thread, which is the process's own id
	// unless its leader has exited. It is the one to use under /proc.
	Pid pidns.HostPID
	// Tgid is the host's id of the process.
	Tgid  pidns.HostPID
	NSPid pidns.ActorPID
	// Threads are the live threads, the leader first.
	Threads []*Thread
	// Confined says that a restore has put it in a user namespace below the actor's. It has its
	// saved ids from then on, and no capability outside that namespace.
	Confined bool
	// Landlocked says that a restore has put one of its threads in a Landlock domain.
	Landlocked bool

	group *Group
	space *space
	// made says that this package forked the process, which has no program to go back to.
	made  bool
	pidfd func() (int, error)
	close func()
}

func newProcess(g *Group, tgid pidns.HostPID, threads []*Thread, s *space) *Process {
	p := &Process{Pid: threads[0].Tid, Tgid: tgid, NSPid: threads[0].Status.NSTgid, Threads: threads, group: g, space: s}
	for _, t := range threads {
		t.Process = p
	}
	fd := -1
	p.pidfd = sync.OnceValues(func() (_ int, err error) {
		flags := 0
		if p.Pid != p.Tgid {
			flags = unix.PIDFD_THREAD
		}
		fd, err = unix.PidfdOpen(int(p.Pid), flags)
		return fd, err
	})
	s.users.Add(1)
	p.close = sync.OnceFunc(func() {
		if fd >= 0 {
			unix.Close(fd)
		}
		p.space.drop()
	})
	return p
}

// Path returns the path of an entry in the process's directory under /proc.
func (p *Process) Path(name string) string { return hostproc.Path(p.Pid, name) }

// Syscall runs one system call. Its error wraps a [unix.Errno] if the call itself failed.
func (p *Process) Syscall(nr uintptr, args ...uint64) (uint64, error) {
	call := inject.Call{Nr: nr}
	for _, a := range args {
		call.Args = append(call.Args, a)
	}
	return p.Caller().Call(call.Nr, call.Args...)
}

// Call is like Syscall, with the arguments that a [Call] takes.
func (p *Process) Call(nr uintptr, args ...any) (uint64, error) {
	return p.Caller().Call(nr, args...)
}

// Batch runs calls on its Caller. See [Thread.Batch].
func (p *Process) Batch(calls []inject.Call) ([]inject.Result, error) { return p.Caller().Batch(calls) }

// Run runs calls on its Caller. See [Thread.Run].
func (p *Process) Run(calls ...inject.Call) error { return p.Caller().Run(calls...) }

// ReadAt reads the process's memory, whatever its protection.
func (p *Process) ReadAt(b []byte, addr int64) (int, error) {
	return p.transfer(hostproc.ReadMem, ptrace.OpRead, b, addr)
}

// WriteAt writes the process's private memory, whatever its protection.
func (p *Process) WriteAt(b []byte, addr int64) (int, error) {
	return p.transfer(hostproc.WriteMem, ptrace.OpWrite, b, addr)
}

// Reserved returns the scratch memory that is mapped into the process now. It is not
// the program's: nobody else may save, track or unmap it. The first call with a buffer
// maps it, so ask after reading the process's mappings.
func (p *Process) Reserved() page.Ranges {
	addr := p.Scratch()
	if addr == 0 {
		return nil
	}
	return page.Ranges{{Start: addr, End: addr + scratchSize}}
}

// TakeFD returns a copy, which the caller must close, of one of the process's descriptors.
func (p *Process) TakeFD(fd int) (int, error) {
	own, err := p.copyFD(fd)
	if err == nil {
		return leaveSpare(own)
	}
	return -1, fmt.Errorf("take descriptor %d of pid %d: %w", fd, p.NSPid, hostproc.Gone(err))
}

var ownLimit = sync.OnceValue(func() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for a bad argument.
	return limit.Cur
})

// leaveSpare closes a new descriptor if it is among the last that this process can have, which are for its other actors.
// The kernel gives the lowest free number.
func leaveSpare(fd int) (int, error) {
	if limit := ownLimit(); uint64(fd) >= limit-min(limit/8, 512) {
		unix.Close(fd)
		return -1, Unsupported("its open files, too many for the worker's RLIMIT_NOFILE of %d", limit)
	}
	return fd, nil
}

// GiveFDs copies the caller's descriptors into the process, and returns their numbers
// there, which are low free ones without close-on-exec. It is for restores and spawns:
// if the tracer dies meanwhile, the process keeps stray descriptors.
func (p *Process) GiveFDs(fds []int) (given []int, err error) {
	const maxRights = 253 // The kernel's limit for one message.
	pair := make([]byte, 8)
	if _, err := p.Call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0, pair); err != nil {
		return nil, fmt.Errorf("give descriptors: %w", err)
	}
	near, far := int(le.Uint32(pair)), int(le.Uint32(pair[4:]))
	defer func() {
		err = errors.Join(err, p.Run(inject.NewCall(unix.SYS_CLOSE, near), inject.NewCall(unix.SYS_CLOSE, far)))
	}()
	sender, err := p.TakeFD(near)
	if err != nil {
		return nil, err
	}
	defer unix.Close(sender)
	for len(fds) > 0 {
		n := min(len(fds), maxRights)
		control := unix.UnixRights(fds[:n]...)
		if err := unix.Sendmsg(sender, nil, control, nil, 0); err != nil {
			return nil, fmt.Errorf("send descriptors: %w", err)
		}
		header := make([]byte, unix.SizeofMsghdr)
		le.PutUint64(header[40:], uint64(len(control)))
		if _, err := p.Call(unix.SYS_RECVMSG, far, inject.Struct{Data: header, Pointers: map[int]any{32: control}}, 0); err != nil {
			return nil, fmt.Errorf("receive descriptors: %w", err)
		}
		if le.Uint32(header[48:])&unix.MSG_CTRUNC != 0 {
			return nil, fmt.Errorf("receive descriptors: %w", unix.EMFILE)
		}
		for i := range n {
			given = append(given, int(le.Uint32(control[unix.CmsgLen(0)+4*i:])))
		}
		fds = fds[n:]
	}
	return given, nil
}
