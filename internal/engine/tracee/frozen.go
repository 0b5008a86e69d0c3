package tracee

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/helper"
)

// MendFrozen hides a cgroup's freeze from those of its threads whose waits it has failed, and that had no timeout.
// Any other would start its timeout again, which is worse than EINTR for most programs. But a sleep does so if
// a seccomp filter beyond the first so many objects to its continuation. No thread runs its program for it.
// It passes over those that something traces, and returns those that are for [FinishFrozen].
func MendFrozen(ctx context.Context, tids []int, filters int) (transferring []int) {
	traceFrozen(ctx, filters, func(tr *tracer) {
		for _, tid := range tids {
			nr, endless := frozenCall(ctx, tid)
			_, moves := transfers[nr]
			t := &Thread{Tid: tid, tracer: tr}
			if slices.Contains(blockCalls[1:], nr) {
				t.Status, _ = ReadStatus(tid) // One that has gone has no filters.
			}
			if !endless && !moves && !t.filtered() || t.hold() != nil {
				continue
			}
			switch held := t.awaitHeld() == nil && t.jobStop == 0; {
			case held && endless && undoInterruption(&t.Regs), held && t.Regs.Rax == restartBlock && !t.mayRestart():
				t.Regs.Rax = restartNoHand
				_ = t.setRegs(&t.Regs) // It may have been killed.
			case held && t.leavingTransfer():
				transferring = append(transferring, tid)
			}
			_ = t.ptrace(unix.PTRACE_DETACH, 0) // Likewise.
		}
	})
	return transferring
}

// FinishFrozen has those threads go on with the transfers that the freeze has cut short. That may take a call in each, so it only
// holds their processes, and then calls held, after which the cgroup should thaw. It holds no more once thawed is closed.
// It passes over a thread with more seccomp filters than so many, which that call could meet if the caller died.
func FinishFrozen(ctx context.Context, tids []int, filters int, held func(), thawed <-chan struct{}) {
	traceFrozen(ctx, filters, func(tr *tracer) {
		// A process is held whole, so that no other tracer makes a call or a record in it meanwhile.
		whole := map[int]bool{}
		var threads []*Thread
		for _, tid := range tids {
			status, err := ReadStatus(tid)
			if err != nil || status.SeccompFilters > filters {
				continue
			}
			if _, tried := whole[status.Tgid]; !tried {
				whole[status.Tgid] = !slices.ContainsFunc(listThreads(status.Tgid), func(tid int) bool {
					sibling, _ := ReadStatus(tid) // The seize tells of one that is gone.
					return sibling.State != 'Z' && (isClosed(thawed) || (&Thread{Tid: tid, tracer: tr}).hold() != nil)
				})
			}
			if whole[status.Tgid] {
				threads = append(threads, &Thread{Tid: tid, tracer: tr})
			}
		}
		held()
		for _, t := range threads {
			if t.awaitHeld() == nil && t.leavingTransfer() {
				tr.group.options.ClockOffset = clockOffset(t.Tid)
				tr.group.rescue(t)
			}
		}
	})
}

// clockOffset returns the thread's monotonic clock less the host's.
func clockOffset(tid int) time.Duration {
	var seconds, rest time.Duration
	text, _ := ReadFile(procPath(tid, "timens_offsets")) // A kernel without it has no offsets.
	_, _ = fmt.Sscanf(string(text), "monotonic %d %d", &seconds, &rest)
	return seconds*time.Second + rest
}

// traceFrozen runs f as the only job of a tracer, whose end frees all that it still holds.
func traceFrozen(ctx context.Context, filters int, f func(*tracer)) {
	_ = helper.OnOwnThread(func() error {
		tr := &tracer{group: &Group{ctx: ctx, options: Options{Filters: filters}}, port: direct{}, holder: unix.Gettid()}
		tr.runner.Store(int64(tr.holder))
		f(tr)
		return nil
	})
}

func (t *Thread) hold() error {
	return t.tracer.ask(t.order(unix.PTRACE_SEIZE, 0), t.order(unix.PTRACE_INTERRUPT, 0))
}

// awaitHeld takes the registers of such a thread once it has stopped, and changes nothing.
func (t *Thread) awaitHeld() error {
	for b := newBackoff(); ; b.wait() {
		switch e, err := t.poll(); {
		case err != nil:
			return err
		case e.isTrap():
			t.state = stopped
			return t.getRegs(&t.Regs)
		case e != event{} || t.tracer.group.ctx.Err() != nil:
			return ErrBusy
		}
	}
}

// frozenCall returns the call that the thread comes to rest in, or just behind, and whether that has no timeout and any wake makes it fail.
func frozenCall(ctx context.Context, tid int) (nr uint32, endless bool) {
	const none = ^uint32(0)
	for b := newBackoff(); ctx.Err() == nil; b.wait() {
		if status, _ := ReadStatus(tid); status.State == 'R' { // One that has gone has no state.
			continue
		}
		nr, arg, ok := sleepingCall(tid)
		if !ok {
			break
		}
		switch nr {
		case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
			return nr, int32(arg[3]) < 0
		case unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
			return nr, arg[3] == 0
		case unix.SYS_RT_SIGTIMEDWAIT:
			return nr, arg[2] == 0
		default:
			return nr, nr == unix.SYS_SEMOP
		}
	}
	return none, false
}
