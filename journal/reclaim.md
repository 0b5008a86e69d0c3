# Three times the agents, by the kernel's reclaim

**The problem.** A waiting agent kept all its memory, though it touched a quarter and every page was saved. A prototype that squeezed each to a quarter fitted 3.7 to 4 times as many, but every move, wake and restart brought it all back, and each full garbage collection took seconds. [The manual](../docs/density.md) has what was built.

## Who chooses the pages

| Option | Verdict |
|---|---|
| Faults from local packs | Reasoned. It saves swap's writes, but a dead worker stops every actor |
| Read the accessed bits, and `MADV_PAGEOUT` the saved pages without one | Reasoned. It is exact, and the same in both versions of cgroups. But pages that go to a disk keep their memory until the group is reclaimed anyway |
| **Reclaim the group** | Built: `memory.reclaim`, or in version 1 a lower limit for one write. It also takes page cache, and cannot spare shared memory, so an actor with much of that is left alone |

"Saved" is therefore a matter of time: an actor must have been calm for 6 s, and cut since.

## How much

A model in `policy_test.go` uses 200 of 512 MiB every 20 s, or all of it every minute. These are its slow uses of 100.

| Policy | Model | Real agents, swap file |
|---|---|---|
| Faults run up a debt, during which nothing is taken. The share grows by half with each debt, and decays steadily | 22 and 49: the decay undid each lesson | Not run |
| Always an eighth, with a respite that doubles (b97b0428, `tried/fixed-eighth`) | Within 15 and 20 | Node kept 200 of 391 MB at 566 faults a second: an eighth is below its working set, so it swung. Python kept 53 of 525, with steps of 155 ms against 25 |
| **A quarter that grows by half at each overdraft, and shrinks in steps with a patience that doubles** | Within 15 and 20 | Below |

Density and quick collections exclude each other for an agent that collects every minute or two. The policy then gives up the density.

## Figures

Node and Python agents that hold syntax trees, stream a reply for 10 s and then take a tool step. Four of each ran for 90 s beside twins on a worker without reclaim, on 16 cores with cgroup v1. These are single runs, beside a second cluster that shared the disk. The policy was changed once after seeing these agents, so they are not untuned.

| Swap | Agent | Anonymous MB, and the twins' | Median step in ms, and the twins' | Worst step | Median pause, and the twins' |
|---|---|---|---|---|---|
| A file | Node | 118, 388 | 158, 97 | 2,414 | 6.4, 5.3 |
| A file | Python | 359, 525 | 96, 26 | 2,396 | 4.9, 4.1 |
| zram, lz4 | Node | 180, 384 | 111, 117 | 201 | 5.9, 5.2 |
| zram, lz4 | Python | 109, 524 | 42, 29 | 78 | 5.6, 4.1 |

- **Three times is met by Node on a file before slack (3.3, and 2.9 with it), and by neither pair.** On the file one Python agent came down to 95 MB, and three stayed at 446. We suspect the shared disk, since six of six came down without that neighbour under the earlier policy, and did not find out.
- With zram the pair is 3.1 times smaller before zram's own memory is counted. That could not be told from the second cluster's. A fault costs so little there that a budget in faults is too strict: stall time would be the better measure, but PSI is often off.
- With zram, eight agents peaked at 146 MB each through a restart, 153 through moves and 230 through a death, of 454. All checks passed.
- With the file, twelve took 15 s to be saved after a restart and 40 s to drain, at 78 and 205 MB each. In the later run eight moves had not ended when the driver's time was up, and in the earlier one the death had not. Neither was explained.

**Seconds lost did not hold in the one comparison.** That second cluster was `stet bench` at half size, with 13 agents that all fail over to one worker. With zram it lost 9.1 s at p99 and 4.5 at the median, against 3.6 and 2.9 without reclaim. Pauses were 10 ms at most.
The first cluster's moves and death ran on the same kernel meanwhile. A failover then also loaded every mostly swapped actor on demand, even one that had just woken, which it no longer does.

## Keeping cold pages cold

A cut notes the 256 KiB chunks with most pages in swap, as many as hold what is there. A bitmap of pages would add 16 KB to each commit of a 500 MB agent, which sends about 40. A bare count would page out an arbitrary part of an actor that works.

