# Scattering a death

## Problem

The follower's zone outranked any load. On S3 that is the owner's zone, so one successor took 22 of 22, 20 of 21 and 12 of 14 actors beside empty workers.
A busy actor kept its follower for five minutes whatever happened, so a worker that returned empty stayed empty, and each death was larger than the last. Withheld processor time counted for nothing.

## Choice

Every actor's record names its follower. A worker is judged by a list of faults, of which each outweighs all after it:

| Fault | Why there |
|---|---|
| Another version, blamed as slow, another processor; on the own store, the owner's zone | It could not take the cuts or run the actor, or would die with the owner |
| It has lost a race, or the actor does not fit | A failover would pass it over |
| Over twice an even share of that owner's actors | The bound |
| A hot sibling | Two uploads on one link |
| Saturated processors, then memory far fuller than its zone's | The slowest failovers ran soon, and then stayed slow |
| On S3, another zone | It costs only money |
| Many hot actors of any owner; any siblings | Ties. Siblings are no reason to leave |

An actor leaves a working follower only for one with fewer faults, and the present one has slack in each measure. Each pace sees only siblings that are as busy, so the idle ones give way, and are the ones that cross zones.
An owner changes one busy actor's follower at a time, until the new one has a cut, and none whose cuts are late or whose instance is under 30 s old. That replaces `burstTime`, `steadyTime`, `dealt` and `leavesAt`.
So when a hot actor loses its follower in a small zone, a quieter sibling may have to give up a working one. A worker that follows under half of the mean is given idle actors.

## Figures

`TestADeathScattersAndChangesFewFollowers` has the benchmark's shape: 8.4 actors a worker, of which a tenth are hot and a third typical. Each worker dies in turn and returns empty. These are sums over five seeds, before and after.
Its load is a model, and a change of follower costs nothing in it.

| Workers, store | Largest death | Most on one successor | Busy failovers to a worker over 85% | The last to return, of an even share | Changes of busy actors' followers | Of idle ones |
|---|---|---|---|---|---|---|
| 5, own | 22, 19 | 12, 10 | 33, 5 | 65%, 126% | 257, 238 | 480, 551 |
| 5, S3 | 20, 18 | 20, 9 | 59, 5 | 14%, 105% | 352, 310 | 482, 654 |
| 9, own | 27, 17 | 7, 5 | 57, 7 | 69%, 157% | 496, 449 | 771, 976 |
| 9, S3 | 24, 18 | 18, 5 | 223, 1 | 0%, 93% | 481, 759 | 790, 1,152 |
| 18, own | 26, 16 | 5, 2 | 58, 5 | 81%, 163% | 905, 786 | 1,697, 2,010 |
| 18, S3 | 25, 17 | 9, 2 | 87, 12 | 0%, 78% | 903, 1,050 | 1,686, 2,655 |

**It costs copies, above all on S3.** When one of a small zone's workers dies, the zone lacks room, and actors are followed from outside until it returns. Their way home is also what gives it a part of the next death.
At their failovers, 33%, 13% and 1% of busy actors were followed from another zone on S3, against 14%, 0 and 0. In a zone of hundreds the bound leaves room for all.

On nine machines, the busiest successor took at most 6 of 18, where it had taken 12 of 14. Other changes came in the same run, so its seconds are not this one's gain.

`BenchmarkARoundOfFollowers` has 450,000 actors on 2,000 workers, on three cores of a shared machine. It ran before workers' memory was weighed. The scheduler is held in stretches of 10 to 30 ms.

| Seconds, in the quietest runs | Before | After |
|---|---|---|
| A round: with the scheduler held; outside it | 0.9 to 1.2; 2.6 to 3.3 | 1.4; 0.4 |
| The longest of the first rounds | 1.4 to 1.6 | 3.6 |
| Writes to the index, once | 110,246 in 3 rounds | 450,000 in 5 |

At a load of 70 to 90, a round took up to 11 s before and 19 after, and the new build's first up to 22. The whole benchmark took 25 to 29 s of processor time before, and 36 to 41 after. No emulated fleet was run.

## What was tried

| Option | Outcome |
|---|---|
| Bound only the busy actors, and leave the idle to the hash | Not built. They are most of a death, and counting them needs their hashes under the lock |
| Keep idle actors' followers in memory alone | Not built. They drift from the hash, so a new leader would move most copies at once |
| A busy actor leaves for any worker with fewer siblings | On the own store, 2 to 5 times as many changes of working followers, and 44 of 145 failovers on five workers met a follower of under 10 s. Dropped |
| So does an idle one | An eighth to a third more copies on the own store, for a little more evenness. Dropped |
| No look at memory | The first form. On nine machines the last to die had 22 actors, no free memory and no cuts. The simulator had shown 22 too, and we had not asked it |
| Busy actors leave a crowded worker as soon as idle ones do | The largest death fell by up to 3 more, for up to 8 times as many changes of working followers. Dropped |
| A worker that has lost a race loses its actors at once | As before. It threw away the only recent cuts of late actors, while links were full. It now counts like any other fault |

## What is hot

Three tests said so in the worker, the leader and the head: bytes for each cut, a store that lags by 3 s, and bytes for each generation. On S3 the last made every typical actor hot.
All now use `heads.HotRate`. The worker averages over 30 s, so an agent that bursts stays hot in between, and a new instance keeps its actor's pace until it knows its own.

**We first kept 10 MiB/s, and typical agents stayed hot.** They write 5 MiB/s, but their cuts hold 6 to 11 in whole pages. And filling a GiB made any actor hot for a minute. So what an actor adds to its largest size is left out.
We then tried 20, but an agent of 64 MiB that writes 48 MiB/s has cuts of only 19, and waited minutes for its mirror. The rate is 13.
A small actor's cut can hold no more than all of it, however late. So a cut of half its memory counts as one interval's, and at once.
`sched.hotPace` and `replica.hotCut` still have their own thresholds, and a typical agent is near both.

## Whose fault a late cut is

A saturated owner blames only a follower that takes under 4 MiB/s. The waits between replacements still double, since an owner with one follower and a narrow link cannot tell whose that is.
We looked for a way in which a change gives up the old follower's cut, and found none. That worker keeps it until a head has as much, and the leader prefers it until another reports a whole one.

## A worker that cannot keep its cuts young

One whose cuts are late, and which is saturated or crowded, gets no new actors. After 10 s it gives up a busy one every 10 s, to a worker that would stay under 57% and has no late cut. So nothing moves when all are busy.
At first a saturated worker moved hot actors too. On nine machines one such round took 79 s, so they leave only from among over four, as before.
We also made that wait for late cuts. But five hot actors share one `bandwidth`, so their commits grow old while their followers' cuts are young, and a test of that failed. It is as it was.
