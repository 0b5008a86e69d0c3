package tracee

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/helper"
)

// MendFrozen hides a cgroup's freeze from those of its threads whose waits it has failed, and that had no timeout.
// Any other would start its timeout again, which is worse than EINTR for most programs. No thread runs its program for it.
// It passes over those that something traces.
func MendFrozen(ctx context.Context, tids []int) {
	_ = helper.OnOwnThread(func() error { // Its end frees a thread that has not stopped.
		tr := &tracer{group: &Group{ctx: ctx}, port: direct{}, holder: unix.Gettid()}
		tr.runner.Store(int64(tr.holder))
		for _, tid := range tids {
			t := &Thread{Tid: tid, tracer: tr}
			if !waitsForEver(ctx, tid) || tr.ask(t.order(unix.PTRACE_SEIZE, 0), t.order(unix.PTRACE_INTERRUPT, 0)) != nil {
				continue
			}
			for b := newBackoff(); t.catch() == nil && t.state == running && ctx.Err() == nil; {
				b.wait()
			}
			_ = t.ptrace(unix.PTRACE_DETACH, 0) // It may have been killed.
		}
		return nil
	})
}

// waitsForEver reports whether the thread comes to rest in, or just behind, a call that has no timeout and that any wake makes fail.
func waitsForEver(ctx context.Context, tid int) bool {
	for b := newBackoff(); ctx.Err() == nil; b.wait() {
		if status, _ := ReadStatus(tid); status.State == 'R' { // One that has gone has no state.
			continue
		}
		switch nr, arg, _ := sleepingCall(tid); nr {
		case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
			return int32(arg[3]) < 0
		case unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
			return arg[3] == 0
		case unix.SYS_RT_SIGTIMEDWAIT:
			return arg[2] == 0
		default:
			return nr == unix.SYS_SEMOP
		}
	}
	return false
}
