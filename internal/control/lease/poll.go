package lease

import (
	"cmp"
	"slices"
	"time"
)

// PollEvery is how often a leader should call [Grantor.Polls].
const PollEvery = 40 * time.Millisecond

// A Poll asks every controller for its [Testimony] on a lease.
type Poll struct {
	Owner Owner
	Seal  bool
}

// An inquest is what a grantor has heard from the voters of a short lease.
type inquest struct {
	term   time.Duration
	voters []string
	// said has each voter's last testimony.
	said map[string]witnessed
	// polled is when the last poll was sent that any has answered.
	polled time.Duration
	// lapsed says that most voters have found the lease about to run out.
	lapsed bool
	// checked is when the store was last asked on their account.
	checked time.Duration
}

type witnessed struct {
	Testimony
	// asked is when the poll was sent, and at when the answer came.
	asked, at time.Duration
}

// Polls returns the leases to ask all controllers about, given what the leader's own voter hears.
func (g *Grantor) Polls(now time.Duration, hears func(Owner) (short, timely bool)) (polls []Poll) {
	g.polls = true
	for _, l := range g.unended {
		short, timely := hears(l.owner)
		switch {
		case l.state == Closing:
			if l.sealed {
				polls = append(polls, Poll{l.owner, l.lapsed})
			}
		case short && !timely || l.silent || !short && !l.renewed || now-l.heard > fallback:
			polls = append(polls, Poll{Owner: l.owner})
		}
	}
	slices.SortFunc(polls, func(a, b Poll) int {
		return cmp.Or(cmp.Compare(a.Owner.Node, b.Owner.Node), cmp.Compare(a.Owner.Lease, b.Owner.Lease))
	})
	return polls
}

// Testify takes one controller's answer to a poll that was sent at asked.
func (g *Grantor) Testify(now, asked time.Duration, t Testimony) {
	l := g.unended[t.Owner]
	if l == nil || asked < l.heardFrom(t.Voter) || l.state == Closing && asked < l.closed {
		return
	}
	if l.said == nil {
		l.said = map[string]witnessed{}
	}
	l.said[t.Voter], l.polled = witnessed{t, asked, now}, max(l.polled, asked)
	for i, name := range t.Voters {
		if l.voters == nil {
			l.term, l.voters = t.Term, make([]string, len(t.Voters))
		}
		if i < len(l.voters) {
			l.voters[i] = cmp.Or(l.voters[i], name)
		}
	}
	if l.voters != nil {
		g.judge(now, l)
	}
}

func (q *inquest) heardFrom(voter string) time.Duration {
	if w, ok := q.said[voter]; ok {
		return w.asked
	}
	return never
}

// until returns the time after which nothing that a voter has granted still runs.
func (q *inquest) until(w witnessed) time.Duration {
	return w.at + stretch(max(w.Left, stretch(q.term)-w.Uptime, 0))
}

// most reports whether the testimonies of most voters pass a test, and together know of the lease's last renewal
// through the store. It also returns when all that those have granted is over.
func (l *grant) most(test func(witnessed) bool) (ok bool, until time.Duration) {
	count, covered := 0, false
	for _, name := range l.voters {
		if w, known := l.said[name]; known && test(w) {
			count++
			covered = covered || w.Voters != nil && w.Seq >= l.stored
			until = max(until, l.until(w))
		}
	}
	return covered && count >= majority(len(l.voters)), until
}

// judge takes a short lease one step towards its end, if the testimonies allow it.
func (g *Grantor) judge(now time.Duration, l *grant) {
	recent := func(w witnessed) bool { return now-w.asked < doubtAfter(l.term) }
	lapsed, _ := l.most(func(w witnessed) bool { return recent(w) && l.until(w)-w.at <= sealBefore(l.term) })
	if l.state == Closing {
		l.lapsed = l.lapsed || lapsed
		if sealed, until := l.most(func(w witnessed) bool { return w.Sealed }); sealed && l.sealed && until < l.ends {
			l.ends = until
			g.timers.Set(l, until)
		}
		return
	}
	l.unvoted, _ = l.most(func(w witnessed) bool { return recent(w) && overdue(w.Left, l.term) })
	g.judgeSilence(now, l)
	if l.unvoted && (lapsed && !l.lapsed || now-l.checked >= beatEvery(l.term)) {
		l.checked = now
		g.check(now, l, lapsed, l.stored)
	}
	l.lapsed = lapsed
}
