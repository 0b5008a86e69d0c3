# inventory A11: an errand can outlast the shield

**Cause.** If the worker died during an errand, the actor [slept for one second](../shielding-errands.md), however long the errand took to put its queue back.

**Fix.** The deputy holds the threads until its connections to the worker end. An errand that is a list of calls shares the worker's descriptors, and so kept them open already. The keeper now gets a copy of one with each job. The second of sleep follows that, and stays for a deputy that dies too.

**Cost.** One more descriptor with each job, so a requeue takes one client fewer. A keeper that hangs after the worker's death holds that actor until it is killed.

**A keeper that is killed** in a job puts nothing back, with or without the worker: no process is left that knows the queue. It now tells the deputy when a job begins and ends, and the deputy kills an actor whose job did not end, which is then restored. `TestAnActorDiesWithAKeeperThatHoldsItsQueue` fails without that.
If the deputy is killed in the same instant, nobody is left to do so, and `TestKnownAnActorOutlivesAllItsHelpers` shows that. The kernel could kill a traced actor with its deputy, but would then do so for the deputy's death alone.

**Not done.** An errand that is a list of calls gives no such word. A sleeper that the stop left alone still wakes at its own timeout.

**Tests.** `TestShieldLastsAsLongAsASlowErrand` and `TestKeeperFinishesWithoutItsCaller`. They replace `TestKnownASlowErrandOutlastsTheShield`, which had no errand and demanded ten seconds.

**Attempt to break it.** A reading found nothing. The keeper closes its copy before it replies, so no later stop inherits it, and every tracer of the deputy waits for the one whose connection that is.
