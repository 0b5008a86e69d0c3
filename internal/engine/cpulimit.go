package engine

import (
	"log/slog"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/cputime"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// The kernel holds RLIMIT_CPU against a clock that a restore starts at zero. A lower limit would show, and pass to children.
// So the worker kills a process as the kernel would have at its hard limit, with the time used before. No process can raise that limit.
// A soft limit may be set anew for each job, from a clock that lacks the past, and nothing shows that if its value is the same.
// So that one counts from the last restore: it comes late, and never early.

// noProcessorLimit stands for any that no process will reach.
const noProcessorLimit = 1 << 32 * time.Second

// A processorLimit is the hard limit that a process had at its last restore, and the time that counted against it then.
// That time does not count against another, which the process may have worked out from a clock that lacks it.
type processorLimit struct {
	Pid        pidns.ActorPID
	Start      uint64
	Past, Hard time.Duration
}

// A processorWatch holds a process to its limit. It knows it by the host's id and start time.
type processorWatch struct {
	processorLimit
	HostPid   pidns.HostPID
	HostStart int
}

// watchProcessorLimits does so for the restored processes that have such a limit.
func (t *Tree) watchProcessorLimits(s *state, procs map[pidns.ActorPID]*tracee.Process) {
	earlier := map[pidns.ActorPID]processorLimit{}
	for _, l := range s.Limited {
		earlier[l.Pid] = l
	}
	var watches []processorWatch
	for _, p := range s.Tasks.Processes {
		if p.Past == nil || len(p.Threads) == 0 || len(p.Limits) == 0 || p.Limits[unix.RLIMIT_CPU].Max == unix.RLIM_INFINITY {
			continue
		}
		l, pid := processorLimit{Pid: p.Pid, Start: p.Start, Past: p.Past.Process.Total}, procs[p.Pid].Tgid
		l.Hard = readProcessorLimit(pid)
		if old := earlier[p.Pid]; old.Start == p.Start && old.Hard == l.Hard {
			l.Past += old.Past
		}
		if stat, err := hostproc.ReadStat(pid); err == nil {
			watches = append(watches, processorWatch{processorLimit: l, HostPid: pid, HostStart: stat.Start})
		}
	}
	if len(watches) == 0 {
		return
	}
	if err := t.config.Sandbox.LeaveNote(sandbox.ProcessorLimits, watches); err != nil { // A full disk must not keep the actor from running.
		slog.Warn("a restart of the worker would forget the processor time that counts against an actor's limit", "error", err)
	}
	t.beginWatches(watches)
}

// resumeProcessorLimits goes on with the watches that an earlier worker began, if any.
func (t *Tree) resumeProcessorLimits() error {
	watches, err := sandbox.ReadNote[[]processorWatch](t.config.Sandbox, sandbox.ProcessorLimits)
	t.beginWatches(watches)
	return err
}

func (t *Tree) beginWatches(watches []processorWatch) {
	for _, w := range watches {
		t.limited = append(t.limited, w.processorLimit)
		go t.watchProcessorLimit(w)
	}
}

func (t *Tree) watchProcessorLimit(w processorWatch) {
	const soonest, latest = 50 * time.Millisecond, time.Minute
	for {
		select {
		case t.tracing <- struct{}{}: // The tree runs.
		case <-t.ctx.Done():
			return
		}
		left, watched := w.enforce()
		<-t.tracing
		if !watched || timers.Sleep(t.ctx, min(max(left/time.Duration(runtime.NumCPU()), soonest), latest)) != nil {
			return
		}
	}
}

// enforce kills the process at its limit, or returns the processor time until then. The watch ends if the process sets another.
func (w *processorWatch) enforce() (left time.Duration, watched bool) {
	var clock unix.Timespec
	if unix.ClockGettime(cputime.ClockOf(int32(w.HostPid)), &clock) != nil || readProcessorLimit(w.HostPid) != w.Hard || !w.lives() {
		return 0, false
	}
	left = w.Hard - w.Past - time.Duration(clock.Nano())
	if left <= 0 {
		_ = w.HostPid.Signal(unix.SIGKILL, w.lives) // It may have ended.
	}
	return left, left > 0
}

func (w *processorWatch) lives() bool {
	stat, err := hostproc.ReadStat(w.HostPid)
	return err == nil && stat.Start == w.HostStart
}

// readProcessorLimit returns the hard one. It reads /proc, because prlimit needs a capability that a worker may lack.
func readProcessorLimit(pid pidns.HostPID) time.Duration {
	limits, _ := hostproc.ReadLimits(pid)
	if len(limits) == 0 { // It has ended.
		return noProcessorLimit
	}
	return time.Duration(min(limits[unix.RLIMIT_CPU].Max, uint64(noProcessorLimit/time.Second))) * time.Second
}
