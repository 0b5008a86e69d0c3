package engine

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Among many busy threads a command would get one share of its actor's processors. So it begins with a higher
// priority, which counts only within the actor. See journal/bugs/saturated-actor.md.

const (
	// urgentNice gives a thread the weight of 87 ordinary ones.
	urgentNice = -20
	// A command keeps that for headStart, and an urgent one for urgentHeadStart.
	headStart, urgentHeadStart = time.Second, time.Minute
)

// usualNice is what package sandbox gives init.
var usualNice = sync.OnceValue(func() int { return max(0, niceOf(pidns.HostPID(os.Getpid()))) })

// programsMayRaise reports whether they may give themselves a nice value below 0, which could not be told from a head start.
var programsMayRaise = sync.OnceValue(func() bool {
	var limit unix.Rlimit
	return unix.Getrlimit(unix.RLIMIT_NICE, &limit) != nil || limit.Max > 20
})

// niceOf returns 0 for a thread that is gone.
func niceOf(tid pidns.HostPID) int {
	level, err := unix.Getpriority(unix.PRIO_PROCESS, int(tid))
	if err != nil {
		return 0
	}
	return 20 - level
}

func setNice(tid pidns.HostPID, nice int) error {
	return os.NewSyscallError("setpriority", unix.Setpriority(unix.PRIO_PROCESS, int(tid), nice))
}

// prioritize decides how long a new session keeps the priority that its leader has from init.
func (t *Tree) prioritize(leader pidns.HostPID, urgent bool) {
	if programsMayRaise() || !t.saturated() {
		_ = setNice(leader, usualNice()) // Whoever may not do that has not raised init either.
		return
	}
	length := headStart
	if urgent {
		length = urgentHeadStart
	}
	t.favored.Store(int(leader), true)
	time.AfterFunc(length, func() {
		t.favored.Delete(int(leader))
		t.endHeadStarts()
	})
}

// weighInit leaves init urgent only in a stopped tree that was saturated, where it would otherwise be slow to reap. Each cut wakes init, and
// the kernel shares a cgroup's weight among processors by their recent load. So an urgent init leaves a few busy threads almost none for 100 ms and more.
func (t *Tree) weighInit(g *tracee.Group) {
	busy, nice := 0, usualNice()
	for _, p := range g.Procs {
		for _, thread := range p.Threads {
			if !thread.Waiting() {
				busy++
			}
		}
	}
	if t.saturatedBy(busy) {
		nice = urgentNice
	}
	_ = setNice(t.config.Sandbox.Pid(), nice) // It only changes who waits.
}

// saturatedBy reports whether so many threads are over two for each of the actor's processors.
func (t *Tree) saturatedBy(threads int) bool {
	var cpus unix.CPUSet
	return unix.SchedGetaffinity(int(t.config.Sandbox.Pid()), &cpus) == nil && threads > 2*cpus.Count()
}

// saturated reports whether its runnable threads saturate the actor, as far as a sample shows.
func (t *Tree) saturated() bool {
	const sample = 64
	tids, _ := t.config.Sandbox.Cgroup().Threads() // An actor that is gone has none.
	if !t.saturatedBy(len(tids)) {
		return false
	}
	stride, runnable := 1+len(tids)/sample, 0
	for i := 0; i < len(tids); i += stride {
		if stat, err := hostproc.ReadStat(tids[i]); err == nil && stat.State == 'R' {
			runnable += stride
		}
	}
	return t.saturatedBy(runnable)
}

// endHeadStarts takes the priority from all but init and the favored sessions. It looks again for threads that were being made meanwhile.
func (t *Tree) endHeadStarts() {
	for again := !programsMayRaise(); again && t.ctx.Err() == nil; {
		tids, _ := t.config.Sandbox.Cgroup().Threads() // As above.
		again = false
		for _, tid := range tids {
			nice := niceOf(tid)
			if nice >= 0 || tid == t.config.Sandbox.Pid() {
				continue
			}
			session, _ := unix.Getsid(int(tid)) // The next call then fails too.
			if _, favored := t.favored.Load(session); !favored {
				again = setNice(tid, nice-urgentNice+usualNice()) == nil || again
			}
		}
		if again {
			time.Sleep(headStart / 10) // A fork that had begun with the old value may be waiting for a processor.
		}
	}
}
