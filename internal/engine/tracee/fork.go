package tracee

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

const (
	baseOptions  = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_SUSPEND_SECCOMP
	cloneOptions = baseOptions | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACECLONE
	madeOptions  = cloneOptions | unix.PTRACE_O_EXITKILL
)

// Fork clones the process with clone's flags, whose low byte is the exit signal. The
// child is stopped, never runs the program, and dies if the tracer does. It outlives
// the group's release: the caller must end it with [Process.Kill].
func (p *Process) Fork(flags uint64) (*Process, error) {
	if err := p.checkForks(); err != nil {
		return nil, err
	}
	child, err := p.Caller().clone(flags, inject.NewCall(unix.SYS_CLONE, flags), true)
	if err != nil {
		return nil, err
	}
	return child.Process, nil
}

// Clone makes a stopped thread or process with clone's flags and the id nsid, or the next
// id if that is 0. It has all signals blocked and dies if the tracer does. If the caller
// sets its Regs and Mask, it starts with them at the group's release.
func (t *Thread) Clone(flags uint64, nsid pidns.ActorPID) (*Thread, error) {
	var ids []int32
	if nsid != 0 {
		ids = []int32{int32(nsid)}
	}
	return t.clone(flags, cloneCall(flags, ids), false)
}

// CloneNested is like Clone, for a thread or process that may be in a pid namespace below the actor's.
// It takes an id for each of them, the actor's first, or none.
func (t *Thread) CloneNested(flags uint64, ids []int32) (*Thread, error) {
	child, err := t.clone(flags, cloneCall(flags, ids), false)
	if err == nil && t.Status.Depth == 0 {
		err = child.learnIDs()
	}
	return child, err
}

// checkForks refuses to fork into another pid namespace, where the child might be init, and end it.
func (p *Process) checkForks() error {
	if next, _ := os.Readlink(p.Caller().Path("ns/pid_for_children")); next != pidNamespace(p.Caller().Tid) {
		return fmt.Errorf("pid %d forks into another pid namespace: %w", p.NSPid, obstacle.Busy)
	}
	return nil
}

func cloneCall(flags uint64, ids []int32) inject.Call {
	args := inject.Struct{Data: make([]byte, 88)}
	le.PutUint64(args.Data, flags&^unix.CSIGNAL)
	le.PutUint64(args.Data[32:], flags&unix.CSIGNAL)
	if len(ids) > 0 {
		var list []byte
		for _, id := range slices.Backward(ids) {
			list = le.AppendUint32(list, uint32(id))
		}
		args.Pointers = map[int]any{64: list}
		le.PutUint64(args.Data[72:], uint64(len(ids)))
	}
	return inject.NewCall(unix.SYS_CLONE3, args, len(args.Data))
}

func (t *Thread) clone(flags uint64, call inject.Call, keep bool) (child *Thread, err error) {
	parent := t.Process
	err = t.do(func() error {
		if !parent.made {
			if err := t.setOptions(cloneOptions); err != nil {
				return err
			}
		}
		r, err := t.step(call)
		if err = errors.Join(err, r.Err); err != nil {
			return err
		}
		child, err = t.receive(r, flags, keep)
		return err
	})
	if err != nil {
		if child != nil && keep {
			err = errors.Join(err, child.Process.Kill())
		}
		return nil, fmt.Errorf("clone pid %d: %w", t.NSTid, err)
	}
	return child, nil
}

// receive takes intercepted of the thread that t has just cloned, and returns it even after an
// error. It runs on t's tracer.
func (t *Thread) receive(cloned inject.Result, flags uint64, keep bool) (*Thread, error) {
	parent := t.Process
	child := &Thread{Tid: t.cloned, NSTid: pidns.ActorPID(cloned.Value), Process: parent, Mask: amd64.AllSignals, tracer: t.tracer, state: stopped, keep: keep}
	child.Regs = unix.PtraceRegs{Cs: t.Regs.Cs, Ss: t.Regs.Ss, Rsp: t.Regs.Rsp, Eflags: 0x202}
	t.tracer.threads = append(t.tracer.threads, child)
	if flags&unix.CLONE_THREAD != 0 {
		parent.Threads = append(parent.Threads, child)
	} else {
		parent.adopt(child, flags)
	}
	if _, err := child.await(); err != nil {
		return child, err
	}
	if t.Status.Depth > 0 {
		if err := child.learnIDs(); err != nil {
			return child, err
		}
	}
	return child, child.setOptions(madeOptions)
}

// adopt makes a process of a new thread that p has cloned.
func (p *Process) adopt(child *Thread, flags uint64) {
	s := p.space
	if flags&unix.CLONE_VM == 0 {
		s = newSpace(child.Tid)
		p.space.mu.RLock()
		s.scratch, s.niche = p.space.scratch, p.space.niche
		p.space.mu.RUnlock()
	}
	child.Status.NSTgid = child.NSTid
	newProcess(p.group, child.Tid, []*Thread{child}, s).made = true
	child.Process.Confined, child.Process.Landlocked = p.Confined, p.Landlocked
	if !child.keep {
		p.group.mu.Lock()
		p.group.adopted = append(p.group.adopted, child.Process)
		p.group.mu.Unlock()
	}
}