- An actor that rests takes no cut, so its generation would say that all was resident. Going to swap now counts as a change.
- A move on demand is over long before its load is. The first drain under emulation left actors unsaved for 2.5 minutes, so a move now waits for the loads before it.
- **Not solved:** after a worker's restart the first cut reads all of swap, and actors are unsaved until then. By arithmetic that is over a minute for 170 GB at 2 GB/s. Only tracking that outlives the worker would spare it.

## Why overcommit does not kill

Waking changes no actor's size, and all sizes fitted memory and swap before. So it is enough that the kernel may swap, which is why version 2's swap stays open, also through a worker's restart, against [the earlier choice](swap.md). The limit on the sum then rests on the worker's arithmetic, which takes the lesser of two readings so that a page on its way out is not counted twice.

`mlockall` would keep a role resident in both versions, but Go could then return no memory. The worker's cgroup does it instead.

`test/kernels/density.sh` ran eight agents of 646 MiB on machines of 1,721, with cgroup v2.

| Stage | Result |
|---|---|
| Start on 6.12 with zram; drain to 7.3 with a swap file | No kill, and none of the worker's pages in swap |
| All check and rewrite every page at once | The same, and all right. It took 19 minutes on three shared cores |
| A restart of the worker | All ran on. Their first cuts had not ended a minute later, when the run was broken off for time |
| A death, by hand: the worker's whole cgroup was killed | All eight came back at once on that machine from their last generations, and were saved again. No kill |

A later run, at f7a93a07e, reached the end in 27 minutes on six shared cores. **The stage in which all wake was skipped for time, so no one run has had every stage.** No kernel killed for memory, and none of a worker's pages went to swap.

| Stage | Seconds | Result |
|---|---|---|
| Start on 6.12 with zram | 267 | 4,786 MiB in swap |
| Drain to 7.3 with a swap file | 376 | It twice reported a wait for memory. One agent was unsaved for over a minute |
| A restart of the worker | 334 | No loss, but **all were unsaved for over 5 minutes**, and the worker was listed as not answering for a time. It renewed its lease of 5 s with as little as 137 ms left |
| A cut of power, and recovery on 6.12 | 152, with the boot | All came back from their last checkpoints or later. They were unsaved for 2.4 to 4 minutes from the cut of power |
| All check every page | 277 | All right |

Two earlier runs failed, for [reasons outside the product](testing-stock-kernels.md#later-runs).

A first machine of 1.5 GiB stopped at six agents of ten: its kernel and worker take about 600 MB. The brake has been seen only in unit tests, and no real dm-crypt device or zswap was tried.

## A second reading, by a model

It found that a brake could land on an instance that had just ended, which is fixed. It also noted that the brake holds an actor that is about to free memory, for as long as the swap is full and no worker takes it. That stays: the alternative is a kill.

## A reading of the later commits

It covered the commits on reclaim, cgroups and restores after 851cebb1, by reading alone, and found no new way to kill an actor or leave it slowed. It noted these, of which the first two [are fixed](bugs/just-over-its-limit-an-actor-ran-unsaved.md):

- With cgroup v2 a cut is refused at any excess over the limit, but the kill comes only at 8 MiB and 256 KiB for each processor. An actor with pages in swap that stays between the two runs on unsaved, with an error that says to raise `--memory`. 6890a176f widened that gap from 8 MiB, to 16 on 32 processors and 56 on 192.
- `AllowSwap` notes its new value before it writes it, so a failed write is not repeated.
- 782f9d35f, by which a swapped actor's failover goes by what it has changed, came without a test.

## Why it is off by default

It was on wherever the swap was private. An upgrade would then have overcommitted every host that happens to have zram, and nobody would have chosen that.

| Against the default | Evidence |
|---|---|
| More seconds are lost at a death | 9.1 against 3.6 at p99, in the only comparison |
| Actors are unsaved after a worker's restart, and so in each upgrade | Over 5 minutes under emulation; over one by arithmetic on real disks |
| Two runs on a swap file did not end in time | Not explained |

Whoever wants the density has to set the swap up anyway, and now adds `swap: private`.
The restart stays a known issue. To spare its reading, the tracking of writes would have to outlive the worker, together with the pages that it has reported and no commit has taken. That was not built.
