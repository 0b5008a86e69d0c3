# A cut whose trial restore could not be made was acknowledged

**Found by** a model as tester.

**Showed as** an actor that never ran again. Its sandbox had an overfull queue of datagrams, and its worker's disk had 40 MiB left.

**Cause.** [A mistrial](trial-restore.md) let the cut pass, so that a sound actor could leave such a worker. And mistrials were needlessly common: a copy was asked to leave a quarter of a small disk, and twice the actor's memory, though it takes little of either.

**Fix.**
- A mistrial fails the checkpoint. One that somebody waits for is tried three times first.
- A copy needs only its shared memory, and ends itself if the host's last disk or memory goes. Each timeout doubles the next, so a slow restore gets through.
- Without room for a copy, a move's rounds commit nothing. Its last cut has everything, and the target rebuilds that before the commit.
- An untried cut still goes to the follower, but is not promoted.

**Tests.** `TestNoUntriedCutIsAcknowledgedOnAFullDisk` fails without it. `TestWhichCutsAreTriedAndRefused` expected a mistrial to pass, and now expects it to fail.

**Cost.** A sound sandbox in a new state is unsaved while its worker has under a 64th of its disk (at most 64 MiB), or lacks the memory for a second copy of its shared memory and tmpfs files. Its `last_error` says so. Its move has no rounds, and so a longer blackout.

**Left open.** After a notice or a forced stop, and at a follower's takeover, an untried cut is committed: `TestKnownACutOfAHostThatIsLeavingPassesUntried`. Waiting for the trial there was the first design, and lost sound actors' work on a slow link. An unrestorable generation loses nothing: its files are read, and a rollback reaches the one before.
