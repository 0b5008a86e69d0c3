package task

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// A POSIX timer's pending signal belongs to the timer: further expiries only count as overruns, and since Linux 6.13
// it is void once the timer is set again or deleted. So a restore has the timer itself send it.

// timerOf returns the id of the timer that a saved siginfo names.
func timerOf(saved []byte) (id int32, ok bool) {
	const codeAt, idAt, fromTimer = 8, 16, -2
	var info ptrace.Siginfo
	copy(info[:], saved)
	return int32(le.Uint32(info[idAt:])), int32(le.Uint32(info[codeAt:])) == fromTimer
}

func namesTimer(saved []byte) bool {
	_, ok := timerOf(saved)
	return ok
}

// noteFired finds the timers whose signals are pending, and drops the void ones. Without the kernel's types all count as plain signals.
func (p *Process) noteFired(live *tracee.Process) {
	var r kernel.Reader
	if slices.ContainsFunc(p.Pending, namesTimer) {
		p.Pending = p.sortOut(&r, p.Pending, r.Task(live.Caller().Tid, 0).Follow("signal", "signal_struct"), "shared_pending.list")
	}
	for i, t := range p.Threads {
		if slices.ContainsFunc(t.Pending, namesTimer) {
			t.Pending = p.sortOut(&r, t.Pending, r.Task(live.Threads[i].Tid, 0), "pending.list")
		}
	}
}

// sortOut is noteFired for one queue, which the kernel has at a field of owner. It returns what is left.
func (p *Process) sortOut(r *kernel.Reader, pending [][]byte, owner kernel.Struct, head string) (left [][]byte) {
	const preallocated = 1
	void := map[int32]bool{} // for each timer that has its signal there
	for _, entry := range owner.List(head, "sigqueue", "list") {
		if id, ok := timerOf(entry.Bytes("info")); ok && entry.Number("flags")&preallocated != 0 {
			void[id] = false
			if kernel.Has("k_itimer", "it_sigqueue_seq") {
				timer := r.Container("k_itimer", "sigq", entry.Address)
				void[id] = r.Field("k_itimer", timer, "it_signal_seq") != r.Field("k_itimer", timer, "it_sigqueue_seq")
			}
		}
	}
	if r.Err != nil {
		return pending
	}
	for _, info := range pending {
		id, named := timerOf(info)
		isVoid, own := void[id]
		if named && own {
			if delete(void, id); isVoid {
				continue
			}
			// One that is set to expire once has been set since it sent the signal.
			if t := p.timer(id); t != nil && !t.Ended && t.Notify != notifyNone {
				t.Fired = isZero(t.Setting[16:]) || !isZero(t.Setting[:16])
			}
		}
		left = append(left, info)
	}
	return left
}

func (p *Process) timer(id int32) *Timer {
	if i, found := slices.BinarySearchFunc(p.Timers, id, func(t Timer, id int32) int { return int(t.ID - id) }); found {
		return &p.Timers[i]
	}
	return nil
}

// fire adds the calls by which it sends its signal at once, as for its last expiry before the cut.
func (t *Timer) fire(s *script.Script, cut, now Clocks) {
	var last time.Duration
	if left, every := span(t.Setting[16:], 1), span(t.Setting, 1); left != 0 {
		next, absolute := t.nextExpiry(cut, now)
		var wall unix.Timespec
		if absolute {
			last = next - max(every, left)
		} else if onWall(t.Clock) && unix.ClockGettime(t.Clock, &wall) == nil {
			last = time.Duration(wall.Nano()) + next - max(every, left)
		}
	}
	s.Add("timers", unix.SYS_TIMER_SETTIME, t.ID, unix.TIMER_ABSTIME, withValue(t.Setting, last, 1), nil)
	// An interrupt sends it, and the next signal of the queue must not come first.
	s.Add("timers", unix.SYS_CLOCK_NANOSLEEP, unix.CLOCK_MONOTONIC, 0, amd64.Words(0, uint64(50*time.Microsecond)), nil)
}
