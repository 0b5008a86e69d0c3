package tracee

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// A thread has only one tracer, so a program's own attach fails if its target is held while
// the caller still runs. The usual caller is a new child of its target, as in a sanitizer's
// leak check. So children stop before their parents and go on after them, in waves, and a
// call that is caught as it returns the refusal is made again. That matters in a sandbox whose
// attaches do not wait for the end of a pause, as one from an earlier release.

// Nor does the kernel drop an ignored signal that is addressed to a traced thread, as SIGCHLD is to the
// parent, and any other for the process to its leader. It wakes another thread of the process for it. So those two kinds stop
// after their siblings and go on before them. One that is fragile, in a call that any wake makes fail, stops before the other kind.

// The ranks of a process's threads, in the order in which they go on.
const (
	leaderRank = iota
	parentRank
	fragileLeaderRank
	lastRank
)

func rankOf(leader, parent, fragile bool) int {
	switch {
	case leader && fragile:
		return fragileLeaderRank
	case leader:
		return leaderRank
	case parent && !fragile:
		return parentRank
	}
	return lastRank
}

// waveAt returns the wave for a rank at a depth in the tree. Nothing attaches to an actor's init, so
// the root needs no wave of its own.
func waveAt(depth, rank int) int { return (lastRank+1)*max(depth, 1) + rank }

// rank returns that of a running thread.
func (r *Roster) rank(tid pidns.HostPID) int {
	seen := r.threads[tid]
	if seen == nil {
		return leaderRank
	}
	return rankOf(tid == seen.status.Tgid, !seen.childless, r.fragile(tid))
}

// fragile reports whether the thread has siblings, and may be in such a call.
func (r *Roster) fragile(tid pidns.HostPID) bool {
	seen := r.threads[tid]
	switch {
	case seen == nil || seen.status.Threads == 1:
		return false
	case seen.sleep != nil:
		return seen.sleep.fragile
	}
	return seen.childless && tid != seen.status.Tgid // It may be on its way into one.
}

// addressed reports whether a signal for its process may be addressed to the thread.
func (r *Roster) addressed(tid pidns.HostPID) bool {
	const alone = 2 // With init, which sends none.
	seen := r.threads[tid]
	return seen != nil && (!seen.childless || seen.reaper || tid == seen.status.Tgid && r.processes > alone)
}

// endangers reports whether the thread may be stopped only after a fragile sibling.
func (r *Roster) endangers(tid pidns.HostPID) bool {
	if !r.addressed(tid) {
		return false
	}
	for other, sibling := range r.threads {
		if other != tid && sibling.status.Tgid == r.threads[tid].status.Tgid && r.fragile(other) {
			return true
		}
	}
	return false
}

// checkOrder returns [obstacle.Exposed] if one of those sleepers could get a signal that would wake a fragile sibling which has been left alone.
func (g *Group) checkOrder(threads ...*Thread) error {
	for _, t := range threads {
		if g.options.Roster.addressed(t.Tid) && !g.allSheltered() &&
			slices.ContainsFunc(t.Process.Threads, func(sibling *Thread) bool { return sibling != t && sibling.Sleep != nil && sibling.Sleep.fragile }) {
			return obstacle.Exposed
		}
	}
	return nil
}

// fragile is [Roster.fragile] for a stopped thread.
func (t *Thread) fragile() bool {
	nr := restart.CallNumber(&t.Regs)
	switch {
	case len(t.Process.Threads) == 1:
		return false
	case t.Waiting():
		return restart.FailsOnStop(nr) && t.Regs.Rax == amd64.RestartNoHand
	}
	return len(t.Children) == 0 && t.Tid != t.Process.Tgid
}

// byWave groups items by their wave, the lowest first.
func byWave[T any](items []T, wave func(T) int) (waves [][]T) {
	groups := map[int][]T{}
	for _, item := range items {
		groups[wave(item)] = append(groups[wave(item)], item)
	}
	for _, n := range slices.Sorted(maps.Keys(groups)) {
		waves = append(waves, groups[n])
	}
	return waves
}

