package tracee

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// StopListed is Stop with a listing of threads that the caller has made.
func StopListed(ctx context.Context, root pidns.HostPID, tids []pidns.HostPID, o Options) (*Group, error) {
	return stop(ctx, root, tids, map[pidns.HostPID]int{}, o)
}

// SetAfterRequest has f called after each ptrace request. Nothing may be traced yet.
func SetAfterRequest(f func()) { ptrace.AfterRequest = f }

// Server returns the id of a thread of the process that holds the group.
func (g *Group) Server() pidns.HostPID { return g.tracers[0].holder }

// SetShieldTime sets how long shielded threads sleep after their tracer's death.
func SetShieldTime(d time.Duration) { shieldTime = d }

// SetServerPatience sets how long the ptrace server may be silent, until undo.
func SetServerPatience(d time.Duration) (undo func()) {
	old := ptrace.ServerPatience
	ptrace.ServerPatience = d
	return func() { ptrace.ServerPatience = old }
}

// Indebt makes the group count as one with loans, whose calls get only the usual patience, until undo.
func (g *Group) Indebt() (undo func()) {
	g.indebted.Store(true)
	indebtedPatience = callPatience
	return func() { indebtedPatience = callLimit }
}

// HideMarks makes the kernel seem not to show which threads it has woken for a signal, until undo.
func HideMarks() (undo func()) {
	old := flagsField
	flagsField = "unknown"
	return func() { flagsField = old }
}

// Brake gives the thread a brake until undo. hits tells how often it has met that.
func (t *Thread) Brake() (hits func() uint64, undo func()) {
	var b brakes
	b.apply(t)
	return func() uint64 {
		var count [8]byte
		if brake, ok := b.of[t.Tid]; ok {
			_, _ = unix.Read(brake.fd, count[:])
		}
		return le.Uint64(count[:])
	}, b.release
}

// SeizeAndLeave has the ptrace server seize first, calls between, and asks it to seize second without waiting for the reply.
func SeizeAndLeave(first, second pidns.HostPID, between func()) error {
	relays, err := ptrace.Dial(ptraceServer, 1, time.Minute, ptrace.Tree{})
	if err != nil {
		return err
	}
	if _, err := ptrace.AskOne(relays[0], ptrace.Request{Op: unix.PTRACE_SEIZE, Tid: first}, nil); err != nil {
		return err
	}
	between()
	return relays[0].Send([]ptrace.Operation{{Request: ptrace.Request{Op: unix.PTRACE_SEIZE, Tid: second}}})
}

// RefuseAndEnd has a tracer begin to skip a thread's next call, and end as if it were killed there.
func RefuseAndEnd(tid pidns.HostPID) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // That one would not end.
			defer runtime.UnlockOSThread()
			result <- RefuseAndEnd(tid)
			return
		}
		tr := &tracer{group: &Group{}, port: ptrace.Direct{}}
		tr.runner.Store(int64(unix.Gettid()))
		c := &intercepted{Thread: &Thread{Tid: tid, tracer: tr}}
		next := func(op int) error {
			return cmp.Or(c.ptrace(op, 0), unix.Waitid(unix.P_PID, int(tid), nil, unix.WSTOPPED|unix.WALL, nil))
		}
		result <- cmp.Or(c.ptrace(unix.PTRACE_SEIZE, interceptOptions), next(unix.PTRACE_INTERRUPT), next(unix.PTRACE_SYSCALL), newInterceptor(tr, nil).admit(c))
	}()
	return <-result
}

// WillWake reports whether the thread has been left alone in a sleep with a timeout.
func (t *Thread) WillWake() bool { return t.state == asleep && t.Sleep.deadline != 0 }
