# A killed worker ended `exec -i`

**How it showed.** With four piped streams, `exec -i` failed within a few kills of the worker: "how much arrived is not known".

**Cause.** A process that is killed in `write` cannot record the count, and nothing else knows it.

**Fix.** The helper `stet-copier` makes the write, outlives the worker, and leaves the count in a receipt file. The worker locks the receipt before it asks and the copier unlocks it, so the next worker waits for a request that is still on its way. Doubt remains only if the copier is killed as well.

A new test with restarts under the packages found two more windows. A kill in `CloseInput`, after init's record had lost the descriptor and before that was closed, left the command waiting for ever: the pipe is now first replaced by `/dev/null` with one `dup2`. A kill in `Spawn` after the record was written killed the newborn, whose code 137 then stood for the caller's command: the log is now written before the fork, and a repeated start replaces a process that died of SIGKILL without output. Both causes were read from the code after one hang and one "input is closed".

**Cost.** One more process for each worker, started at first use. Each write of up to 64 KiB is a round trip to it; that was not measured. A start that a kill has interrupted can wait 2 s. No stored format changes.

**Tests.** `TestInputGoesOnAfterAWorkerIsKilledInAWrite` (fails without the receipt), `TestInputThatMayHaveArrivedIsNotSentAgain`, `TestAStartIsRepeatedRightlyWhereverItsWorkerWasKilled`, `TestInputEndsThoughItsWorkerIsKilledInClosingIt`, `TestInputArrivesOnceThroughRestartsAndMoves`. The case passed through 100 kills, and four Python writers of that last test through 240.

**Tried.** Only reasoned about: `splice` from a spool with the offset in a shared mapping. Each piece then takes a slot of the pipe, so seventeen small writes to a command that is not reading would block.

**Attempt to break it.** A second look found that output during a write could cause a full note, which named an earlier request as the one being written. A kill then doubled one request's bytes or dropped another's. Notes now name that request apart (`TestOutputDuringAWriteDoesNotChangeWhoseItIs`, which failed before).
`exec -i` and the Python package, each of this release and of 3e6ac60, then piped data through `cat`. Through 36 kills of the worker all 221 transfers were exact. Through 44 kills of the copier, every other one with the worker, 260 were exact, 3 failed openly, and none was wrong. The case passed through 100 kills.
A kill inside `Session.Forget` left the command's streams open in init for good, so what outlived the hangup never saw its input end. Closing first would leave records with descriptor numbers that the next worker may reuse.
The record is now marked as forgotten, its streams are replaced by `/dev/null`, and only then is it cleared. A worker that finds the mark, also in a generation, finishes the work (`TestStreamsEndThoughAWorkerIsKilledInForgettingASession`).
The mark is a field that 3e6ac60 ignores: it sees a session whose removal has failed. A kill in the last step leaves init up to three descriptors of `/dev/null`.
A later look moved the actor at once after each of those kills, while the next worker was still finishing the work. That held in 8 runs, and the test passed 20 times.
