package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

const (
	// FirstLimit is when a stop lets go, whatever the late threads lack: under overload a cut is delayed, and the actor is not.
	FirstLimit = 50 * time.Millisecond
	// So that a cut is not delayed for ever, the limit doubles with each slow stop after the first shortStops, up to lastLimit.
	lastLimit, shortStops = 1600 * time.Millisecond, 3
	// Threads that are late even for that are stopped first, while the rest of the actor runs. They get firstLateLimit,
	// and twice as long after each failure. The last limit is longer than the kernel takes to call a task hung.
	firstLateLimit, lastLateLimit = 10 * time.Second, 160 * time.Second
	// A stop gives threads nudging to leave the vDSO. In the next attempt, the thread that was inside first
	// gets leading to leave it, while the others run.
	nudging, leading = 10 * time.Millisecond, 400 * time.Millisecond
)

// A Stop is the plan for one stop of the whole actor.
type Stop struct {
	// Limit is how long the threads that have stopped wait for the others.
	Limit    time.Duration
	Sleepers Sleepers
	// Late threads get LateLimit to stop before any other is stopped.
	Late      []pidns.HostPID
	LateLimit time.Duration
	// Servers run on for Grace after the other processes have stopped.
	Servers []pidns.HostPID
	Grace   time.Duration

	// Nudging is for how long threads that are caught inside the vDSO run on to leave it, and Braking adds a breakpoint at its exit.
	Nudging time.Duration
	Braking bool
	// Lead, unless it is 0, gets Leading to leave the vDSO before any other thread is stopped.
	Lead    pidns.HostPID
	Leading time.Duration
	// AvoidsVDSO has the attempt fail with [obstacle.InVDSO] if a thread is still inside.
	AvoidsVDSO bool
}

// Still returns the plan with only those sleepers left alone that are not going to wake during the stop.
func (s Stop) Still() Stop {
	s.Sleepers = min(s.Sleepers, LeaveSheltered)
	return s
}

// PlanBriefStop is for a stop that prepares the current attempt.
func (c *Checkpoint) PlanBriefStop() Stop {
	p := c.policy
	s := Stop{Limit: StopLimit(p.slowStops), Sleepers: p.sleepers.plan(), Servers: c.burst.servers, Grace: c.burst.grace}
	if c.request.Hold {
		s.Limit = lastLimit
	} else if c.attempt.probe {
		s.Limit = FirstLimit
	}
	if s.Limit == lastLimit {
		s.Late, s.LateLimit = p.late.threads, cmp.Or(p.late.limit, firstLateLimit)
	}
	return s
}

// PlanStop is for the stop in which the current attempt captures the actor.
func (c *Checkpoint) PlanStop() Stop {
	s := c.PlanBriefStop()
	s.Nudging, s.AvoidsVDSO = nudging, c.attempt.avoidsVDSO
	if c.request.Hold {
		s.Sleepers = StopAll
	} else if c.policy.sleepers.shielded > 0 {
		s.Sleepers = min(s.Sleepers, LeaveUntimed)
	}
	switch {
	case !s.AvoidsVDSO:
	case c.request.Hold:
		s.Braking, s.Nudging = true, lastLimit/2
	case c.burst.inVDSO != 0:
		s.Braking, s.Lead, s.Leading = true, c.burst.inVDSO, leading
	}
	return s
}

// NoteStop takes the error, if any, with which a stop of either sort has ended.
func (c *Checkpoint) NoteStop(s Stop, err error) {
	if !obstacle.In(err, obstacle.SlowStop) {
		return
	}
	p, late := c.policy, obstacle.Threads(err, obstacle.SlowStop)
	p.slowStops++
	if slices.ContainsFunc(late, func(tid pidns.HostPID) bool { return slices.Contains(s.Late, tid) }) {
		p.late.limit = min(2*s.LateLimit, lastLateLimit)
	}
	p.late.threads = union(s.Late, late)
}

func union(a, b []pidns.HostPID) []pidns.HostPID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// MayRush reports whether a stop is short enough to go ahead of all other work on the host.
// It is not once late threads have been waited for in vain.
func (c *Checkpoint) MayRush() bool { return c.policy.late.limit == 0 }

// lateThreads are those that stops have waited for in vain since the last cut.
type lateThreads struct {
	threads []pidns.HostPID
	limit   time.Duration // 0 until they have been late for firstLateLimit too.
}

// StopLimit returns the limit for a stop that follows so many slow ones.
func StopLimit(slow int) time.Duration {
	return min(FirstLimit<<min(max(slow+1-shortStops, 0), 16), lastLimit)
}

// weigh counts a failed attempt that took long as several short ones. Otherwise a checkpoint
// would run out of time before its limit had begun to grow.
func weigh(slow int, took time.Duration) int {
	const usualAttempt = 500 * time.Millisecond
	return max(slow, min(slow+int(took/usualAttempt), shortStops))
}
