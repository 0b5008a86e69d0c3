// Package leader runs one controller's term as the leader. It alone holds the [placement.Scheduler], and does its I/O.
//
// A [Term] feeds the scheduler under one lock. It stores what that decides in the index, a batch at a time, and only then
// carries out the commands and grants the leases that depend on it. A write that fails ends the term, so what a leader
// remembers never differs from what it has stored.
//
// Workers and gateways reach it through [Leases], [Routes] and [Members]. Users' calls see a [State], make their wishes
// in a [Tx], and wait with [Term.Watch] and [Term.Request].
//
// Lock order:
//
//	an actor's turn in Heads
//		Term.mu
//			Clocks.mu, the Voter's lock
package leader
