package task

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A Timer is a POSIX timer.
type Timer struct {
	ID, Clock int32
	// Notify, Signal, Value and Thread are the fields of its sigevent.
	Notify, Signal int32
	Value          uint64
	Thread         int32 `cbor:",omitempty"`
	// Setting is the kernel's itimerspec: the interval, then the time left.
	Setting []byte
	// Due is when it expires, if it was set for a time on the wall clock.
	Due time.Duration `cbor:",omitempty"`
	// Ended says that it counted the processor time of a task that is gone. The other fields then describe one that is silent.
	Ended bool `cbor:",omitempty"`
	// Fired says that the first pending signal which names it is its own.
	Fired bool `cbor:",omitempty"`
}

const (
	notifyNone     = 1
	notifyThreadID = 4
)

// separators splits fields such as "signal/tid.12" into words.
var separators = strings.NewReplacer("/", " ", ".", " ")

// listTimers reads all of a process's timers but their settings, in order of id.
func listTimers(p *tracee.Process) (timers []Timer, err error) {
	text, err := hostproc.ReadFile(p.Path("timers"))
	owners := sync.OnceValue(func() map[int32]pidns.HostPID { return clockOwners(p) })
	for r := strings.NewReader(separators.Replace(string(text))); err == nil && r.Len() > 0; {
		var t Timer
		var how, whom string
		var target pidns.HostPID
		if _, err := fmt.Fscanf(r, "ID: %d\nsignal: %d %x\nnotify: %s %s %d\nClockID: %d\n", &t.ID, &t.Signal, &t.Value, &how, &whom, &target, &t.Clock); err != nil {
			return nil, fmt.Errorf("parse the timers of pid %d: %w", p.NSPid, err)
		}
		if i := slices.IndexFunc(p.Threads, func(t *tracee.Thread) bool { return t.Tid == target }); whom == "tid" && i >= 0 {
			t.Notify, t.Thread = notifyThreadID, p.Threads[i].OwnTid()
		} else if how == "none" || whom == "tid" {
			t.Notify = notifyNone // Nobody hears of a timer whose thread has exited.
		}
		if err := t.nameClock(p, owners, whom == "tid"); err != nil {
			return nil, err
		}
		timers = append(timers, t)
	}
	slices.SortFunc(timers, func(a, b Timer) int { return int(a.ID - b.ID) })
	return timers, err
}

func (p *Process) queryTimers(s *script.Script) {
	p.Intervals = map[int][]byte{}
	for which := range 3 {
		setting := make([]byte, 32)
		s.Get("interval timers", func(uint64) {
			if !isZero(setting) {
				p.Intervals[which] = setting
			}
		}, unix.SYS_GETITIMER, which, setting)
	}
	for i := range p.Timers {
		p.Timers[i].Setting = make([]byte, 32)
		s.Add("timers", unix.SYS_TIMER_GETTIME, p.Timers[i].ID, p.Timers[i].Setting)
	}
}

// createTimers makes the timers, unarmed, and uses up the ids that deleted ones had.
// Before Linux 6.15 the kernel hands out ids only in
// order, so it makes and deletes those in between.
// The clock ended is that of a process which is about to end.
func (p *Process) createTimers(t *tracee.Thread, ended int32) error {
	if len(p.Timers) == 0 && p.NextTimerID <= 0 {
		return nil
	}
	const chooseIDs = 77 // PR_TIMER_CREATE_RESTORE_IDS
	_, refusal := t.Call(unix.SYS_PRCTL, chooseIDs, 1, 0, 0, 0)
	var s script.Script
	var next int32
	create := func(clock int32, event []byte) {
		id, want := le.AppendUint32(nil, uint32(next)), next
		s.Try("timers", func(r inject.Result) error {
			if got := int32(le.Uint32(id)); r.Err == nil && got != want {
				return fmt.Errorf("got id %d for %d", got, want)
			}
			return r.Err
		}, unix.SYS_TIMER_CREATE, clock, event, id)
		next++
	}
	// skipTo uses up the ids below id. Where they can be chosen, the last is enough.
	skipTo := func(id int32) error {
		if refusal == nil {
			next = max(next, id-1)
		}
		for next < id {
			create(unix.CLOCK_MONOTONIC, nil)
			s.Add("timers", unix.SYS_TIMER_DELETE, next-1)
			if s.Len() > 4096 {
				if err := run(&s, t); err != nil {
					return err
				}
			}
		}
		return nil
	}
	for _, timer := range p.Timers {
		if err := skipTo(timer.ID); err != nil {
			return err
		}
		event := make([]byte, 64)
		le.PutUint64(event, timer.Value)
		le.PutUint32(event[8:], uint32(timer.Signal))
		le.PutUint32(event[12:], uint32(timer.Notify))
		le.PutUint32(event[16:], uint32(timer.Thread))
		if timer.Ended {
			timer.Clock = ended
		}
		create(timer.Clock, event)
	}
	// To count much further would hold up the restore for minutes. The ids then wrap early, far from those that were last in use.
	const mostSkipped = 1 << 20
	if refusal == nil || p.NextTimerID-next <= mostSkipped {
		if err := skipTo(p.NextTimerID); err != nil {
			return err
		}
	}
	if refusal == nil {
		s.Add("timers", unix.SYS_PRCTL, chooseIDs, 0, 0, 0, 0)
	}
	return run(&s, t)
}

