// Package save orders the cuts and commits of one instance of an actor.
//
// A [Machine] does no I/O and reads no clock, so test/sim drives it as it ships. Its driver tells it what has happened,
// asks it for the next [Step], carries that out, and reports the [Result]. Package sched decides when a cut or a commit is due, and
// package life when the actor leaves.
//
// The instance has one stream of cuts. One lane adds to it, and the other commits its newest cut:
//
//	cut     Idle → Examining → Capturing → (Lent) → Spooling → Settling → Idle
//	                                          ↓
//	commit                          None → Uploading → (Held) → Swapping → Answered → Booking → None
//
// A cut whose commit can follow at once is lent to the commit lane, which packs its pages straight for the store. If that commit lands
// in time, the cut is never spooled. Any other cut is spooled, and so reaches the follower, and the commit lane takes it from there.
//
// The machine keeps these invariants:
//
//   - One upload or commit is under way at most.
//   - A cut's changes are forgotten only once it is spooled or committed.
//   - While cuts can be spooled, the store holds up no further one for longer than [Patience], except with a new worker's first cut.
//   - Only the commit of a cut that was captured after a request answers that request.
//   - A cut whose restore could not be tried is committed only if the host is about to be lost.
//   - From the start of a departure until its end, only the departure's jobs are taken. The departure for a last cut begins only
//     when that cut can, so no handover stops the cuts of an actor that runs.
package save
