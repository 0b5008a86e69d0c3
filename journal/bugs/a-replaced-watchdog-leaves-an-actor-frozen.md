# A replaced watchdog leaves an actor frozen

**Found by** a soak test, after its machine had stalled for want of memory.

**How it showed.** An actor was `running` on a healthy worker, answered nothing, and was neither saved nor failed over.

**Cause.** A watchdog stood still just before it froze the actor. The worker renewed its lease and started another, which thawed. Then the first one's write landed. A watchdog remembered whom it had thawed, and never looked again.

**Fix.** The watchdog remembers nothing of the kind. Each pass reads every actor's `cgroup.freeze`, and thaws one that is frozen under an open lease, whoever froze it. It mends the interrupted waits as after its own freezes, logs the event, and has the worker set the actors' alarms again.

Three things keep it from thawing the wrong actor:

- Only admitted actors are in the table, and one that is handed over has no lease. A standby is held by ptrace. A local cluster's pause freezes the cgroup above, which leaves the actor's own setting alone.
- Thawing at every pass makes a stalled watchdog dangerous in a new way: it could undo its successor's freeze for a handover. So it looks at the freezer first, and reads the actor's entry and its own duty afresh just before it writes.
- The worker waits up to 2 s for a replaced watchdog to end, and then has the successor apply the table again.

| Other option | Why not |
|---|---|
| Only wait for the old watchdog's end | One in uninterruptible sleep never ends, and the last worker's is nobody's child. Other causes of a freeze would stay |
| Write 0 at every pass, without reading | A write takes the kernel's global lock on cgroups, and the freeze would go unmended and unlogged |

**Cost.** 9 µs an actor and pass (`BenchmarkLookAtAFreezer`), at four or more passes a second. A stray freeze lasts up to 0.35 s. A wait with a timeout that it interrupts may fail with `EINTR`, as no preview tells when that began. An operator can no longer freeze a single actor through its cgroup.

**Tests.** `TestAStrayFreezeIsEndedAndFailsNoWait` fails without the fix. `TestAnOldReadingOfTheTableThawsNoActor`, `TestAStrayThawIsEnded` and `TestAFreezeFurtherUpIsLeftAlone` guard the other side.

## Attempt to break it

A plain and a traced actor went on, in the same epoch, through 33 stray freezes, three stopped and three killed watchdogs, and a restart of the worker. A hung worker's actors were frozen, and failed over.
Nearly every stray freeze failed an `epoll_wait` that had a timeout, as the cost above allows. The manual now says so.
