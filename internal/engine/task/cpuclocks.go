package task

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A clock of processor time is a negative number. It has the complement of a task's id, or of 0 for
// the caller, above three bits. A timer on one stays with that task, and outlives it.
const (
	clockOfThread, clockKinds = 4, 3
	schedulerTime             = 2 // The usual kind.
)

func cpuClock(id, bits int32) int32 { return ^id<<3 | bits }

func clockTask(clock int32) int32 { return ^(clock >> 3) }

// clockOwners maps the id of each of p's timers on processor time to the host's id
// of its task, or to 0 if that is gone. It is nil if the kernel cannot be read.
func clockOwners(p *tracee.Process) map[int32]pidns.HostPID {
	var r kernel.Reader
	owners := map[int32]pidns.HostPID{}
	for _, k := range r.Task(p.Pid, 0).Follow("signal", "signal_struct").List("posix_timers", "k_itimer", "list") {
		if int32(k.Number("it_clock")) >= 0 {
			continue
		}
		id, pid := int32(k.Number("it_id")), k.Follow("it.cpu.pid", "pid")
		if owners[id] = 0; pid.Number("tasks") != 0 {
			owners[id] = pidns.HostPID(r.Number(pid.At("numbers"), 4))
		}
	}
	if r.Err != nil {
		return nil
	}
	return owners
}

// nameClock notes if the task whose processor time a timer counts is gone. It makes a clock that means
// "the calling thread" name that thread. Aimed says that the timer was made to signal one thread.
func (t *Timer) nameClock(p *tracee.Process, owners func() map[int32]pidns.HostPID, aimed bool) error {
	if t.Clock == unix.CLOCK_THREAD_CPUTIME_ID {
		t.Clock = cpuClock(0, clockOfThread|schedulerTime)
	}
	if t.Clock >= 0 || t.Clock&clockOfThread == 0 && clockTask(t.Clock) == 0 {
		return nil
	}
	owner, known := owners()[t.ID]
	name := func(tid int32) { t.Clock = cpuClock(tid, clockOfThread|t.Clock&clockKinds) }
	switch i := slices.IndexFunc(p.Threads, func(t *tracee.Thread) bool { return t.Tid == owner }); {
	case known && owner == 0:
		t.end()
	case clockTask(t.Clock) != 0:
	case i >= 0:
		name(p.Threads[i].OwnTid())
	case owner == p.Tgid: // The first thread has exited, and stays until the last does.
		name(p.OwnPid())
	case known: // It is on its way out.
		t.end()
	// Only the kernel's memory tells who made the timer. Without that, it must be beyond doubt.
	case t.Thread != 0:
		name(t.Thread)
	case aimed:
		t.end()
	case len(p.Threads) == 1:
		name(p.Threads[0].OwnTid())
	default:
		return tracee.Unsupported("timer %d of pid %d, which counts the processor time of an unknown thread", t.ID, p.NSPid)
	}
	return nil
}

func (t *Timer) end() {
	*t = Timer{ID: t.ID, Clock: unix.CLOCK_MONOTONIC, Notify: notifyNone, Setting: t.Setting, Ended: true}
}

// exists reports whether a clock names no task, or one that p can make a timer for.
func (tree *Tree) exists(p *Process, clock int32) bool {
	names := func(id pidns.ActorPID) bool { return tree.innerID(tree.Procs[p.Pid], id) == clockTask(clock) }
	switch {
	case clock >= 0 || clockTask(clock) == 0 || names(p.Pid):
		return true
	case clock&clockOfThread != 0:
		return slices.ContainsFunc(p.Threads, func(t *Thread) bool { return names(t.Tid) })
	}
	return names(initPid) || slices.ContainsFunc(tree.state.Processes, func(q *Process) bool { return sees(tree.state.Nested, p, q.Pid) && names(q.Pid) })
}

// withEndingClock gives f the clock of a child of p that ends when f returns, if any of its timers needs one.
func (tree *Tree) withEndingClock(saved *Process, p *tracee.Process, f func(clock int32) error) error {
	needed := false
	for i := range saved.Timers {
		t := &saved.Timers[i]
		if !tree.exists(saved, t.Clock) { // Not every cut could tell.
			t.end()
		}
		needed = needed || t.Ended
	}
	if !needed {
		return f(0)
	}
	tree.ending.Lock()
	defer tree.ending.Unlock()
	helper, err := p.Threads[0].CloneNested(unix.CLONE_VM|unix.CLONE_FILES, nil)
	if err != nil {
		return err
	}
	return errors.Join(f(cpuClock(p.Threads[0].IDOf(helper), schedulerTime)), nest.Reap(p.Threads[0], helper.Process))
}
