# Admitting cuts to the compressors and the link

Large cuts now take turns from their capture until their follower has them, and small ones pass them everywhere. That protects first saves one by one, and keeps neighbours young.
**A hot actor's cut is still far over 3 s old at p99.** On [these machines](#what-stands-in-the-way) its bytes alone take longer than that.

## Problem

Nothing limited how many cuts were encoded or sent at once. On a fleet's worker of 8 cores, seven first saves overflowed the stage together: captures took up to 26 s, spools 30 more, and all ended late.
Small cuts queued behind their frames in one first-come semaphore. Each delivery sent eight packs at once, whatever the link, and began again after 10 s.

## What was built

| Part | Rule |
|---|---|
| Turns | One cut of over 16 MiB runs for every 16 processors, the oldest first. It holds up only cuts within four times its size, and for 10 s at most in each of capture and encoding |
| Compressors | Frames go by deadline: light cuts, then heavy ones by capture and size, then routine commits and compaction |
| A window for each follower | Small cuts first. It begins narrow with each run of large packs, and a call fails only after 10 s without progress |
| Lag | A follower lags when it refuses, or falls 3 s behind its share of 40 MB/s. It is blamed only if another follower of that worker does twice as well, or none is known |
| Yielding | Routine commits and compaction send one pack at a time while a heavy cut waits for the link, or a failover is rebuilt or uploaded. During a failover, routine cuts and heavy commits also begin later |

## Each change's gain

A whole cluster on five cores of a shared machine, on tmpfs. The owner could send 100 MB/s, and also ran four small actors. Ages were sampled twice a second.
In *first saves*, six actors fill 160 MiB each with random bytes at once. The link needs 10 s to protect all, and 20 s to store them too. In *hot*, two actors rewrite 200 MiB each; the link allows an age of 4.2 s at the median.

| Build, each with those above it | First saves: the first and the last is off the worker, s | The last is in the store, s | The small actors' oldest cut, s | Hot: median age, s |
|---|---|---|---|---|
| b0ca0c0a | 21 to 25; 26 to 28 | Over 30 | 5.7, 12.1, 5.3, 15.8 | 7.7, 8.0, 7.9, 7.9 |
| Turns until the spool's end, and frames by deadline (ac62ddbb) | 22 to 23; 25 to 28 | Over 30 | 5.3, 3.6, 5.0 | |
| Windows, lag by pace, and turns until three quarters are delivered (1a8cb712) | 6.7 to 7.3; 14 to 15.5 | 25 | 2.9, 2.7, 2.8 | 7.0, 7.8, 7.4 |
| Turns until the delivery is about to end, and hot actors known before their first commit (8cd03a79) | 3.1 to 5.1; 17.5 to 18.2 | 26 to 27 | 2.8, 4.3, 2.6 | 6.1, 5.9, 6.2 |
| Shares of the pace, and windows that begin narrow (a299754a) | 3.3, 4.3; 20, 21 | 27, 28 | 3.0, 4.1 | 5.6 |

The first three rows ran alternately, and the last two afterwards. The last first save is protected later in each of those two, since commits get more of the link beside a single delivery. We kept them for the hot actors and [the narrow link](bugs/hot-neighbours-starve-small-actors.md).
The hot actors' greatest age is no use here: a replaced follower's cut stops being reported, though it is still there.

**The yield to failovers has no measured gain of its own.** It reached the fleet together with other changes. Six bursting agents were run only at a fifth of their size, once with each build, which showed nothing: the oldest restored cut was 1.8 s old before, and 2.3 after.

## Wrong guesses

- **Encoding is what to admit.** Where the link is the slower, a turn that ends with the spool gains nothing, as the second row shows. The fleet's links carry 135 to 380 MB/s, about what one cut encodes.
- **A delivery's last quarter may overlap the next.** Both then took twice their time. The next capture now begins by the pace so far.
- **A long capture waits for a disk, so it need not count.** Then every first save was admitted, 0.7 s after the one before. It now counts half.
- **A cut's growth tells whether its size will repeat.** Growth counts from the last commit, so a hot actor that had none passed for light.
- **A follower lags after 3 s.** Every large cut did on a real link. That made its commit urgent, which took the link from the delivery, and had the follower replaced, which began a delivery of gigabytes.
  A fixed pace still did that to five deliveries on one link: one took 46 s for 1 GB.
- **A first save's commit can give way to every delivery.** A hot actor's never end, and its first generation took 31 to 49 s.
- **Idle actors' cuts are worth putting off.** All captures together took 0.8 and 1.6% of two fleet workers' processors. Letting them reach 7.5 s during failovers bought nothing, so they stay within their interval, and their usual cadence is unchanged.

## Only reasoned about

| Option | Why not |
|---|---|
| One window for the store and all followers | A dead follower would hold its bytes for 10 s, and a slow one would close it for all |
| Capture a hot actor again while its last cut is on its way | By the fleet's figures its cycle would fall from 7 s to 4, for a quarter more bytes and nearly twice the captures. Rebuilds and takeovers already lack that link |
| Delete `followerRate` and `copyShare` | The first is the only bound on hot actors' share of a fast link, and the second on their slowdown. Neither set an age on the fleet's slow hosts |
| Cut an actor while it runs unheard | Its writer has no base until the takeover's commit |

## What stands in the way

A hot agent's cut stores 300 to 700 MB. On the fleet its capture took 0.5 to 1.5 s, and spool and delivery together 2.5 to 6 s. A cut is replaced at one cycle plus that time, so at 6 to 13 s.
Even at 380 MB/s and with no capture, that would be 1.6 s for the smallest cut, and only with the whole link. The 3 s need fewer bytes, or the faster link that the design assumes.

The tail has other causes. A new follower is sent all that the store lacks, which was 1.4 to 2.8 GB and took 8 to 18 s. A successor does not cut an actor until it is heard. And a worker that is short of memory captured nothing for 30 s and more.
Among first saves, a cut's size is known only after its capture, so some that were taken for light or of another size still run together.
