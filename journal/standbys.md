# Rebuilding during the lease's wait

## Problem

A failover was three waits in a row: the cut's age, the lease, and the restore. Nothing runs in a rebuilt tree until it is thawed, so the
third needs no fence and can begin at the first missed heartbeat, about 1 s before a 1.5 s lease has surely ended.

## Design

A standby is a hint. The leader asks for it beside the actor's other commands, and the failover that follows is the usual one, sent to that worker:
it swaps exactly the head that it has read, and thaws the copy only if epoch, generation and manifest are those of that head.

We did not build the bringing of an outdated copy up to date. A worker that is silent towards the controllers and the store commits nothing, so only
a commit in flight outdates a copy, and that one is rebuilt.

## What held it up

The overlap alone did little for a crowd. With 38 agents of the reference worker and one successor on a 32-core machine, rebuilds finished at about ten
a second, and the last agent answered 6 s after the death.

| Cause | Change |
|---|---|
| Each sandbox held the machine's lock of device numbers, shared, through its child's `exec` (38 ms on a busy host), and alone through all its overlays, whose work directories were cold blocks (33 ms) | The child makes its IPC namespace later. The inner overlays and the cold blocks come before the lock, and the holder runs in the real-time class. On an idle host, a new actor now holds it alone for 3 ms |
| Idle actors are 60% of the bytes, and touch almost none of them | They run at once, and their memory is loaded on demand. The rest of it waits for the worker's other rebuilds, and no routine cut hurries it |
| A local cluster's kill unmounted the dead worker's volumes one after another. The first 16 rebuilds waited out 2 s for their loop devices, and half of all 38 then took other device numbers | They go side by side, while the actors still die. 24 small actors then all ran within 0.09 s of the lease's end, with their numbers |

We had taken the lock for the whole cause, and found the kill only after we had mended that. The last run with 38 agents was before the kill was mended: the last
thaw came 5.5 s after the lease's end with idle actors on demand, and 6.1 s without, in one run each. That is too few to prove the gain.

An earlier trial had found loading on demand no help in a failover, and that still holds for a busy actor: it is at full speed only once all its memory is in.

## False alarms

Copies were first limited like failovers, to a twentieth of the fleet in 5 s. With 2,016 emulated workers on overloaded machines, missed heartbeats then gave 1,100 to 2,000
rebuilds a second, which kept the workers silent. A pause for each worker would not help, as each comes up only every 100 s. So a silence now
spends a budget that takes a minute to refill, and gets its share back if the worker proves dead. That has been simulated, and not run on the emulated fleet.

## Between machines

Ten agents with 1 GiB of memory and 512 MiB of files on one 8-core worker, which was cut off once. Four such workers took them, and three 4-core machines
held the store and the controllers. Each agent was asked for its turn up to 50 times a second, which keeps an idle one busier than it would be.

| | Age of the cut (s) | Silent (s) | Lost, until 90% of its rate (s) |
|---|---|---|---|
| Idle: C, Go, Python | 0.1 to 0.6 | 1.5 to 1.7 | 7.1, 2.0, 8.6 |
| Idle: Node, Java | 0.3 to 0.4 | 2.4, 3.0 | 2.8, 3.3 |
| Typical, five languages | 0.2 to 0.6 | 3.0 to 6.9 | 4.4 to 17.6 |

The first three were rebuilt in 0.2 to 0.3 s, well inside the wait. For the others, the processes took 1.7 to 5.9 s, nearly all of a rebuild, as seven gigabytes were
loaded at once. A thaw followed its rebuild within 0.11 s. **So a full-size busy actor misses 4 s.** We did not find out why two idle agents were slow for 5 to 7 s after they
answered; the stop at each system call, while their memory loads, is the likely cause.

## A warm copy on a chosen successor

This was not built. A move's target is such a copy for some seconds, so the same machines give its figure.

| For a typical agent of 1 GiB | Rebuilt at the first missed heartbeat | Warm copy |
|---|---|---|
| Rebuild | 2.3 to 6.2 s, of which 1 s is hidden | 0.24 to 0.73 s, all hidden |
| Memory while all is well | None | 1 GiB more for each actor, so twice the fleet's |
| Bytes while all is well | None | Every commit is read once, so each node fetches as much as it sends |

Keeping only the packs, on the successor's disk, would spare the memory and the network's share of the wait. [That is what was built next.](followers.md)
