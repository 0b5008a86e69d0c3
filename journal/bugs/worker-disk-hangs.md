# A worker with a hung disk swallowed failovers

**How it showed.** With `fsfreeze` on its directory a worker stayed `ready`, as a renewal needs no disk. Failovers that were sent there stayed `starting` for over 300 s, and a forced drain freed none.

**Cause.** Two things were missing. Nothing looked at the disk. And the leader had no way to take an actor from a worker that renews: a revoked lease is replaced at once, and the heads follow it.

## Telling a hung disk from a busy one

Each second the worker overwrites one page of a file with `O_DIRECT` (`worker/health.go`).

| Option | Why not |
|---|---|
| The age of the last synced write | `fsync` waits for the journal and for a flush, which a busy disk delays without bound. It would also flush the device's cache each second |
| The age of the probe alone | A deep queue delays that too |
| The age of actors' commits | A refused state and an outage of the store look the same, and an empty worker has none |
| **The probe waits, and the device's count of finished writes stands still** | Chosen. A busy disk finishes others' writes. Reads do not count, as a frozen file system serves them |

A device that finishes other writes and not the probe for 5 minutes counts as hung. A file system with no single device, such as btrfs or ZFS, has no count, so its probe gets a minute more. That was tested only with a stand-in.
The watch counts its looks and reads no clock, so a worker that was paused accuses nothing. `EIO`, `EROFS` and `EUCLEAN` are faults at once, and `ENOSPC` is none.

## What follows

| Stall | The leader | Loses |
|---|---|---|
| 5 s | Gives it no actors. The worker also refuses them, for a leader that has not heard or is of the release before | Nothing |
| 10 s | Judges it sick and moves its actors | Nothing |
| 30 s | Expels those that are left, if a worker that has had no fault for 30 s fits them | What they have not saved |

Thirty seconds is Linux's default timeout for an NVMe command, and leaves a swallowed failover within 60 s. A twentieth of the fleet, or three, are sick at once. One frees its place when it is empty, or after a minute.

I expected the moves to hang too, and nearly left them out. Under `fsfreeze` they do. But when the *device* hangs, writes still reach the host's cache: on a loop device whose backing file system was frozen, all three actors had moved within 12 s and lost nothing, one of them in a loop of `sync`.
With that device running for a moment every 4 s, under other writes, the worker was `ready` at each of four looks in 49 s and nothing moved.

The rule about 30 s without a fault came from the simulator. Three disks hung for five minutes and came back together; one worker's renewal said so first, and two actors of another were expelled for nothing.

Any other `Fault` gives the first two steps. A slow link would be one, and `node.shedding` is where an overfull worker would name the actors to move.

## Expelling

| Option | Why not |
|---|---|
| Tell the worker to give its actors up | That is the help which a forced drain must not need. Each actor's steps take turns, and one hangs |
| A note in the head or the lease's record that bars the worker | The release before ignores it |
| Give the head to nobody, and wait for the lease | A new leader would not know that it must wait, and the old instance could be heard beside the new |
| **Raise the head's epoch, leave it to the same lease, and revoke that** | Chosen |

After that swap (`Repo.Depose`) the instance can neither commit nor follow its worker to a new lease, under any release. The head still names a live lease, so every leader waits for its end, as after a death. It is marked `unrun`, so the takeover records no second loss.
Meanwhile grants do not vouch for kept actors: an instance that hangs as it ends would be kept for ever. A forced drain expels after 12 s of unanswered kills, or at once if the disk is stalled, and heeds no limit.

A drain also waited for ever for a rebuild that hung, since the worker listed it as arriving in any epoch. It now names the epoch.
For a worker of the release before, the leader passes over such arrivals while it expels, if the actor runs elsewhere. To pass over only the expelled ones missed standbys that hung. A mixed cluster showed the need: all actors were freed, and the drain still ran out of time.
Under a leader of that release, an upgraded worker refused all failovers, and kept its own actor as before.

