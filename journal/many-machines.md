# Version 5 on many machines

## The questions

One machine of 32 cores shares a kernel, a disk and a page cache among all nodes, and its links are loopback. That left these open.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| What do the reference worker's agents lose when their followers and the store are across a link? | A hot actor's cuts, and the upload at its adoption, cost nothing on loopback. Successors share the dead worker's cores. | Three workers of 8 cores, and a store that is large enough to code |
| What do they lose when they scatter, as in a fleet, and why do some typical ones lose over 20 s? | The same | Eight workers of 8 cores |
| What is a drain's blackout? | On one kernel a move waits for its source to give up its device numbers. | The same |
| Do 60 workers with 4,500 real actors drain at once without loss, also if a zone is lost meanwhile? | It holds a few hundred real actors. | About 140 small workers |
| Does that drain hold against a store that it saturates? | Loopback has no link to cap. | The same |
| Do 150,000 emulated actors that commit outlive a zone? | The leader, the store and the emulator starve each other. | 34 machines of 8 cores |
| Do they at the default interval, with its many more commits? | The same | 67 machines of 8 cores |
| Does the store's throughput grow from 12 nodes to 48, and its repair with it? | All nodes share one disk. | 48 small store nodes, and clients |
| Does every acknowledged pack outlive a power cut of all store nodes? | A killed process keeps its unsynced writes. | The same |

The machines were VMs on shared hosts, which at times withheld 20 to 60% of one's cores. Traffic went through tunnels that used those cores, at about 550 MB/s and 2 ms. A disk wrote 340 MB/s and had 24 GB free.
Each figure is from one run, and builds differ by many changes, so none is one change's own gain. It took 420 core-hours in all.

## A death

Fourteen of the reference worker's agents, in C, Node and Python, were cut off on one worker, and two others took them: `fleet --actors 14 --files 200 deaths`. The store had nine nodes of two cores.

| Build | Hot: lost | Its age, thaw and climb | Typical, median (worst) | Idle and ticking, worst |
|---|---|---|---|---|
| 97aa57b2, with a whole worker's budget | 29 | 4.2, 16.9, 8.4 | 10.5 (10.9) | 8.0 |
| 97aa57b2, with its share, as below | 21 | 3.5, 5.3, 11.9 | 5.4 (30) | 5.9 |
| 4ce2a612, with [mirrors](mirrors.md); the hot one had none | 38 | 3.6, 14.5, 19.6 | 10.6 (35) | 22 |
| The same; it had one | 13 | 4.5, 5.9, 2.5 | 9.9 (12.3) | 19 |
| The same; it had none | 40 | 3.5, 18.3, 17.9 | 3.6 (38) | 8.5 |
| 0dc11b9b; all but one had mirrors | 15.2 | 4.0, 6.5, 4.7 | 6.6 (8.7) | 9.0 |
| The same; the typical one with 5 GiB had none | 10.9 | 4.2, 5.9, 0.7 | 5.1 (25) | 5.1 |
| The same again | 9.8 | 3.7, 6.2, 0 | 11.5 (22) | 10.5 |
| ea241018; all busy ones had mirrors | 14.7 | 2.0, 5.6, 7.0 | 5.7 (13.7) | 10.3 |

Each run started new agents, and killed their worker about 70 s after they had filled their state. Before a build's second and third run we emptied the followers' directories.

One machine had shown 11 s for the first build. Its 32 cores and its store on tmpfs had hidden these:

- **A volume's load is bound by the disk and by fresh pages.** Clearing those took a fifth of the successor. That led to mirrors.
- **Idle agents starved behind bulk loads.** They were thawed within 2 s, and first answered at up to 20. See [the wave](wave-of-rebuilds.md).
- **A follower's copy grew to four times its live bytes,** and left the worker too little disk for actors. On so small a disk, mirrors were missing too.
- **The upload before the thaw** took 4 s on a sound host. In the two worst runs the hot agent's successor had about half of its cores, and it took 13 and 17.

We first blamed the VMs' first touch of their memory. One thread populates 1.3 GB/s of untouched memory there and 2.5 of used, which is too little difference.

### Where the rest goes

At eef90c09 the worker's process was stopped in place of the cut, and the successors were profiled.

| Successors | Seconds since the fill | Hot: lost | Its age, thaw and climb | Typical, median (worst) | Idle; ticking, worst |
|---|---|---|---|---|---|
| 2 | 75 | 23.5 | 4.5, 5.3, 13.6 | 6.3 (6.7) | 2.9; 8.2 |
| 2 | 155 | 16.9 | 2.1, 8.9, 5.8 | 4.5 (9.6) | 2.5; 8.2 |
| 7, two deaths | 110, and 345 | 11.9 and 15.5 | 3.4 to 4.5, 8.0 and 11.0, under 0.5 | 2.5 (4.2) | 2.8; 5.8 |

