# One commit for each actor, or one for each node

## The problem

150,000 actors that are saved every 5 s make 30,000 commits a second, each a pack and a swap. On S3 that is a large bill, and on our own store a large load.
The design estimated $9.5M a year, against $0.13M for one pack and one swap for each node.

## The rival

Commit af9dd74 has it, as `internal/batch`: an object store laid over the real one, so that the format above it did not change. `STET_COMMIT_WINDOW` turned it on.

A head is granted to one session of its node, and its later values live in that session's record. After each window the node stores its actors' small packs as one bundle,
and swaps the record once. Anyone else who changes a head first seals the record. A live node then opens a new session and has each head granted again.
A handover bypasses the batch. The leading controller deletes a bundle once no head has a pack in it.

## Figures

`BenchmarkCommits` of that commit: four writers' repositories of 75 actors each, saved every 5 s for 100 s, against three store VMs of 2 cores. 60% of the actors
added 16 KiB each time, 36% rewrote 128 KiB and 4% 2 MiB. Each column is one run, on machines of its own.

| | For each actor | Window of 250 ms | 1 s | 4.5 s |
|---|---|---|---|---|
| Upload and commit, p50 and p99, ms | 17 and 58 | 181 and 355 | 608 and 1,136 | 2,799 and 5,151 |
| Takeover of a node's 75 actors, to open generations, ms | 116 | 534 | 510 | 454 |
| Puts and listings for each commit | 2.13 | 0.59 | 0.26 | 0.16 |
| Gets for each commit | 1.13 | 1.52 | 1.52 | 4.49 |
| The store's processes, cores | 0.74 | 0.47 | 0.32 | 0.36 |
| Stored after collection, MiB | 635 | 801 | 810 | 810 |
| Stored once the busy 40% of actors are removed, MiB | 59 | 755 | 809 | 810 |
| Gets for one collection of bundles | none | 604 | 604 | 604 |
| A year of 30,000 commits a second, extrapolated | $10.5M | $3.4M | $1.8M | $2.5M |

The bill is at $0.005 for a thousand puts or listings and $0.0004 for a thousand gets, without storage or the collection of bundles. Both designs pay up to $3.9M
more for full packs, if every node sends 100 MB/s. The gets at 4.5 s are inflated: a swap that waits longer than 1.5 s is retried, and reads the head.

The checker, on a shared machine. A cluster of old and batching nodes together was not tried.

| Design | Seed | Faults | Broken | Silence around a failover, median and longest |
|---|---|---|---|---|
| For each actor | 11 | 109 | None | 7.1 and 15.4 s |
| Window of 250 ms | 11 | 109 | None | 6.9 and 8.6 s |
| For each actor, a later build | 12 | 120 | None | 5.5 and 21.5 s |
| Window of 1 s | 13 | 100 | None | 5.3 and 22.1 s |

## The choice

We kept a commit for each actor, and deleted the rival.

- The window adds to the age of every cut, which is the number that matters most. It also adds to every acknowledgment, and so to each durable reply.
- A quiet actor's few live bytes hold whole bundles: 13 times the storage here. A suspended actor would hold them for ever. Curing that needs a compactor that rewrites the heads of actors that it does not own.
- Collection reads every head in the fleet.
- One fork, or one removal, seals the record of all 75 neighbours.
- An older build cannot read a granted head. That keeps it from passing an unsealed record, but batching could begin only after every node had been upgraded.
- Our own store has no price for a request, and batching saved at most 57% of its processor time.

On Amazon's S3 at this scale, batching wins on money, by $7M to $9M a year. The cheaper lever there is a longer `--interval` for quiet actors.

## Wrong guesses

The estimate of $0.13M counted two puts for each batch and nothing else. Each actor's sweep still lists its own prefix, which S3 prices as a put, and compaction still reads.

Our first window counted from the start of a batch. In a test with a window of 1 ms the batches ran back to back, and a takeover from the live node hung; we took it that the seal's swap never won. The window now begins when a batch ends.
