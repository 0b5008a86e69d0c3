package tracee

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// A Preview is what the threads of a running tree were waiting for, shortly before its freeze. The freezer
// wakes them, after which nothing tells when their waits began. The zero value has seen nothing.
type Preview struct {
	naps     map[pidns.HostPID]restart.Nap
	switches map[pidns.HostPID]int // Those of the threads that slept.
}

// TakePreview looks at those threads, and stops none.
func TakePreview(tids []pidns.HostPID) Preview {
	p := Preview{switches: make(map[pidns.HostPID]int, len(tids))}
	for _, tid := range tids {
		if status, _ := hostproc.ReadStatus(tid); status.State == 'S' { // One that has gone has no state.
			p.switches[tid] = status.VoluntarySwitches
		}
	}
	_ = helper.OnOwnThread(func() error {
		p.naps, _ = restart.ObserveNaps(tids)
		return nil
	})
	return p
}

// nap returns the sleep that a freeze has ended, of a thread that has so many switches as it is held. The freeze and the hold
// are one each. A sleep that began after the preview is taken to have begun at the freeze, so that it never ends early.
func (p Preview) nap(tid pidns.HostPID, switches int, froze time.Duration) (_ restart.Nap, known bool) {
	n := p.naps[tid]
	if n.Switches++; n.Began != 0 && n.Began < froze && n.Lasted(switches) {
		return n, true
	}
	before, slept := p.switches[tid]
	return restart.Nap{Began: froze, Switches: switches - 1}, p.switches != nil && (!slept || switches > before+2)
}

// MendFrozen hides a cgroup's freeze, at that time on the clock of [Monotonic], from the waits of its threads. They start again, and
// those with a timeout get a tag for [FindAlarms]. One whose start neither a tag nor the preview tells is left to fail with EINTR, since
// most programs then repeat it with the right timeout. The first so many seccomp filters are not the programs' own.
// No thread runs its program for it. It passes over those that something traces, and returns those that are for [FinishFrozen].
func MendFrozen(ctx context.Context, tids []pidns.HostPID, filters int, preview Preview, froze time.Duration) (transferring []pidns.HostPID) {
	traceFrozen(ctx, filters, func(tr *tracer) {
		for _, tid := range tids {
			t := &Thread{Tid: tid, tracer: tr}
			if !disturbed(ctx, tid) || t.hold() != nil {
				continue
			}
			switch {
			case t.awaitHeld() != nil || t.jobStop != 0:
			case t.interrupted().LeavingTransfer():
				transferring = append(transferring, tid)
			default:
				tr.group.options.ClockOffset = clockOffset(tid)
				t.mendWait(preview, froze)
			}
			_ = t.ptrace(unix.PTRACE_DETACH, 0) // It may have been killed.
		}
	})
	return transferring
}

// mendWait is MendFrozen for a thread that is held.
func (t *Thread) mendWait(preview Preview, froze time.Duration) {
	t.Status, _ = hostproc.ReadStatus(t.Tid) // The change of its registers fails if it is gone.
	t.switches = t.Status.VoluntarySwitches
	defer newProcess(t.tracer.group, t.Status.Tgid, []*Thread{t}, newSpace(t.Tid)).close()
	before := t.Regs
	n, known := preview.nap(t.Tid, t.switches, froze)
	if !restart.HasTag(&before) && before.Rax == amd64.RestartBlock && t.interrupted().MayRestart() { // The kernel has kept its deadline.
		return
	}
	failed := restart.UndoInterruption(&t.Regs)
	t.interrupted().KeepDeadline(n)
	restart.AlarmCountdown(&t.Regs)
	if guessed := !restart.HasDeadline(&before) && restart.HasDeadline(&t.Regs) && !known; t.Regs != before && (!failed || !guessed) {
		_ = t.setRegs(&t.Regs) // Likewise.
	}
}

// FinishFrozen has those threads go on with the transfers that the freeze has cut short. That may take a call in each, so it only
// holds their processes, and then calls held, after which the cgroup should thaw. It holds no more once thawed is closed.
// It passes over a thread with more seccomp filters than so many, which that call could meet if the caller died.
func FinishFrozen(ctx context.Context, tids []pidns.HostPID, filters int, held func(), thawed <-chan struct{}) {
	traceFrozen(ctx, filters, func(tr *tracer) {
		// A process is held whole, so that no other tracer makes a call or a record in it meanwhile.
		whole := map[pidns.HostPID]bool{}
		var threads []*Thread
		for _, tid := range tids {
			status, err := hostproc.ReadStatus(tid)
			if err != nil || status.SeccompFilters > filters {
				continue
			}
			if _, tried := whole[status.Tgid]; !tried {
				whole[status.Tgid] = !slices.ContainsFunc(hostproc.ListThreads(status.Tgid), func(tid pidns.HostPID) bool {
					sibling, _ := hostproc.ReadStatus(tid) // The seize tells of one that is gone.
					return sibling.State != 'Z' && (chans.IsClosed(thawed) || (&Thread{Tid: tid, tracer: tr}).hold() != nil)
				})
			}
			if whole[status.Tgid] {
				threads = append(threads, &Thread{Tid: tid, tracer: tr})
			}
		}
		held()
		for _, t := range threads {
			if t.awaitHeld() == nil && t.interrupted().LeavingTransfer() {
				tr.group.options.ClockOffset = clockOffset(t.Tid)
				tr.group.rescue(t)
			}
		}
	})
}

// clockOffset returns the thread's monotonic clock less the host's.
func clockOffset(tid pidns.HostPID) time.Duration {
	var seconds, rest time.Duration
	text, _ := hostproc.ReadFile(hostproc.Path(tid, "timens_offsets")) // A kernel without it has no offsets.
	_, _ = fmt.Sscanf(string(text), "monotonic %d %d", &seconds, &rest)
	return seconds*time.Second + rest
}

// traceFrozen runs f as the only job of a tracer, whose end frees all that it still holds.
func traceFrozen(ctx context.Context, filters int, f func(*tracer)) {
	_ = helper.OnOwnThread(func() error {
		tr := &tracer{group: &Group{ctx: ctx, options: Options{Filters: filters}}, port: ptrace.Direct{}, holder: pidns.HostPID(unix.Gettid())}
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
	for b := ptrace.NewBackoff(); ; b.Wait() {
		switch e, err := t.poll(); {
		case err != nil:
			return err
		case e.IsTrap():
			t.state = stopped
			return t.getRegs(&t.Regs)
		case e != ptrace.Event{} || t.tracer.group.ctx.Err() != nil:
			return obstacle.Busy
		}
	}
}

// disturbed waits for the thread to come to rest. It reports whether that is in, or just behind, a call that the freeze may have failed,
// shortened, delayed, or parted from its tag.
func disturbed(ctx context.Context, tid pidns.HostPID) bool {
	for b := ptrace.NewBackoff(); ctx.Err() == nil; b.Wait() {
		if status, _ := hostproc.ReadStatus(tid); status.State == 'R' { // One that has gone has no state.
			continue
		}
		nr, arg, ok := hostproc.SleepingCall(tid)
		if nr == unix.SYS_FUTEX { // Most threads are in one without a timeout, which starts again by itself.
			return arg[3] != 0
		}
		return ok && (restart.IsTransfer(nr) || restart.IsWait(nr) || restart.CountsDown(nr) || nr == unix.SYS_RESTART_SYSCALL)
	}
	return false
}
