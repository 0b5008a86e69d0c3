// Package front is what every controller does with a call, whether or not it leads.
//
// [Handler] finds out who calls, refuses what that role may not call, holds a tenant to its share of the controller and to its
// own actors, and routes the call. A [Link] passes those that are the leader's on to it, workers' renewals in batches.
// A [Voter] answers their heartbeats. No lock is held while another is taken.
package front

// A tenant has these limits, beyond those in docs/cli.md:
//
//   - One in 32 of its calls may upload or wait for its reader for over a second. Further ones are cut off.
//   - Its requests of over 256 KiB may take 256 MiB, or a sixteenth of the controller's memory, and then wait for 30 s. Such
//     answers may take half as much, and then give unavailable.
//   - An actor's output in WaitCommand calls may take 64 MiB, and then gives resource_exhausted. Its input in writes may take 128
//     MiB, and then waits for 15 s.
//   - It reads 8 saved files at a time on one worker. Further reads wait for a minute.
//   - It has 8 exports and imports, 8 checks and 32 listings at a time. Further ones wait for 75 s, and a transfer that stalls
//     for 30 s gives way.
//   - Of its connections, 1,024 may have a reader that is over 64 KiB behind, or 32 for each GiB of a worker's memory and 256 for
//     each of another node's. Further ones go at their reader's pace.