// A releaseOrder keeps that order for a stop that is given up, whose threads go one by one. Tracers may share it.
type releaseOrder struct {
	roster *Roster
	mu     sync.Mutex
	// addressed has, by process, the threads that are still traced, and lead it or are not fragile.
	addressed map[pidns.HostPID]map[pidns.HostPID]bool
}

func (s *stopper) orderRelease() *releaseOrder {
	o := &releaseOrder{roster: s.roster, addressed: map[pidns.HostPID]map[pidns.HostPID]bool{}}
	for tid, t := range s.threads {
		if seen := s.roster.threads[tid]; seen != nil && (t.state == running || t.state == stopped) && (!s.roster.fragile(tid) || tid == seen.status.Tgid) {
			if o.addressed[seen.status.Tgid] == nil {
				o.addressed[seen.status.Tgid] = map[pidns.HostPID]bool{}
			}
			o.addressed[seen.status.Tgid][tid] = true
		}
	}
	return o
}

// holds reports whether the thread should wait for a sibling. Once it is overdue,
// that must be one which signals are addressed to, and which lacks only a processor.
func (o *releaseOrder) holds(t *Thread, overdue bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.roster.fragile(t.Tid) {
		return false
	}
	for tid := range o.addressed[o.roster.threads[t.Tid].status.Tgid] {
		if tid != t.Tid && (!overdue || o.roster.addressed(tid) && wantsProcessor(tid)) {
			return true
		}
	}
	return false
}

// wantsProcessor reports whether an interrupted thread, or its tracer, has only to be scheduled.
func wantsProcessor(tid pidns.HostPID) bool {
	status, _ := hostproc.ReadStatus(tid) // One that has gone has no state.
	return status.State == 'R' || status.State == 't'
}

// left says that nothing is to wait for those threads any more.
func (o *releaseOrder) left(threads ...*Thread) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, t := range threads {
		if seen := o.roster.threads[t.Tid]; seen != nil {
			delete(o.addressed[seen.status.Tgid], t.Tid)
		}
	}
}

// attaching reports whether regs are those of a call that makes a thread a tracee.
func attaching(regs *unix.PtraceRegs) bool {
	nr := restart.CallNumber(regs)
	return nr == unix.SYS_PTRACE && (regs.Rdi == unix.PTRACE_TRACEME || regs.Rdi == unix.PTRACE_ATTACH || regs.Rdi == unix.PTRACE_SEIZE)
}

// undoRefusal makes an attach that has just been refused restart. A refusal that had
// another cause simply comes again. It reports whether it changed regs.
func undoRefusal(regs *unix.PtraceRegs) bool {
	if !attaching(regs) || int64(regs.Rax) != -int64(unix.EPERM) {
		return false
	}
	regs.Rax = amd64.RestartAlways
	return true
}

// detachAll lets go of the programs' threads, wave by wave.
func (g *Group) detachAll() (err error) {
	var all []*Thread
	for _, p := range g.Procs {
		all = append(all, p.Threads...)
	}
	for _, wave := range byWave(all, func(t *Thread) int {
		if attaching(&t.Regs) {
			return math.MaxInt
		}
		return waveAt(t.depth, rankOf(t.Tid == t.Process.Tgid, len(t.Children) > 0, t.fragile()))
	}) {
		shares := map[*tracer][]*Thread{}
		for _, t := range wave {
			shares[t.tracer] = append(shares[t.tracer], t)
		}
		err = cmp.Or(err, onEach(slices.Collect(maps.Keys(shares)), func(tr *tracer) error {
			return tr.detach(slices.DeleteFunc(shares[tr], func(t *Thread) bool { return t.state != stopped || t.lost })...)
		}, nil))
	}
	return err
}