// Kill ends a process with one thread from [Process.Fork] or [Thread.Clone], and waits
// until it is a zombie for its parent to reap. It does nothing to one that has ended.
func (p *Process) Kill() error {
	defer p.close()
	t := p.Threads[0]
	err := t.do(func() error {
		// One whose tracer has died may have been reaped long since.
		if err := p.Tgid.Signal(unix.SIGKILL, func() bool { _, err := t.poll(); return err == nil && t.state != ended }); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return err
		}
		for b := ptrace.NewBackoff(); t.state != ended; b.Wait() {
			if _, err := t.poll(); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errReleased) {
		return nil
	}
	return unlessGone(err)
}

// Exit ends a process with one thread from [Thread.Clone] so that its parent reaps the given status.
func (p *Process) Exit(status unix.WaitStatus) error {
	t := p.Threads[0]
	if status.Signaled() && status.Signal() == unix.SIGKILL {
		return p.Kill()
	}
	defer p.close()
	if !status.Signaled() {
		if _, err := p.Syscall(unix.SYS_EXIT_GROUP, uint64(status.ExitStatus())); !errors.Is(err, hostproc.ErrGone) {
			return fmt.Errorf("exit: %w", err)
		}
		return nil
	}
	sig := status.Signal()
	if err := p.Run(inject.NewCall(unix.SYS_RT_SIGACTION, sig, make([]byte, 32), nil, 8), inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)); err != nil {
		return err
	}
	return unlessGone(t.do(func() error { return t.take(sig) }))
}

// take makes the thread take sig, and waits until that has stopped or ended it.
func (t *Thread) take(sig unix.Signal) error {
	if err := errors.Join(t.setMask(amd64.AllSignals&^(1<<(sig-1))), unix.Tgkill(int(t.Process.Tgid), int(t.Tid), sig)); err != nil {
		return err
	}
	if _, err := t.advance(unix.PTRACE_CONT, 0, func(e ptrace.Event) bool { return e.Signal() == sig }); err != nil {
		return err
	}
	// The interrupt holds a thread that turns out to ignore the signal.
	if err := t.ptrace(unix.PTRACE_INTERRUPT, 0); err != nil {
		return err
	}
	_, err := t.advance(unix.PTRACE_CONT, sig, ptrace.Event.IsTrap)
	return err
}

// StopJob puts a process from [Thread.Clone] in a job control stop by sig, for which it
// must have no handler. It still takes calls, and stays stopped after the release.
func (p *Process) StopJob(sig unix.Signal) error {
	first := p.Threads[0]
	if err := first.do(func() error {
		if err := first.take(sig); err != nil || first.jobStop != 0 {
			return err
		}
		return first.take(unix.SIGSTOP) // An orphaned group ignores the other stop signals.
	}); err != nil {
		return err
	}
	for _, t := range p.Threads[1:] {
		if _, err := t.Call(unix.SYS_GETPID); err != nil { // It joins the stop on its way.
			return err
		}
	}
	return nil
}

// ExitLeader ends the first thread of a process from [Thread.Clone] that has others.
func (p *Process) ExitLeader(code int) error {
	t := p.Threads[0]
	if _, err := p.space.mem(); err != nil {
		return err
	}
	err := t.do(func() error {
		code, regs := uint64(code), t.Regs
		exit := amd64.Program{Base: p.Scratch()}
		exit.Syscall(unix.SYS_EXIT, code)
		regs.Rip, regs.Orig_rax = exit.Base, amd64.NoSyscall
		if _, err := p.WriteAt(exit.Text, int64(exit.Base)); err != nil {
			return err
		}
		if err := errors.Join(t.setRegs(&regs), t.setMask(amd64.AllSignals), t.ptrace(unix.PTRACE_DETACH, 0)); err != nil {
			return err
		}
		t.state = ended
		for b := ptrace.NewBackoff(); p.group.ctx.Err() == nil; b.Wait() {
			if s, err := hostproc.ReadStatus(t.Tid); err != nil || s.State == 'Z' {
				return err
			}
		}
		return p.group.ctx.Err()
	})
	p.Threads = slices.Clone(p.Threads[1:])
	p.Pid = p.Threads[0].Tid
	return err
}

// Exec executes a program in a process from [Thread.Clone], which then starts with no
// signal blocked at the group's release. After an error from execve it can be used again.
func (p *Process) Exec(path string, args, env []string) error {
	return p.exec(inject.NewCall(unix.SYS_EXECVE, path, stringVector(args), stringVector(env)))
}

// ExecFile is like Exec, for the program behind one of the process's descriptors, and with no environment.
func (p *Process) ExecFile(fd int, args []string) error {
	return p.exec(inject.NewCall(unix.SYS_EXECVEAT, fd, "", stringVector(args), stringVector(nil), unix.AT_EMPTY_PATH))
}

func stringVector(list []string) inject.Struct {
	v := inject.Struct{Data: make([]byte, 8*len(list)+8), Pointers: map[int]any{}}
	for i, s := range list {
		v.Pointers[8*i] = s
	}
	return v
}

func (p *Process) exec(call inject.Call) error {
	t := p.Threads[0]
	return t.do(func() error {
		r, err := t.step(call)
		if err != nil {
			return err
		}
		if r.Err != nil {
			return r.Err
		}
		p.space.drop()
		p.space, t.Mask = newSpace(t.Tid), 0
		p.space.users.Add(1)
		return t.getRegs(&t.Regs)
	})
}
