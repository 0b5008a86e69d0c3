package task

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A clock of processor time is a negative number. It has the complement of a task's id, or of 0 for
// the caller, above three bits. A timer on one stays with that task, and outlives it.
const (
	clockOfThread, clockKinds = 4, 3
	schedulerTime             = 2 // The usual kind.
)

func cpuClock(id pidns.ActorPID, bits int32) int32 { return ^int32(id)<<3 | bits }

func clockTask(clock int32) pidns.ActorPID { return pidns.ActorPID(^(clock >> 3)) }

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
	name := func(tid pidns.ActorPID) { t.Clock = cpuClock(tid, clockOfThread|t.Clock&clockKinds) }
	switch i := slices.IndexFunc(p.Threads, func(t *tracee.Thread) bool { return t.Tid == owner }); {
	case known && owner == 0:
		t.end()
	case clockTask(t.Clock) != 0:
	case i >= 0:
		name(p.Threads[i].NSTid)
	case owner == p.Tgid: // The first thread has exited, and stays until the last does.
		name(p.NSPid)
	case known: // It is on its way out.
		t.end()
	// Only the kernel's memory tells who made the timer. Without that, it must be beyond doubt.
	case t.Thread != 0:
		name(pidns.ActorPID(t.Thread))
	case aimed:
		t.end()
	case len(p.Threads) == 1:
		name(p.Threads[0].NSTid)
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
	id := clockTask(clock)
	switch {
	case clock >= 0 || id == 0 || id == p.Pid:
		return true
	case clock&clockOfThread != 0:
		return slices.ContainsFunc(p.Threads, func(t *Thread) bool { return t.Tid == id })
	}
	return id == initPid || tree.saved[id] != nil
}

// withEndingClock gives f the clock of a process that ends when f returns, if any timer needs one.
func (tree *Tree) withEndingClock(f func(clock int32) error) error {
	needed := false
	for _, p := range tree.state.Processes {
		for i := range p.Timers {
			t := &p.Timers[i]
			if !tree.exists(p, t.Clock) { // Not every cut could tell.
				t.end()
			}
			needed = needed || t.Ended
		}
	}
	if !needed {
		return f(0)
	}
	helper, err := tree.init.Threads[0].Clone(0, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(f(cpuClock(helper.NSTid, schedulerTime)), helper.Process.Kill()); err != nil {
		return err
	}
	_, err = tree.init.Call(unix.SYS_WAIT4, helper.NSTid, nil, unix.WALL)
	return err
}
