# inventory A11: an errand can outlast the shield

**Cause.** If the worker died during an errand, the actor [slept for one second](../shielding-errands.md), however long the errand took to put its queue back.

**Fix.** The deputy holds the threads until its connections to the worker end. An errand that is a list of calls shares the worker's descriptors, and so kept them open already. The keeper now gets a copy of one with each job. The second of sleep follows that, and stays for a deputy that dies too.

**Cost.** One more descriptor with each job, so a requeue takes one client fewer. A keeper that hangs holds that actor [for 30 s](a-helper-that-stands-still.md).

**A keeper that is killed** in a job puts nothing back, with or without the worker: no process is left that knows the queue. It now tells the deputy when a job begins and ends, and the deputy kills an actor whose job did not end, which is then restored. `TestAnActorDiesWithAKeeperThatHoldsItsQueue` fails without that.

**If the deputy is killed too,** nobody outside is left to do so. `PTRACE_O_EXITKILL` for the length of the shield passed the known test in a trial. But it ends the actor for the deputy's death alone, which the checker rightly counts as harm, and it needs init to be traced anyway.
Instead init's shield code exits half way through its second, unless the worker has cleared a word to say that the errand succeeded. A deputy that outlives its worker leads init past that exit.
The test's cases `deputy and keeper` and `deputy, worker and keeper` ran on without it, and `deputy` must run on.
The cost: a pause with an errand always stops init, and the death of both worker and deputy in an errand now costs a restore even if the errand would have finished.

**Not done.** An errand that is a list of calls gives no such word. A sleeper that the stop left alone still wakes at its own timeout.

**Tests.** `TestShieldLastsAsLongAsASlowErrand` and `TestKeeperFinishesWithoutItsCaller`. They replace `TestKnownASlowErrandOutlastsTheShield`, which had no errand and demanded ten seconds.

**Attempt to break it.** A reading found nothing. The keeper closes its copy before it replies, so no later stop inherits it, and every tracer of the deputy waits for the one whose connection that is.