A third death with seven did not happen, as the agents no longer fitted on their first worker's disk.

| Part | Measured | The machine's limit |
|---|---|---|
| The hot agent's upload | 1.6 to 2.5 GB in 3.8 to 9.4 s, which is 400 to 740 MB/s of shards | The tunnel. 25 Gbit/s would take 0.9 to 1.4 s (computed) |
| Its climb in the first run | Its mirror had 2 of 5 GiB so far, and the disk read and wrote about 340 MB/s each | The disk |
| A typical agent's memory, with two successors | 2.1 to 4.9 s, with up to half of all processor time in the kernel's clearing of new pages | Eight threads populate 4 GiB in 0.4 s, once the VM has used that memory |
| The same with seven | 0.3 s on a VM that had held such agents before. Mostly 0.9 to 1.4 s on new ones; once 0.5, and 2.9 beside the upload | |

So the VMs' first touch of their memory does seem to matter when many threads make it. In a fleet, where actors scatter, only the upload is left, and it is about as quick as the link.
Three tenths of those bytes are dead pages. [Leaving them out](hot-actors.md) would gain about 2 s here and 0.4 s on the planned links, so it was not built.

At 0c0fc852, each death came about 135 s after the fill.

| Successors | Hot: lost | Its age, thaw and climb | Its upload of 2.1 to 2.3 GB | Typical, median (worst) | Idle; ticking, worst |
|---|---|---|---|---|---|
| 7 | 14.4 | 2.5, 7.1, 4.7 | 5.6 | 2.2 (2.6) | 2.1; 5.1 |
| 7 | 9.5 | 2.3, 6.2, 0.9 | 4.6 | 2.3 (3.2) | 2.2; 6.2 |
| 7 | 10.1 | 2.6, 7.3, 0.2 | 5.7 | 2.2 (7.4) | 2.3; 2.9 |
| 2 | 20.4 | 4.1, 9.8, 6.4 | 8.2 | 4.4 (12.9) | 1.9; 2.8 |
| 2 | 24.7 | 5.4, 8.3, 10.9 | 6.7 | 4.4 (29.3) | 2.1; 4.5 |
| 2 | 31.5 | 6.9, 11.6, 12.9 | 10.0 | 4.9 (12.1) | 2.9; 7.1 |

**The runs with two are worse than the earlier builds', and we did not time those in turn with them.** The later deaths have a larger upload, and the same VM took the hot agent each time, with 5 to 19% of its time withheld.
The typical agent that lost 29 s had 5 GiB of files and no mirror, and in the last run the hot one's had 2 of 5 GiB. In a further run the first worker's disk filled while the agents started.

Seven agents of 1 GiB were drained twice at 97aa57b2. A typical one's blackout was 0.43 s at the median and 1.0 at worst; moved singly, 0.41 and 0.49.

## A drain of 60 workers

135 workers and 30 store nodes had four cores each, in three zones. 75 workers ran 75 C agents of 24 MiB each, and every agent had a connection in use. The store was 70 to 85% busy with their commits.
One gateway with 20,000 descriptors refused the connections beyond 5,000, so the driver now spreads them over several.

**At 97aa57b2 the drain collapsed:** after four minutes 1,190 of 4,500 had moved. Workers said that they could not reach the store, whose nodes took each other for silent and whose leaders stepped down.
We blamed the drain's fetches, and then the heartbeats. But the errors came in waves a minute apart, and the first was before the drain.

A minute after its start or restore, each actor sweeps: it lists its keys, which asks every group. All 5,625 did so together. One failed question cancelled the others, and each cancelled call closed its connection: one node dialled 80,000 times in seven minutes.
A failed sweep came again a minute later, and each failed upload was cause for another, so it never ended.

| Option | Verdict |
|---|---|
| Keep an actor's keys in one group | A listing would ask one. It moves every stored object, and puts a hot actor on three nodes. Not built. |
| Spread sweeps at random over a longer time | Their cost still grows with actors times groups. Not built. |
| Limit the groups that a worker asks each second | Built (53c69d37). Its first form starved some actors for an hour in the test, as others' polls were in step with it; now the longest waiter goes first. With 1,536 groups, a full worker's sweeps take 48 minutes, and what its actors' last owners left stays that long. |
| Bound listings in the store, and keep peers' connections | [Built too](store-under-stress.md). The emulated run below had 168 workers for each store node, for which the first limit was too high. |

