package placement

import (
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

// Polls returns the leases about which every controller is to be asked. Hears is that of the leader's own voter.
func (s *Scheduler) Polls(now time.Duration, hears func(lease.Owner) (short, timely bool)) []lease.Poll {
	return s.grantor.Polls(now, hears)
}

// Testify takes a controller's answer to a poll that was sent at asked.
func (s *Scheduler) Testify(now, asked time.Duration, t lease.Testimony) {
	s.now = now
	s.grantor.Testify(now, asked, t)
}

// Contest is [lease.Grantor.Contest].
func (s *Scheduler) Contest(now time.Duration, o lease.Owner) lease.Standing {
	s.now = now
	return s.grantor.Contest(now, o)
}
