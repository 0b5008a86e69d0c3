# What a small commit costs the store

Real actors' commits cost the store 7 to 11 ms of processor time each, where a saturated store needs under 2. At 170 commits a second on three nodes, none shares anything with another.
One of 128 KiB caused 87 context switches on tmpfs, and 157 on ext4. `perf` showed no hot spot: a fifth in the kernel's scheduler, a ninth each in Go's scheduler, its monitor thread and syncs, and 7% in applying entries.
So the cost is in waking up, and then running with cold caches.

## Each change

Three nodes on tmpfs, on four cores of a busy machine, with `fleet --clients 75 --pack 128 --rate 170 load`. One run each; the same build's time varied by a tenth, and its switches by 2.

| Change | ms a commit | Switches | Kept |
|---|---|---|---|
| None | 5.1 to 5.4 | 88 | |
| `GOGC=800` | 5.4 | 87 | No |
| `GOMAXPROCS=1` | 4.9 | 52 | No: it caps a busy node |
| A swap and its deletions as one entry | 5.6 | 88 | Yes, for the round trip. No gain shows here, as few of this load's commits carry deletions. |
| And followers hear of a commit with the next heartbeat | 5.0 | 77 | Yes |
| And writes go to the leader | 4.9 | 78 | Yes. They already did at this rate, but not when they come together. |
| And calls are made in their callers' goroutines (`cork.Transport`) | 4.7 to 5.2 | 75 to 79 | Yes |
| And 2 ms of timer slack for Go's monitor thread | 4.4 | 49 | No: it needs `CAP_SYS_NICE`, and a guess at the thread |
| Instead, commits leave together every 40 ms | 3.5 | 41 | |
| **Every 80 ms** | 2.9 | 30 | Yes |
| Every 160 ms | 2.7 | 24 | |

I had expected the second entry and HTTP to matter most. Only arriving together did. The existing batches then do the rest: one call and sync for the packs, and one message and sync for all groups' entries.
So one Raft entry for several commits was not built; they lie in different groups anyway.

The wait is on the worker, which alone knows that nobody waits for a cut. The instants go by the wall clock, so that workers agree without a word; a wrong clock only loses the gain.
It adds 40 ms to an actor's age on average. A requested checkpoint ends the wait, and a move waits it out before its first cut. Cuts of over 4 MiB, and actors with an interval under a second, do not wait.
A fleet's node gets about 16 commits at each instant, over 14 fellows, so it should gain less. That was not measured.

## On a quiet machine with 32 cores

The nodes shared eight cores and one ext4 disk. Medians and ranges of three runs, f2397f1d against e9fd811d, by `fleet load` and `fleet packs`.

| | Before | After | Target | Worker before | After |
|---|---|---|---|---|---|
| ms for a routine commit of 64 KiB, at 110 a second, with the nodes' idle time | 7.9 (7.7 to 7.9) | 5.1 (4.6 to 5.2) | | | |
| s/GB, nine nodes, 4 MiB | 5.5 (5.0 to 5.8) | 5.4 (5.1 to 5.8) | 3.5 | 3.3 | 2.9 |
| Nine nodes, 1 MiB | 10.5 (9.9 to 11.2) | 10.7 (9.7 to 11.4) | 5 | 4.9 | 4.3 |
| Three nodes, 4 MiB | 4.8 (4.8 to 5.2) | 4.8 (4.6 to 4.9) | 4.5 | 3.7 | 3.4 |
| Three nodes, 1 MiB | 7.9 (7.8 to 8.0) | 7.8 (7.6 to 7.9) | 5 | 4.8 | 4.5 |

**Large packs cost the store as much as before.** A coded pack and its deletion still wake a dozen handlers and make 15 syncs. Making those wait for each other would hold a worker's upload window, and was not tried.
Nor was a lasting stream for shards, since sparing HTTP's goroutines between nodes had gained so little.

## Why `cork.Transport` stays

A review proposed to delete it, since the table above shows no gain in time. But it has since become the place of [the bound on handshakes](store-under-stress.md): four with a node at a time, each of which outlasts the request that caused it.
`net/http` can bound only all connections to a host, which would also bound the calls in flight. It may also read a request's body after `RoundTrip` has returned, and those bodies are pooled buffers. This is by reading; nothing was measured again.