| At c4ee46c0 | The drain | A second one, with the leader's zone cut off after 16 s |
|---|---|---|
| Time | 63 s | 76 s |
| Work or connections lost outside that zone; wrong state | None | None |
| Blackout of a typical agent, p50, p99 and worst | 0.25, 1.6, 3.3 s | 0.24, 1.2, 5.4 s |
| Of an idle one | 0.25, 1.1, 2.6 s | 0.24, 1.0, 7.2 s |
| Others' checkpoint age at p99, calm and meanwhile | 4.4 and 4.2 s | 0.7 and 14 s |
| The zone's 2,062 agents, from the restored cut until they ran: p50, p99 and worst | | 6.1, 13.2 to 14.4, 16 s |

The driver flagged nine more agents as rolled back. The workers' logs show that each had been moved into the zone within a second of the cut, so the event of that move was lost with it.

At 97aa57b2 a zone without the leader was cut off with no drain. Its 2,011 agents lost 5.8 s at the median and 10 to 14 at p99. A minute later their sweeps took others' ages to 33 s.

### Against a saturated store

The same sizes. When calm, each store node received about 370 Mbit/s, so we capped it at 350, each way. Some store VMs had half of their processor time withheld.

| | 83a8b755, no cap | 83a8b755, capped | 6e8de739, capped |
|---|---|---|---|
| Time | 119 s | About 370 s | 364 s |
| Work or connections lost; wrong state | None | No actor listed a loss; the rest was not checked | None |
| Blackout of a typical agent, p50, p99 and worst | 0.31, 3.3, 5.2 s | | 0.95, 4.5, 7.5 s |
| Others' checkpoint age, calm and meanwhile: median; p99 | 0.54 and 0.56; 4.6 and 5.5 s | | 0.73 and 1.4; 4.8 and 7.7 s |
| Oldest unsaved work in the fleet | | **246 s**, in one look | 26 s, in 19 looks |

Our time limit ended the second run's driver before its figures. That run showed that [moves starved the routine cuts](bugs/moves-starve-routine-cuts.md), and the third has the fix.
A move's last cut and its swap wait for the store, so a blackout under a second is out of reach once that queues. Sending the last cut only to the target would need a thaw before the commit.

With a cap of 600 Mbit/s, the leader's zone was cut off 30 s into another drain at 83a8b755, which then took 249 s. Its 1,867 agents ran 7.3 s after their restored cuts at the median, 16 s at p99 for idle and typical ones, and 22 s at worst.
Others' ages rose from 3.7 to 14 s at p99. One more agent was flagged as rolled back; it had been moved into the zone as that was cut off.

## A worker that is cut off

At 0c0fc852, a worker with 80 C agents of 48 MiB, four of them hot, was cut off from every other node for 20 s. Seven workers took them. They ran 2.0 s after their restored cuts at the median, and 2.4 s at worst.
No connection waited over 1.7 s for its echo or its reset, and every agent found its state right, also after the worker's return. `stet fsck` had not ended after a minute, on two cores.
That driver cannot tell whether the outside heard both instances; [the checker](promise-check.md) does, on one machine. An earlier try among 135 workers gave no figures within our time limit.

## 150,000 emulated actors

2,016 workers committed every 5 s; every 2 s would have saturated the smaller store. The leader's zone was paused in a drain of 60.

| Seconds from the fault | 53c69d37; 144,729 actors, 12 store nodes | 99ad1d74; 151,200 actors, 18 store nodes |
|---|---|---|
| A new leader | 3.6 | 5.6 |
| The zone's leases ended, and no other | 6.9 | 11.2 |
| Its actors ran: p50, p99, worst | 53, 61, 201 | 19.5, 26.6, 37.7 |
| The drain ended | Not in 95 | 40 |
| Heads read back | None in 100 s | 150,945 were right. 255 reads failed, nearly all with 503, and were not repeated. |

The second also had half as many store nodes again, so the gain is not the changes' alone. [The lost zone](lost-zone.md) has those.

**A third run was worse,** at de07cc1a on other machines of the second's sizes. Its 142,929 actors took 330 s to create, where 151,200 had taken about 250. The zone's ran after 22, 40 and 54 s, and the drain had not returned after two minutes, though no worker was listed as draining.
The 20,449 heads that were read back in time were right. The feed, which had changed in between, does not show in the new leader's profile. [Three ways to that](bugs/a-drain-that-did-not-return.md) were found later.

**A fourth, at 141576bd, has those fixes and was the best.** Its machines were quicker too, as creation took 143 s, so we cannot tell the shares.

| Seconds from the fault | Median | p99 | Worst |
|---|---|---|---|
| A new leader | 5.3 | | |
| The zone's 672 leases ended, and no other | 7.4 | 7.9 | 7.9 |
| Its 50,406 actors ran | 13.6 | 17.0 | 17.2 |
| Typical ones lost, with an interval of 5 s | 16.0 | 21.2 | 21.9 |
| Hot ones, which have no followers in the emulator | 28 | 62 | 76 |

