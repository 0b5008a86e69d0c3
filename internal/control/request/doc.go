// Package request makes a call safe to repeat, and tells its caller whether to.
//
//   - A [Start] says when a call began, and which of its attempts a request is.
//   - A [Book] has the leader's calls take effect once, by their request ids.
//   - A [Binding] keeps a call on commands, files or logs to one actor. That actor keeps their request ids, so that a failover forgets exactly those which it undoes.
//   - [Codecs] refuse a request that a controller must not take.
//   - The errors of this package say whether a refusal is final.
//
// It knows nothing of the scheduler.
//
// These rules add to those in docs/api.md:
//
//   - A kept answer of over 2 KiB lacks the arguments, labels, outbound ranges and URLs of an actor that has since been removed. Past 50,000 ids, the
//     tenant with the most loses its oldest. A repetition that waits for begun work fails if a later call has undone that.
//   - A worker answers repetitions for a suspended or exited actor from its saved state. If none is up, they get deadline_exceeded. An unfinished
//     file change gets unavailable until the resumption.
//   - A new call that names another actor's ID is told the present one in Stet-Actor. By Stet-Attempt, or a Stet-Waited of a second, a repeated
//     WaitCommand goes on through a suspension.
//   - A repetition without Stet-Actor gets not_found from an actor that is newer than the call. After a change of leader it gets aborted, unless the
//     actor has run for longer than the call has lasted, or the call goes on with a command or a log.
//   - A repetition without a command's start time gets not_found if the actor may have lost work since the call began.
//   - A change that a controller had begun to pass on before a rollback or restart is not made after it, and gets unavailable.
//   - Checkpoint, Export, Fork, Move, Restart, Suspend, Drain and an Update that shares fail with aborted if the actor is rolled back meanwhile. No
//     two machines' clocks are compared for that. A call that is in doubt despite Stet-Waited gets unavailable, and its repetition the answer.
package request
