# check-11: a pause or a fence of a worker shortens transfers

**How it showed.** Seed 11004 at 70e49c6: two long writes of the `holding` actor returned early when its worker was paused for 1.2 s. Seed 11012 aimed 40 faults at four such actors.
There transfers were shortened 16 times: at a pause, a tracer's death, or a lease that ran out. They never were at a cut, a move, a restore or a worker's restart, and no call failed with `EINTR`.

**Cause.** The kernel ends a blocked transfer that has moved some bytes when it freezes or stops its thread. The count is true, and no byte is lost. P3 is about checkpoints, and `docs/fidelity.md` names the fence.
The rule had counted short transfers with `EINTR`, which only a tracer's death excuses.

**Change of the rule.** They are counted apart. The rule for `EINTR` is as it was. A short transfer is also excused if the actor's own worker was paused, or may have been without a lease and did not die.
With `--stop-limit 0`, as in `go test`, any fault nearby excuses it, since a slow machine can let a lease run out then. `TestVerdicts` has six cases.

**Someone who did not write the rule** held it against P3, D6, D7, D9 and D15. With the limits on, it excuses no cut, move, restore after a death, timely restart, cut-off of up to 1 s, or outage of one role.
One excuse was too wide, and older than this change: the death of *any* worker's tracer excused a short transfer or `EINTR`. It must now be the actor's own worker. Two new cases of `TestVerdicts` failed before, and seed 11012's record still passes.
Two excuses stay wide. After a failover from a worker that lived, a record cannot tell the restore from a fence before the last cut. And `go test` checks short transfers only in calm.

**Fix.** After a freeze the watchdog notes the threads that are leaving a transfer. Just before the thaw it holds their processes whole, so that no other tracer works in them, and sends each on to the rest as a stop would. The call that maps the sequel runs as soon as the cgroup thaws.
`TestAFenceShortensNoWrite` fails without it, and replaces `TestKnownAFenceShortensATransfer`.

**What stays.** The thaw waits 100 ms at most, since a late thaw is worse. A process that something traces cannot be held. A thread with its own seccomp filter is passed over, because that call would meet the filter if the watchdog died. So the checker's excuse stays.
Holding the threads from the freeze on would need no patience, but then a killed actor could not end until the watchdog had reaped it, and a new watchdog could not take over.

**Attempt to break it,** by an independent tester: it held. A process of about 60 threads, which checked the results and data of 35 kinds of wait and transfer, went through 367 generations, six moves, three killed workers and four fences of 4 to 5 s. No transfer ended short. The new tests passed 150 times.

**The excuse was narrowed** once the watchdog carried transfers through a fence. The manual allows a short one there only for a traced or filtered thread, which the checker's actors are not, for a fence in a pause, and for a thaw that has waited 100 ms.
So a lease that may have ended now excuses it only if the program itself reports a stop of that length, and `go test` no longer excuses it near any fault. A paused node still does: `stet fault pause` freezes the watchdog with the actors.
A fence of under 100 ms that falls in a pause would be reported falsely; none has been seen. The record cannot show that a longer fence was mended in time, so the rule is still wider than the manual by that.
The case "as its worker loses its lease" of `TestVerdicts` is now two, and `TestNoLimitExcusesAShortTransferNearAnyFault` is new.
