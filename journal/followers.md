# Keeping packs on the likely successor

## Problem

Sixteen agents with 1 GiB of memory and 768 MiB of files ran on one 8-core machine, which was cut off. Three such workers took them, and three 4-core machines held the store.
The links were tunnels of a few hundred MB/s. Idle agents answered in about 2 s, but typical ones needed 3 to 12 s for their memory to arrive, and were then slow for as long again.
The same rebuild took 0.3 to 0.6 s on a move's target, which has the data.

On one machine the transfer was half the processor time of [the wave](wave-of-rebuilds.md). A restore also fetches dead bytes: 160 MB for a typical agent whose live pages store in 66.

## Options

| Option | Memory | Bytes while all is well | Outcome |
|---|---|---|---|
| Fetch everything at the first missed heartbeat | None | None | Built (`3cc6a9d`), and still what happens without a copy |
| A frozen copy that follows each commit | Twice the fleet's | Every commit, once | Not built. A mounted volume cannot change under its copy, so it would be rebuilt for each generation |
| Decoded pages in the successor's memory, as in a move | Twice the fleet's | The same | Not built for failovers. With MinLZ, decoding is the smaller part of a fill |
| **Packs on the successor's disk** | Page cache only | At most every commit, once | Kept (`9cd2bc9`) |

| Seconds after the death, over seven typical agents | Deaths | First answer | At 90% of its rate |
|---|---|---|---|
| No copy | 3 | 3.5 to 12.6 | 3.5 to 29, median 17 |
| With followers, for the five that had one | 7 | 1.4 to 2.6 | 1.4 to 18 |
| All followed, and misses made cheaper (`20c8eaa`) | 10 | 2.0 at the median, 5.1 at worst | Seconds lost: 3.6 and 44 |
| Busy actors' copies get room first (`02ead66`) | 8 | 1.6 and 2.3 | Seconds lost: 2.2 and 5.7 |

The last two rows had other actors, and so another spread over the successors: in the first, half of them went to one. We did not find the cause of the 44 s.

The copies took 0.5 to 6.6 GB on a worker, about 0.8 GB an agent. On a 10 Gbit/s network, with one actor for each successor, the transfer should fit in the lease's wait
without them; we had no such network.

## Choices

- **No state.** A table of followers would have to outlive the leader, or each election would refetch the fleet's data. Rendezvous hashing needs none, and 150,000 actors on 2,000 workers are
  300 million multiplications a round, outside the leader's lock. It ignores load, so placement may still overrule it.
- **Whole packs.** Copying only live frames means decoding the index at each update. The manifest alone lists the packs, and they are read in large pieces.
- **Unverified.** A restore checks each frame anyway, and turns to the store for one that is wrong or missing.
- **Seldom.** An update aims at 16 MiB. An idle actor's small packs are mostly dead by then, and are never read.

## What went wrong

Hot actors were left out at first, as their copy would always be out of date. It is not: they commit twice a minute. And the typical Node and shell agents were placed
without a copy in all seven deaths, and took 2.4 to 4.4 s to answer. We think that they counted as hot, which begins at 10 MiB a second.

A drain of 75 actors filled one small disk. The copies of actors that had arrived were not dropped with the others, and followers measured their share by free space that volumes were owed. Both are mended, and that drain was not run again.

The copy did not end the climb, since a miss cost nearly as much from it as from the store. [That was the block server.](wave-of-rebuilds.md#the-climb)
