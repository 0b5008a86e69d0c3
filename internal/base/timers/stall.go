package timers

import "time"

// A Stall adds up the time that calls take, and starts a function once, when that has come to a limit.
type Stall struct {
	left  time.Duration
	timer *time.Timer // nil once it has fired
}

// NewStall returns a stall that runs f in a goroutine of its own.
func NewStall(limit time.Duration, f func()) *Stall {
	s := &Stall{limit, time.AfterFunc(Never, f)}
	s.timer.Stop()
	return s
}

// Do calls step, and counts its time as it passes. Calls must take turns.
func (s *Stall) Do(step func() error) error {
	if s.timer == nil {
		return step()
	}
	began := time.Now()
	s.timer.Reset(s.left)
	defer func() {
		if s.left -= time.Since(began); !s.timer.Stop() {
			s.timer = nil
		}
	}()
	return step()
}
