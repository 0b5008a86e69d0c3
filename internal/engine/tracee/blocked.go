package tracee

import (
	"bytes"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

// blockedAfter is for how long beyond callLimit a call that builds a process may sleep without waking.
// No program runs that could end its wait.
const blockedAfter = 5 * time.Second

// An unbrokenSleep watches one call. The zero value has not looked yet.
type unbrokenSleep struct {
	looked time.Time
	// switches is the thread's count at that look, or 0 if it was not asleep.
	switches int
}

// lasts reports whether the thread has slept for blockedAfter. A wait for a page ends when the store answers, and does not count.
func (s *unbrokenSleep) lasts(tid pidns.HostPID) bool {
	if time.Since(s.looked) < blockedAfter {
		return false
	}
	before := s.switches
	*s = unbrokenSleep{looked: time.Now()}
	status, _ := hostproc.ReadStatus(tid) // A thread that is gone is not asleep.
	place, _ := hostproc.ReadFile(fmt.Sprintf("/proc/%d/wchan", tid))
	if status.State == 'S' && !bytes.Contains(place, []byte("userfault")) {
		s.switches = status.VoluntarySwitches
	}
	return before != 0 && s.switches == before
}
