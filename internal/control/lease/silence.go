package lease

import (
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A Silence says that a lease's worker has missed its renewals and may be dead, or that it has been heard again.
// It is a hint, on which no safety rests.
type Silence struct {
	Owner  Owner
	Silent bool
	// Voted says that most controllers have missed it, and For since how long: perhaps from before this leader's term.
	Voted bool
	For   time.Duration
}

// Silences returns what has changed since the last call.
func (g *Grantor) Silences() (silences []Silence) {
	silences, g.silences = g.silences, nil
	return silences
}

func (g *Grantor) setSilent(l *grant, silent bool) {
	if l.silent != silent {
		l.silent = silent
		g.silences = append(g.silences, Silence{l.owner, silent, l.unvoted, l.missedFor()})
	}
}

// missedFor goes by the voter that has heard the worker last.
func (l *grant) missedFor() time.Duration {
	quiet := timers.Never
	for _, w := range l.said {
		if w.Voters != nil {
			quiet = min(quiet, w.Quiet)
		}
	}
	if !l.unvoted || quiet == timers.Never {
		return 0
	}
	return max(0, quiet-doubtAfter(l.term))
}

// Beats reports whether a controller hears the worker of a lease that the leader has not granted of late.
func (g *Grantor) Beats(now time.Duration, o Owner) bool {
	l := g.unended[o]
	return l != nil && l.beats(now)
}

// A leader that is busy misses renewals which have been sent. So its own silence ends a lease only once it has had the
// time to look, and no controller hears that worker's beats. See journal/bugs/a-busy-leader-ends-leases.md.
const (
	// A leader that is late by stall seals nothing for catchUp.
	stall, catchUp = time.Second, time.Second
	// longestUnheard is for how long beats alone keep a lease open. Its actors are frozen for all but TTL of that.
	longestUnheard = 30 * time.Second
	// longestStrain is for how long a strained worker may be silent.
	longestStrain = 8 * time.Second
)

// beats reports whether some voter has lately heard the worker, and most have not missed it.
func (l *grant) beats(now time.Duration) bool {
	if l.unvoted || now-l.heard >= longestUnheard {
		return false
	}
	for _, w := range l.said {
		if w.Voters != nil && w.Left > 0 && l.polled-w.asked < silence {
			return true
		}
	}
	return false
}

// missed reports whether the leader's silence is the worker's doing.
func (g *Grantor) missed(now time.Duration, l *grant) bool {
	return now-l.heard >= longestUnheard || !l.beats(now) && (!g.polls || l.polled >= l.heard+silence)
}

// excuses reports whether a worker's silence is put down to its load.
func (g *Grantor) excuses(now time.Duration, l *grant) bool {
	return !l.silent && now-l.heard < longestStrain && g.Strained != nil && g.Strained(l.owner)
}

func (g *Grantor) judgeSilence(now time.Duration, l *grant) {
	g.setSilent(l, (l.unvoted || l.unheard && !l.beats(now)) && !g.excuses(now, l))
}
