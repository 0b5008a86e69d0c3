package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/broker"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A thread has only one tracer, so a program's own ptrace attach would fail if a pause held its
// target. A seccomp filter therefore has each attach wait for the worker, which lets it through between
// pauses. Init keeps the filter's descriptor, so that attaches wait while the worker restarts.
//
// It refuses an attach after which a debugger would itself be traced, because a pause could not borrow such threads.
// A thread can have only one listener, so the calls for package broker come this way too.

// attachFilter returns the filter, as the kernel takes it.
func attachFilter(nests bool) (code []byte, err error) {
	const callNumber, firstArgument = 0, 16
	program := []bpf.Instruction{bpf.LoadAbsolute{Off: callNumber, Size: 4}}
	if nests {
		program = append(program, broker.Filter()...)
	}
	raw, err := bpf.Assemble(append(program,
		bpf.JumpIf{Val: unix.SYS_PTRACE, SkipFalse: 5},
		bpf.LoadAbsolute{Off: firstArgument, Size: 4},
		bpf.JumpIf{Val: unix.PTRACE_TRACEME, SkipTrue: 2},
		bpf.JumpIf{Val: unix.PTRACE_ATTACH, SkipTrue: 1},
		bpf.JumpIf{Val: unix.PTRACE_SEIZE, SkipFalse: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
	))
	for _, r := range raw {
		code = append(code, amd64.Words(uint64(r.Op)|uint64(r.Jt)<<16|uint64(r.Jf)<<24|uint64(r.K)<<32)...)
	}
	return code, err
}

// openTurnstile starts to let attaches through. A new sandbox gets the filter first. One that an
// earlier release started goes without.
func (t *Tree) openTurnstile() error {
	pid, number := t.config.Sandbox.Pid(), t.findInInit("anon_inode:seccomp notify")
	if number == noFD {
		if children, err := hostproc.Children(pid); err != nil || len(children) > 0 {
			return err
		}
		if err := t.inInit(t.ctx, func(init *tracee.Process) error {
			code, err := attachFilter(t.config.Sandbox.Nests())
			if err == nil && t.config.Sandbox.Nests() {
				err = broker.GuardSettings(t.config.Sandbox.Cgroup().UnifiedPath())
			}
			if err != nil {
				return err
			}
			program := inject.Struct{Data: amd64.Words(uint64(len(code)/8), 0), Pointers: map[int]any{8: code}}
			fd, err := init.Call(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, program)
			number = int(fd)
			return err
		}); err != nil {
			return fmt.Errorf("filter attaches: %w", err)
		}
		t.filters++
	}
	own, err := t.takeFromInit(number)
	if err != nil {
		return err
	}
	err = unix.SetNonblock(own, true)
	t.turnstile, t.files.LeaveOut = os.NewFile(uintptr(own), "turnstile"), []int{number}
	if showsAbandonedCalls() {
		go t.admitCalls(broker.Abandoned(t.turnstile))
	} else {
		go t.admitCalls(nil)
		go t.repeatAttaches()
	}
	return err
}

// showsAbandonedCalls reports whether the kernel shows those that an earlier worker has taken and not answered.
var showsAbandonedCalls = func() bool { return CanNest() == nil }

// repeatAttaches interrupts each thread that waits in one, which then calls again.
func (t *Tree) repeatAttaches() {
	threads, _ := t.config.Sandbox.Cgroup().Threads() // A group that cannot be read is ending.
	for len(threads) > 0 {
		threads = slices.DeleteFunc(threads, func(tid pidns.HostPID) (done bool) {
			if nr, _, asleep := hostproc.SleepingCall(tid); !asleep || nr != unix.SYS_PTRACE {
				return true
			}
			p, err := t.stop(t.ctx, tid, alone)
			if err == nil {
				err = p.end(false)
			}
			return !obstacle.In(err)
		})
		if len(threads) > 0 && timers.Sleep(t.ctx, time.Second) != nil {
			return
		}
	}
}

// returnTurnstile gives init the descriptor again, after a restore has replaced its table.
func (t *Tree) returnTurnstile(init *tracee.Process) error {
	return control(t.turnstile, func(fd int) error {
		given, err := init.GiveFDs([]int{fd})
		if err != nil {
			return err
		}
		lowest, err := init.Call(unix.SYS_DUP, given[0]) // Where it was, unless an earlier release saved the table.
		t.files.LeaveOut = []int{int(lowest)}
		return errors.Join(err, script.Close(init, given))
	})
}

// admitCalls takes the calls that wait, until Close or the sandbox's end. Those that need the token get it one at a time.
func (t *Tree) admitCalls(abandoned []broker.Call) {
	b, waiting := broker.New(t.config.Sandbox, t.clusterVersion, t.tmpfsDirs), broker.NewQueue()
	defer waiting.Close()
	go func() {
		defer b.Close()
		for c := range waiting.All {
			// A caller that a pause has interrupted meanwhile calls again.
			for c.Waits() && t.ctx.Err() == nil && !t.admit(b, waiting, c) {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}()
	take := func(c broker.Call) error {
		if c.Nr != unix.SYS_PTRACE && !b.Wants(c) {
			return c.Continue()
		}
		waiting.Add(c)
		return nil
	}
	for _, c := range abandoned {
		_ = take(c) // It may have been interrupted.
	}
	for err := error(nil); err == nil || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINTR); {
		awaitReadable(t.turnstile)
		var c broker.Call
		if c, err = broker.Next(t.turnstile); err == nil {
			err = take(c)
		}
	}
}

// admit reports false if the call has to wait.
func (t *Tree) admit(b *broker.Broker, waiting *broker.Queue, c broker.Call) bool {
	if c.Nr == unix.SYS_PTRACE {
		return t.admitAttach(waiting, c)
	}
	err := t.inInit(t.ctx, func(init *tracee.Process) error { return b.Serve(waiting.Renew(c), init) })
	if err != nil && !obstacle.In(err) && !errors.Is(err, sandbox.ErrGone) && t.ctx.Err() == nil && c.Fail(unix.EPERM) == nil {
		slog.Warn("a program's call for its sandbox has failed", "call", c.Nr, "error", err)
	}
	return err == nil
}

func (t *Tree) admitAttach(waiting *broker.Queue, c broker.Call) bool {
	select {
	case t.tracing <- struct{}{}:
		defer func() { <-t.tracing }()
	case <-t.ctx.Done():
		return false
	}
	switch c = waiting.Renew(c); {
	case t.awaitsLate.Load(): // That stop has its threads without the token.
		return false
	case attach{c.Caller, c.Args[0], int32(c.Args[1])}.nests():
		_ = c.Fail(unix.EPERM) // It may have been interrupted.
	case c.Continue() == nil:
		awaitProgress(c.Caller)
	}
	return true
}

// An attach is a call that waits at the turnstile.
type attach struct {
	caller  pidns.HostPID // The host's id of its thread.
	request uint64
	target  int32 // As the caller numbers it.
}

// nests reports whether the attach would give a traced thread one to trace, or a tracer to a debugger.
// The kernel refuses it for any other fault. Without BTF no debugger is saved anyway.
func (a attach) nests() bool {
	var r kernel.Reader
	debugger, target := a.caller, a.caller
	if a.request == unix.PTRACE_TRACEME {
		debugger = pidns.HostPID(r.Field("task_struct", r.Task(a.caller, 0).Number("real_parent"), "pid"))
	} else {
		target = hostID(a.caller, a.target)
	}
	task := r.Task(target, 0)
	debugs := task.Number("ptraced.next") != task.At("ptraced")
	status, _ := hostproc.ReadStatus(debugger)         // One that has gone has no tracer.
	tracer, _ := hostproc.ReadStatus(status.TracerPid) // One on the host does not count.
	caller, _ := hostproc.ReadStatus(a.caller)
	return r.Err == nil && (debugs || status.TracerPid != 0 && hostID(a.caller, tracer.TidAt(caller.Depth)) == status.TracerPid)
}

// hostID returns the host's id of the thread that the thread tid knows by id, or 0.
func hostID(tid pidns.HostPID, id int32) pidns.HostPID {
	namespace, err := unix.Open(fmt.Sprintf("/proc/%d/ns/pid", tid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(namespace)
	found, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(namespace), unix.NS_GET_PID_FROM_PIDNS, uintptr(id))
	if errno != 0 {
		return 0
	}
	return pidns.HostPID(found)
}

// awaitProgress waits until a thread that has just been woken is surely past its call: it sleeps again, or has run for a while.
func awaitProgress(tid pidns.HostPID) {
	const enough, patience = 100 * time.Millisecond, time.Second
	ran := func() time.Duration {
		thread, _ := procfs.NewProc(int(tid))
		stat, _ := thread.Schedstat() // The status tells of one that has gone.
		return time.Duration(stat.RunningNanoseconds)
	}
	for began, before := time.Now(), ran(); time.Since(began) < patience && ran()-before < enough; time.Sleep(50 * time.Microsecond) {
		// On its way it may wait for a lock, in state D.
		status, err := hostproc.ReadStatus(tid)
		if err != nil || status.State != 'R' && (status.State != 'D' || hostproc.AsleepOutside(tid, unix.SYS_PTRACE)) {
			return
		}
	}
}
