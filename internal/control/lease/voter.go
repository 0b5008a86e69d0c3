package lease

import (
	"maps"
	"time"
)

// remember is how long a voter keeps a lease of which it hears nothing. A seal must outlast the leader's last grant.
const remember = 12 * TTL

// A Voter is one controller's part in all short leases. It keeps nothing on disk.
type Voter struct {
	vote             Vote
	started, sweepAt time.Duration
	ballots          map[Owner]*ballot
}

type ballot struct {
	last                  Beat
	until, heard, touched time.Duration
	sealed                bool
}

// NewVoter starts a run of the controller with that name. No other run may have the same boot.
func NewVoter(now time.Duration, name, boot string) *Voter {
	return &Voter{vote: Vote{Voter: name, Boot: boot}, started: now, ballots: map[Owner]*ballot{}}
}

func (v *Voter) ballot(now time.Duration, o Owner) *ballot {
	if now >= v.sweepAt {
		maps.DeleteFunc(v.ballots, func(_ Owner, b *ballot) bool { return now-b.touched > remember })
		v.sweepAt = now + remember
	}
	b := v.ballots[o]
	if b == nil {
		b = &ballot{}
		v.ballots[o] = b
	}
	b.touched = now
	return b
}

// Vote answers a beat of the named node.
func (v *Voter) Vote(now time.Duration, node string, beat Beat) Vote {
	b, vote := v.ballot(now, Owner{node, beat.Lease}), v.vote
	vote.Sealed = b.sealed
	if !b.sealed && beat.Voters != nil {
		beat.Seq = max(beat.Seq, b.last.Seq)
		b.last, b.heard, b.until = beat, now, max(b.until, now+stretch(max(beat.Term, beat.Left)))
	}
	return vote
}

// Testify answers the leader, after sealing the lease if the poll says to.
func (v *Voter) Testify(now time.Duration, p Poll) Testimony {
	b := v.ballot(now, p.Owner)
	b.sealed = b.sealed || p.Seal
	return Testimony{
		Owner: p.Owner, Voter: v.vote.Voter, Term: b.last.Term, Voters: b.last.Voters, Seq: b.last.Seq,
		Left: max(b.until-now, 0), Quiet: now - b.heard, Uptime: now - v.started, Sealed: b.sealed,
	}
}

// Hears reports whether a lease is known to be short, and whether its beats arrive in time.
func (v *Voter) Hears(now time.Duration, o Owner) (short, timely bool) {
	b := v.ballots[o]
	if b == nil || b.last.Voters == nil {
		return false, false
	}
	return true, !overdue(b.until-now, b.last.Term)
}

func overdue(left, term time.Duration) bool { return left <= term-doubtAfter(term) }
