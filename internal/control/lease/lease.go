// Package lease decides how long a worker may run its actors.
//
// A worker holds one lease. It opens it by writing its node's [Record] in the
// store, and renews it with the leading controller or, failing that, by writing
// the record again. Each grant lasts TTL from when its request was sent.
//
// The leader ends a silent lease in three steps: it seals the record, it stops
// granting, and it waits out the last grant of either kind. Only then may the
// lease's actors start elsewhere. A closed lease never reopens.
//
// A worker also promises to stop within a short term of the last [Beat] that most controllers
// have answered, unless the store has granted more. No leader takes part in that, so an election
// does not disturb it. The leader may then end the lease sooner: after the first two steps it
// seals most of those voters, and waits out only what they and the store have granted.
//
// A process that cannot open a lease, because the store is away, renews its predecessor's with the
// controllers meanwhile: see [Bequest]. Actors whose heads cannot follow a change of lease are kept by package life, which
// relies on every leader waiting a whole grant for a lease that it finds replaced.
//
// A worker that stops for a planned restart says so in its last renewal through the store, and the leader puts off
// sealing for [RestartGrace]. That extends no grant: its actors freeze at the deadline, and the next process takes them back.
//
// Only a process in the same directory on the same kernel replaces a lease at once. Any other waits for its end: see [Home].
//
// [Holder], [Grantor] and [Voter] are the three sides, as state machines without I/O. Their
// times are readings of a monotonic clock, and are never compared between machines.
package lease

import (
	"math"
	"time"
)

// TTL is how long a grant lasts.
const TTL = 5 * time.Second

// RestartGrace is how long a leader leaves open the lease of a worker that has announced a restart.
const RestartGrace = 30 * time.Second

const (
	// interval is the time between renewals while all is well.
	interval = time.Second
	// retry is the time until an unanswered attempt gets company. It doubles from the third on.
	retry = 400 * time.Millisecond
	// fallback is the age of the last grant at which the store is asked too.
	fallback = 1500 * time.Millisecond
	// silence is the time without news after which the leader reads the store.
	silence = 2 * time.Second
	// wait is TTL on the leader's clock, which may run 1% faster than the worker's.
	wait = TTL + TTL/100
	// sealLead is how early sealing starts, so that it is over when the wait is.
	sealLead = 300 * time.Millisecond
)

// never is earlier than any reading of a clock, and safe to add to.
const never = time.Duration(math.MinInt64 / 2)

// An Owner names one lease of one node. The zero value is nobody.
type Owner struct {
	Node  string
	Lease string
}
