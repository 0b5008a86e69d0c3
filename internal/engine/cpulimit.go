package engine

import (
	"bytes"
	"fmt"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// The kernel holds RLIMIT_CPU against a clock that a restore starts at zero. A lower limit would
// show, and pass to children. So the worker sends the signals that the kernel would have, with the time used before.

// noProcessorLimit stands for any that no process will reach.
const noProcessorLimit = 1 << 32 * time.Second

// A processorLimit is that of one process, by the host's id and start time.
type processorLimit struct {
	pid, start       int
	past, soft, hard time.Duration
	warnAt           time.Duration
}

// watchProcessorLimits does so for the restored processes that have such a limit.
func (t *Tree) watchProcessorLimits(s *state, procs map[int]*tracee.Process) {
	past := map[int]time.Duration{}
	for _, h := range t.starts.Histories() {
		past[h.Pid] = time.Duration(h.Used[0]+h.Used[1]) * sandbox.Tick
	}
	for _, p := range s.Tasks.Processes {
		if past[p.Pid] == 0 || len(p.Threads) == 0 || len(p.Limits) == 0 || p.Limits[unix.RLIMIT_CPU].Cur == unix.RLIM_INFINITY {
			continue
		}
		w := processorLimit{pid: procs[p.Pid].Tgid, past: past[p.Pid]}
		if stat, err := tracee.ReadStat(w.pid); err == nil {
			w.soft, w.hard = readProcessorLimit(w.pid)
			w.start, w.warnAt = stat.Start, w.soft
			go t.watchProcessorLimit(w)
		}
	}
}

func (t *Tree) watchProcessorLimit(w processorLimit) {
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
// The watch ends if the process sets other limits, which it may have worked out from a clock that lacks the past.
func (w *processorLimit) enforce() (left time.Duration, watched bool) {
	const schedulerTime = 2
	var clock unix.Timespec
	soft, hard := readProcessorLimit(w.pid)
	if unix.ClockGettime(^int32(w.pid)<<3|schedulerTime, &clock) != nil {
		return 0, false
	}
	own := time.Duration(clock.Nano())
	if soft > w.soft && soft <= own+2*time.Second { // The kernel gives the warnings now, and moves the soft limit on with each.
		w.soft, w.warnAt = soft, noProcessorLimit
	} else if soft != w.soft {
		return 0, false
	}
	if stat, err := tracee.ReadStat(w.pid); err != nil || stat.Start != w.start || hard != w.hard {
		return 0, false
	}
	used := w.past + own
	if used >= hard {
		_ = unix.Kill(w.pid, unix.SIGKILL) // It may have ended.
		return 0, false
	}
	if used >= w.warnAt {
		_ = unix.Kill(w.pid, unix.SIGXCPU)
		w.warnAt = used.Truncate(time.Second) + time.Second
	}
	return min(w.warnAt, hard) - used, true
}

// readProcessorLimit reads /proc, because prlimit needs a capability that a worker may lack.
func readProcessorLimit(pid int) (soft, hard time.Duration) {
	text, _ := tracee.ReadFile(fmt.Sprintf("/proc/%d/limits", pid)) // One that has ended has no limits.
	_, line, _ := bytes.Cut(text, []byte("Max cpu time"))
	var words [2]string
	_, _ = fmt.Fscan(bytes.NewReader(line), &words[0], &words[1])
	parse := func(word string) time.Duration {
		if seconds, err := strconv.ParseUint(word, 10, 32); err == nil {
			return time.Duration(seconds) * time.Second
		}
		return noProcessorLimit
	}
	return parse(words[0]), parse(words[1])
}
