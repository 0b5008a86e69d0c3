# An actor moved onto a worker that had been drained

**How it showed.** A slow move was under way, the leader restarted, the target's drain succeeded at once, and the actor then arrived there.

**Cause.** Only the leader's command in flight knew of the move. An unanswered command and a source that is cut off from the controllers open the same gap.

**Fix.** Each grant tells a worker its cordon, by a number that differs for each. The worker then refuses Prepare and Start, and reports the number with the actors that it took on before. A move whose last cut it has rebuilt counts for a minute, with or without the frozen copy. A head that it is handed later than that, it gives up unrun. The leader calls a worker drained only when it has that report and the list is empty. A worker whose host shuts down is treated the same.

**Cost.** A drain of an empty worker, and an uncordon, wait for one renewal: up to 1 s. A move whose target is cordoned before its last cut now fails, and the actor stays. A worker of 3e6ac60 reports no cordon, and is drained as before.

**Test.** The simulator now checks throughout that no actor starts on a drained worker. `TestADrainedWorkerGetsNoActor` has three ways to lose sight of a move, and each fails when the grant carries no cordon. The case fails on 3e6ac60 and passes now. The simulator settles for 30 s again, and passed 1,500 seeds so.

**Tried.** Reports by the source were dropped on paper: a source that the leader cannot hear still hands over.

**Left.** If the source's last commit is held up for over a minute and no leader hears from the source, the head can name a worker that has been switched off. That records no loss: the source's swap [marks the head as not yet run](check-1-false-loss.md), however late it lands, and so does the leader's in its place.

**Attempt to break it.** A second look drained a move's target during an outage of the store of two minutes, in the simulator. The drain succeeded, and the head then named the worker that had been switched off. That needed no dead leader: since control-3 the leader gives up its command when the source reports the commit as stuck, and the target forgets the move after a minute. The leader now counts a stuck commit's target as involved until it has seen the head or the next instance. `TestADrainWaitsForAMoveWhoseLastCommitIsHeldUp` failed before that. The case passes. The simulator's changed settling time and story are stricter than before.