The drain returned after 21 s, and all 151,200 heads were right. From the eleventh second the leader started 7,000 actors a second, with its eight cores 80% busy: a fifth of its profile was reads of heads, and a fifth calls to and from workers.

**At the default interval,** at 5fd57075, 2,025 workers had 150,000 actors, and the store had 36 nodes. When calm it took 65,500 commits a second on 136 cores, tunnels included.

| Seconds from the fault | Median | p99 | Worst |
|---|---|---|---|
| A new leader | 5.0 | | |
| The zone's 675 leases ended, and no other | 7.8 | 8.1 | 8.3 |
| Its 49,973 actors ran | 14.1 | 17.8 | 18.3 |
| Typical ones lost | 14.5 | 18.6 | 19.4 |
| Hot ones, without followers | 61 | 129 | 148 |

The drain took 22 s, three commits failed in the whole run, and all heads were right. So the store is no longer the limit. Of the 18 s, 8 pass before the leases end, and 10 are the leader's starts.
The next steps would be standbys that are made during those 8 s, of which there were 107, and starts in batches.

## The store

At f8d734b8, on nodes of two cores, with one client of four cores for every three: `fleet packs` and `fleet repair`.

| | 12 nodes | 48 nodes |
|---|---|---|
| Fresh packs of 4 MiB | 808 MB/s | 2,617 MB/s, or 81% of linear |
| A put's p99 | 0.8 to 1.4 s | 1.2 to 2.3 s |
| Repair of a node with about 3 GB | 34 s | 26 s |
| Commits' p99, before and during that | 40 and 42 ms | 41 and 87 ms |

The clients used most of their cores and the store under a third, so that throughput is a lower bound. Repair did not speed up with the nodes; its pacing has changed since.

The power of all 48 was cut under load, which dropped unsynced writes but kept direct ones. Puts went on within 11 s, and all 33,941 acknowledged packs were right. But not all nodes were `ready` within two minutes, and we did not record why. [A slow node's missed shards](store-under-stress.md#attempt-to-break-it-by-a-model-that-had-not-written-it) can do that.

### Again, with larger clients

At 8e3117f1, with one client of eight cores for every three nodes, and 16 puts at once from each. Three runs of 10 s.

| | 12 nodes | 48 nodes |
|---|---|---|
| Fresh packs of 4 MiB, MB/s | 820, 866, 716 | 2,910, 3,208, 2,859: 89% of linear by the medians, and 83% by the worst pair |
| A put's p99 | 0.5 to 0.7 s | 0.6 to 2.2 s |
| Repair of a node with 2.9 GB, once | 26.9 s | 12.7 s |
| Commits' p99, before and during that | 25 and 40 ms | 44 and 45 ms |

We first offered over twice as many puts at once. That **lowered** the throughput, to 630 MB/s and to 1,955 and 2,741, and a put's p99 rose to 6 and 11 s. The twelve nodes used 7 of their 24 cores then; we did not find what they waited for. Workers' windows narrow under such delays, and this client has none.

The power of all 48 was cut again under load, and they were started a second later. All 37,546 acknowledged packs, of 256 KiB and 4 MiB, were right. 27 puts failed, and none took over 5 s. All nodes were `ready` 74 s after the cut, which was 48 s after the load's end.

## Summary of deaths on version 5

Fourteen of the reference worker's agents ran on a worker of 8 cores with that share of the budget, which was then stopped. Others of that size took them, and nine machines of 2 cores held the store.
Links carried about 550 MB/s. Disks wrote 340, and had 24 GB free. Three runs of one death for each number of successors:

    fleet --admin admin.yaml --actors 14 --files 200 --languages c,node,python --calm 100s deaths 1 WORKER COMMAND

| Seconds lost: each run's median (worst) | Only ticks (3) | Idle (5) | Typical (5) | Hot (1) |
|---|---|---|---|---|
| Seven successors | 2.5 to 2.8 (6.2) | 1.7 to 2.2 (2.3) | 2.2 to 2.3 (**7.4**) | 9.5, **10.1 and 14.4** |
| Two | 2.6 to 6.5 (7.1) | 1.8 to 2.1 (2.9) | **4.4 to 4.9 (29)** | **20, 25 and 32** |

The hot agent waits 5 to 10 s for the upload of its cut, which fills such a link. Two such disks cannot hold every agent's copy and [mirror](../docs/thresholds.md#mirrors).

A typical agent with 1 GiB of memory and 2 GiB of files, alone on a local cluster of 8 cores, first answers 0.35 to 0.66 s after a cold restore begins. That is one sample in each language; the target is 0.7.
