package engine

import (
	"log/slog"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// The kernel holds RLIMIT_CPU against a clock that a restore starts at zero. A lower limit would
// show, and pass to children. So the worker sends the signals that the kernel would have, with the time used before.

// noProcessorLimit stands for any that no process will reach.
const noProcessorLimit = 1 << 32 * time.Second

// A processorLimit is the one that a process had at its last restore, and the time that counted against it then.
type processorLimit struct {
	Pid              pidns.ActorPID
	Start            uint64
	Past, Soft, Hard time.Duration
}

// stands reports whether a process that has used own since, and now has these limits, has set no other. It may have
// worked that out from a clock that lacks the past. The kernel moves the soft limit on with each warning that it gives.
func (l *processorLimit) stands(soft, hard, own time.Duration) bool {
	return hard == l.Hard && (soft == l.Soft || soft > l.Soft && soft <= own+2*time.Second)
}

// A processorWatch holds a process to its limit. It knows it by the host's id and start time.
type processorWatch struct {
	processorLimit
	HostPid   pidns.HostPID
	HostStart int
	warnAt    time.Duration
}

// watchProcessorLimits does so for the restored processes that have such a limit.
func (t *Tree) watchProcessorLimits(s *state, procs map[pidns.ActorPID]*tracee.Process) {
	earlier := map[pidns.ActorPID]processorLimit{}
	for _, l := range s.Limited {
		earlier[l.Pid] = l
	}
	var watches []processorWatch
	for _, p := range s.Tasks.Processes {
		if p.Past == nil || len(p.Threads) == 0 || len(p.Limits) == 0 || p.Limits[unix.RLIMIT_CPU].Cur == unix.RLIM_INFINITY {
			continue
		}
		l, pid := processorLimit{Pid: p.Pid, Start: p.Start, Past: p.Past.Process.Total}, procs[p.Pid].Tgid
		l.Soft, l.Hard = readProcessorLimit(pid)
		if old := earlier[p.Pid]; old.Start == p.Start && old.stands(l.Soft, l.Hard, l.Past) {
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
		t.limited, w.warnAt = append(t.limited, w.processorLimit), w.Soft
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

// enforce warns the process each second from its soft limit on, and kills it at the hard one. It returns the processor time until the next of those.
// The watch ends if the process sets other limits.
func (w *processorWatch) enforce() (left time.Duration, watched bool) {
	const schedulerTime = 2
	var clock unix.Timespec
	soft, hard := readProcessorLimit(w.HostPid)
	if unix.ClockGettime(^int32(w.HostPid)<<3|schedulerTime, &clock) != nil {
		return 0, false
	}
	own := time.Duration(clock.Nano())
	if !w.lives() || !w.stands(soft, hard, own) {
		return 0, false
	}
	if soft > w.Soft { // The kernel gives the warnings now.
		w.Soft, w.warnAt = soft, noProcessorLimit
	}
	used := w.Past + own
	if used >= hard {
		_ = w.HostPid.Signal(unix.SIGKILL, w.lives) // It may have ended.
		return 0, false
	}
	if used >= w.warnAt {
		_ = w.HostPid.Signal(unix.SIGXCPU, w.lives)
		w.warnAt = used.Truncate(time.Second) + time.Second
	}
	return min(w.warnAt, hard) - used, true
}

func (w *processorWatch) lives() bool {
	stat, err := hostproc.ReadStat(w.HostPid)
	return err == nil && stat.Start == w.HostStart
}

// readProcessorLimit reads /proc, because prlimit needs a capability that a worker may lack.
func readProcessorLimit(pid pidns.HostPID) (soft, hard time.Duration) {
	limits, _ := hostproc.ReadLimits(pid)
	if len(limits) == 0 { // It has ended.
		return noProcessorLimit, noProcessorLimit
	}
	span := func(seconds uint64) time.Duration {
		return time.Duration(min(seconds, uint64(noProcessorLimit/time.Second))) * time.Second
	}
	return span(limits[unix.RLIMIT_CPU].Cur), span(limits[unix.RLIMIT_CPU].Max)
}
