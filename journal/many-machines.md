# Version 5 on many machines

## The questions

One machine of 32 cores shares a kernel, a disk and a page cache among all nodes, and its links are loopback. That left these open.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| What do the reference worker's agents lose when their followers and the store are across a link? | A hot actor's cuts, and the upload at its adoption, cost nothing on loopback. Successors share the dead worker's cores. | Three workers of 8 cores, and a store that is large enough to code |
| What is a drain's blackout? | On one kernel a move waits for its source to give up its device numbers. | The same |
| Do 60 workers with 4,500 real actors drain at once without loss, also if a zone is lost meanwhile? | It holds a few hundred real actors. | About 140 small workers |
| Do 150,000 emulated actors that commit outlive a zone? | The leader, the store and the emulator starve each other. | 34 machines of 8 cores |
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
The 20,449 heads that were read back in time were right. The feed, which had changed in between, does not show in the new leader's profile. We did not find the cause.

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
