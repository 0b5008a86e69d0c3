package tracee

import (
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// An Alarm is the deadline of a restarted call whose own timeout ends later. Stopping the
// thread at that time, alone or with its tree, ends the call as if it had timed out.
type Alarm struct {
	Tid pidns.HostPID
	At  time.Time

	// These tell whether the thread is still in that call: its tag, or on a host that does not show that, the others.
	mark     restart.AlarmTag
	nsTid    pidns.ActorPID
	switches int
	restored bool
}

// Due reports whether the thread may still be asleep in the same call, or else has yet to get there.
func (a Alarm) Due() (due, early bool) {
	if tasks() != nil {
		mark, asleep := alarmTag(a.Tid)
		return mark == a.mark && asleep, mark == a.mark && !asleep
	}
	s, err := hostproc.ReadStatus(a.Tid)
	if err != nil || s.NSTid != a.nsTid {
		return false, false
	}
	// A restored thread may also have waited for its code to be read.
	slept := s.VoluntarySwitches - a.switches
	return s.State == 'S' && (slept == 1 || a.restored), slept == 0 || a.restored && s.State != 'S'
}

// noteAlarm records the alarm, if any, that the thread needs once it is detached.
func (t *Thread) noteAlarm() {
	mark := restart.AlarmOfStopped(&t.Regs)
	if mark == 0 {
		return
	}
	s, _, err := t.readStatus()
	if err != nil {
		return
	}
	if t.state == asleep { // It is as if it had been stopped just before.
		s.VoluntarySwitches = t.Status.VoluntarySwitches - 1
	}
	g := t.Process.group
	g.mu.Lock()
	defer g.mu.Unlock()
	g.alarms = append(g.alarms, Alarm{t.Tid, time.Now().Add(mark.Left(g.now())), mark, s.NSTid, s.VoluntarySwitches, t.Process.made})
}

// FindAlarms returns the alarms that the tags of a tree's threads call for, and stops none. offset is the tree's
// monotonic clock less the caller's. It finds nothing unless [CanLeaveSleepers].
func FindAlarms(tids []pidns.HostPID, offset time.Duration) (alarms []Alarm) {
	for _, tid := range tids {
		if mark, _ := alarmTag(tid); mark != 0 {
			alarms = append(alarms, Alarm{Tid: tid, At: time.Now().Add(mark.Left(hostproc.Monotonic() + offset)), mark: mark})
		}
	}
	return alarms
}

// alarmTag returns that of the call that the thread is in or on its way back to, or 0 if that needs no alarm.
func alarmTag(tid pidns.HostPID) (_ restart.AlarmTag, asleep bool) {
	var r kernel.Reader
	thread := r.Task(tid, 0)
	regs := r.Registers(thread)
	for _, field := range []string{"orig_ax", "ax"} { // An interrupt may come just before it makes the call again.
		if mark := restart.AlarmIn(regs.Number(field)); r.Err == nil && mark != 0 {
			return mark, field == "orig_ax" && thread.Number("__state")&stateBits == interruptible
		}
	}
	return 0, false
}
