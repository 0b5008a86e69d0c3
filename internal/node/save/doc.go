// Package save orders the cuts and commits of one instance of an actor.
//
// A [Machine] does no I/O and reads no clock, so test/sim drives it as it ships. Its driver tells it what has happened,
// asks it for the next [Step], carries that out, and reports the [Result]. Package sched decides when a cut is due, and
// package life when the actor leaves.
//
// Two lanes advance side by side, each with its own states:
//
//	cut        Idle → Examining → Capturing → Spooling ───────────────────────→ Settling → Idle
//	                    Waiting ↗           ↘ Uploading → (Held) → Committing ↗
//	promotion  None → Storing → Stored → Offering → Swapping → Answered → Booking → Respooling → None
//
// The cut lane takes one [Job] at a time. A cut is either committed at once, or spooled for the follower.
// The promotion lane makes a generation of the newest spooled cut, while further cuts are spooled.
//
// The machine keeps these invariants:
//
//   - One upload or commit is under way at most, in either lane.
//   - Only the commit of a cut that was captured after a request answers that request.
//   - A cut whose restore could not be tried is never promoted.
//   - From the start of a departure until its end, only the departure's jobs are taken.
package save