func onWall(clock int32) bool { return clock == unix.CLOCK_REALTIME || clock == unix.CLOCK_TAI }

// noteWallTimers finds the timers that were set for a time on the wall clock. No call tells
// those from the ones that were set for a span on it. Without the kernel's types, all count as spans.
func (p *Process) noteWallTimers(tid pidns.HostPID) {
	if !slices.ContainsFunc(p.Timers, func(t Timer) bool { return onWall(t.Clock) }) {
		return
	}
	var r kernel.Reader
	for _, k := range r.Task(tid, 0).Follow("signal", "signal_struct").List("posix_timers", "k_itimer", "list") {
		t := p.timer(int32(k.Number("it_id")))
		if t == nil || !onWall(t.Clock) || isZero(t.Setting[16:]) {
			continue
		}
		if base := k.Follow("it.real.timer.base", "hrtimer_clock_base"); onWall(int32(base.Number("clockid"))) && r.Err == nil {
			t.Due = time.Duration(k.Number("it.real.timer._softexpires"))
		}
	}
}

// noteDistantAlarm saves the one timer for which a process need not be asked.
func (p *Process) noteDistantAlarm(live *tracee.Process) {
	if left, every, ok := live.DistantAlarm(); ok {
		interval := amd64.Words(uint64(every/time.Second), uint64(every%time.Second/time.Microsecond))
		p.Intervals = map[int][]byte{unix.ITIMER_REAL: withValue(interval, left, time.Microsecond)}
	}
}

// span reads a timespec, or with a unit of a microsecond a timeval.
func span(b []byte, unit time.Duration) time.Duration {
	const century = 100 * 365 * 24 * 3600
	return time.Duration(min(le.Uint64(b), century))*time.Second + time.Duration(le.Uint64(b[8:]))*unit
}

// withValue returns an itimerspec or an itimerval with another first expiry, which is not zero.
func withValue(setting []byte, value, unit time.Duration) []byte {
	value = max(value, unit)
	return slices.Concat(setting[:16], amd64.Words(uint64(value/time.Second), uint64(value%time.Second/unit)))
}

// Clocks are readings of the clocks that run while an actor is away.
type Clocks struct{ Monotonic, Boottime time.Duration }

// armTimers sets each timer to expire when its clock shows what it would have shown. So one
// that is overdue counts its overruns. cut and now are the actor's clocks.
func (p *Process) armTimers(s *script.Script, cut, now Clocks) {
	for which, saved := range p.Intervals {
		setting := saved
		if which == unix.ITIMER_REAL {
			left := span(saved[16:], time.Microsecond)
			if left == 0 { // It has fired, and would start again when its signal is taken.
				left = span(saved, time.Microsecond)
			}
			setting = withValue(saved, left-(now.Monotonic-cut.Monotonic), time.Microsecond)
		}
		s.Add("interval timers", unix.SYS_SETITIMER, which, setting, nil)
	}
	for _, t := range p.Timers {
		if t.Ended || t.Fired {
			continue
		}
		flags, setting := 0, t.Setting
		if !isZero(setting[16:]) {
			next, absolute := t.nextExpiry(cut, now)
			if setting = withValue(setting, next, 1); absolute {
				flags = unix.TIMER_ABSTIME
			}
		}
		s.Add("timers", unix.SYS_TIMER_SETTIME, t.ID, flags, setting, nil)
	}
}

// nextExpiry returns a time on the clock of an armed timer, or else a span from now.
func (t *Timer) nextExpiry(cut, now Clocks) (_ time.Duration, absolute bool) {
	switch left := span(t.Setting[16:], 1); {
	case t.Due != 0:
		return t.Due, true
	case t.Clock == unix.CLOCK_MONOTONIC:
		return cut.Monotonic + left, true
	case t.Clock == unix.CLOCK_BOOTTIME:
		return cut.Boottime + left, true
	case onWall(t.Clock):
		return left - (now.Monotonic - cut.Monotonic), false
	default:
		return left, false
	}
}

// NextTimer returns how long after the cut a timer that counts real time may first fire.
func (s *State) NextTimer() (next time.Duration, armed bool) {
	note := func(left time.Duration) {
		if left != 0 && (!armed || left < next) {
			next, armed = left, true
		}
	}
	for _, p := range s.Processes {
		if setting := p.Intervals[unix.ITIMER_REAL]; setting != nil {
			note(span(setting[16:], time.Microsecond))
		}
		for _, t := range p.Timers {
			if t.Clock >= 0 && t.Clock != unix.CLOCK_PROCESS_CPUTIME_ID && t.Notify != notifyNone {
				note(span(t.Setting[16:], 1))
			}
		}
	}
	return next, armed
}
