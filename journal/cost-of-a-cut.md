# What each cut costs, and what does not lower it

**Aim.** 15 thousandths of a core for an idle or waiting agent, and 70 for a typical one, all roles together. **Cheaper cuts did not get there.** A cut's cost hardly fell; what an idle agent gains is from being cut less often.

`stet bench --cost` measures this, less an empty cluster. That takes 275 to 330 thousandths by itself and varies by a tenth, so use many agents. Let them rest for 20 s first: after 3 s, first saves and followers' first copies still count.

## Where it goes

`perf` on three cores of a shared Xeon, at a cadence of 0.63 s. An idle agent's cut cost its worker 12 ms and made over 1,000 system calls, 200 of them reads of the kernel's memory. A typical one's, with 7 MB, cost 65 ms.

| Share of the worker | Idle | Typical, 1 GiB |
|---|---|---|
| Encoding, checking and hashing | 10% | 36% |
| Reading pages | 6% | 9% |
| Scans of page tables | 6% | 8% |
| Naming mapped files | 4% | 1% |
| Index, records and head | 12% | 7% |
| Sending | 2% | 7% |
| Go's scheduler and monitor | 7% | 6% |
| Go's collector, and growing stacks | 7% | 6% |

The rest is in parts of under 3%. A typical agent's worker takes 110 thousandths, of which 60 are work on bytes, and its stores about 35. So 70 needs fewer bytes or a slower cadence.

## The most that each idea could gain

A throwaway build changed its variant every 5 s, for twelve idle agents, in four rounds. Differences under a twentieth are noise.

| Variant | Worker, ms a cut | Stores, thousandths |
|---|---|---|
| None | 13.3 | 234 |
| All cuts begin together | 12.2 | 238 |
| One processor for the worker's Go, which ends nearly all hand-offs | 12.1 | 232 |
| No rush | 12.4 | 227 |
| `GOGC=400` | 12.8 | 240 |
| 2 ms of timer slack for Go's monitor thread | 12.7 | 209 |

**We had expected a quarter from batching and hand-offs, and they hold under a tenth.** On 32 cores they may hold more. The slack saves a constant for each process, which a busy store would not notice, and was left out again.

| Tried alone, for each GiB | As it is | With the kernel's quick scan, and then a full one of what it finds |
|---|---|---|
| The pause's scan | 1.5 to 1.8 ms | 0.7 to 0.8 |
| Protecting | 1.4 to 1.8 ms | 0.9 to 1.2 |

That is 2 to 3% of a typical agent, and rests on the kernel's reporting freed page tables, which 6.12 did only late. It was not built.

## What was changed

Each gain is the part's share of the profile before, and so an upper bound. None shows alone in the totals.

| Change | At most |
|---|---|
| Files of `/proc` and cgroups are read in four calls, and not eleven | 4% of an idle cut |
| A goroutine encodes four frames or more | 2% |
| A mapped host file is looked up once | 1% |
| A block server with a trickle of writes no longer collects and unmaps itself every 10 s, or wakes four times a second | Half of its 0.9 thousandths |

## Results

| Thousandths of a core for each agent | Before | After |
|---|---|---|
| Twelve busy agents that write 1 MiB/s, the whole cluster included, d18bb8b5 against this; one run | 61 | 60 |
| Eight waiting Python agents at 2.5 s, less an estimate of the empty cluster; one run | | About 14 |
| 24 idle agents, 605e9d0e in turn with 4f1a011f | 104, 75, 57 | 70, 61, 28 |
| Six typical agents of 1 GiB, the same | 414, 211, 216 | 218, 223, 194 |

The last two rows are poor measurements. Five clusters shared one disk, so the store stalled and cuts went to followers. **We have no clean run of either target, and none with `--as-s3`.**