**Cost.** An expelled actor skips one epoch. A move that is under way at 30 s is given up with the rest.
A hang that comes just before a start costs that actor about 40 s.

## Tests

`test/sim/health_test.go` has the rules, and expulsions among other faults. The simulator's invariant changed: a head's epoch may rise under a live instance only if its owner stays and it is marked unrun, and a new check forbids two live instances of one actor.
I planted seven bugs in these rules. One, the vouching, went unseen until a variant had instances hang as they end. Starting the actor without waiting for the lease trips the invariant.

`TestAWorkerWithAHungDiskLosesItsActorsUntilThatIsBack` and `TestAForcedDrainEmptiesAWorkerWithAHungDisk` freeze a real file system. In the first the actor ran elsewhere 36 s after the freeze. `TestOnlyADiskThatFinishesNoWriteIsStalled` has the watch.

## Attempt to break it, by a model that had not written the fix

**Work was lost for nothing.** Three actors of 300 MiB hung, and the other worker had 512. Each was checked for room alone, so all were expelled, and two waited until their own disk came back.
The worker that justifies an expulsion now counts that actor against further ones, until its lease has ended and its start counts instead (`TestNoMoreActorsAreExpelledThanFitElsewhere`; four of four before).
Other starts ignore that promise: an actor that is down needs the room more. A fourth actor, which fitted nowhere, kept its epoch through the revocation and a freeze of 45 s.

**A hung target held a sound worker's actor.** A move began in the first seconds of its target's freeze. Three minutes later the actor was still `moving`, unsaved for 42 s, and `logs` and `events` had each waited a minute in vain.
The target refused only requests that came after its fault was known. The source waited two minutes for the one under way, took the target for slow, and then hung in sending it a pack.
Both requests now end with the fault (`TestAMovesSourceIsNotHeldByADiskThatHangsUnderIt`). With freezes at four points of a busy actor's move, it was refused after 7 to 10 s. A rebuild needs nothing new, as the blackout bounds it. A target of the release before still holds its source.

**A count that never moves.** With `queue/iostats` at 0 the device's file exists and stands still, so a busy disk was judged by the probe's age alone, with no grace. That is from reading, and shown with a stand-in.
A probe that succeeds and leaves the count unchanged now marks the device as uncounted (`TestADeviceWhoseCountIsSwitchedOffIsNotTakenForHung`).

**Held.** A loop device was throttled to 500 KB/s for 80 s, under a writer of 100 MB files, a loop of `sync` and a neighbour. The worker was `ready` at each look and nothing moved.
The margin was thin: a request of 8 MB took 16 s, and only a pair of small writes every 4 to 5 s kept the count going. A disk that was slower still could be taken for hung.

No count tells one long write from a hang, but the past does. A write that ends after seconds of silence while the probe still waits shows a disk that crawls, since a thaw would have ended the probe too.
For five minutes such a disk gets a minute for each write (`TestADiskThatCrawlsIsNotTakenForHung`, with a stand-in). If it then does hang, its actors are expelled after 70 s and not 30.
A disk whose very first slow write takes over 30 s is still taken for hung. Its actors have been stuck for as long.

A freeze of 22 s with the worker's log on that disk lost nothing. Nor did one of 24 s under a move to it. Forty actors, thawed at 32 s, all ran elsewhere within 12 s more. A worker that crashed during a freeze had its actors failed over as at a death.

**The invariant** is as strict as a deposal allows. Only the model's `Depose` sets the mark, any `hand` clears it, the owner must stay the same lease, and a takeover from a live instance still trips it.

## Sixty seconds without a count (open)

On btrfs, or with `iostats` off, a hung disk costs its actors 90 s, and 70 s if it had crawled: `TestKnownAHungDiskWithoutACountIsFoundLate`.
A build with 20 s of grace and 40 s for one write meets the minute. It takes the sound disk of `TestADiskThatCrawlsIsNotTakenForHung` for hung, and an expulsion loses work where a wait loses only time. Until a write ends, the two disks give the worker the same readings. It was not kept.
