# The whole fleet's commits

## The problem

The run with 2,000 workers had made no routine commits. Emulated actors now have a small memory that changes at the mix's rates, and their workers' real scheduler has them commit, compact and collect.
The target was the default cadence for ten minutes with every head checked. The first three attempts, on 42 store VMs of 4 cores and 21 emulators of 8, missed all of it.
The fourth met it; [the last section](#the-fourth-run) has its figures.

## Three attempts

| Attempt | What happened | Change |
|---|---|---|
| 2,016 workers, no actors | One group never answered again. The workers' start had made nodes suspect, and every probe of a suspect node read the same key, so 2,000 workers' probes were forwarded to three nodes. Each failure closed connections. The previous release has this too. | A probe reads a random key that its node holds, and backs off. Workers no longer race on our own store. |
| The default cadence | Overload at 80,000 actors and 37,000 commits a second, with 1,500 creations a second on top. Leaders were sending snapshots: 128 entries of log are a tenth of a second for a busy group. | A log keeps 5 to 10 s in memory. |
| An interval of 2.5 s | Seven minutes at 26,000 commits a second, while p99 crept from 50 to 700 ms. Then a collapse from which nothing recovered. | A read that is called off keeps its connection. Not yet tried at this size. |

We did not find what crept. The store's processors and data were flat, and its disks quick. An emulator's VM had 10,000 connections and had retransmitted 0.3% of its segments, so the tunnels are a suspect.
The collapse itself was plain: workers missed heartbeats, the leader asked for 1,100 to 2,000 standbys a second and cancelled them in mid-read, each cancellation closed a connection, and the handshakes kept the workers late.
96 workers shared each process, which real ones do not.

The check of the heads reached one VM's actors, and failed for 1,257 of them. The emulator had passed unsorted ranges to a function that needs sorted ones, and so left writes out of its cuts. A test now shows that failure
and its cure, but at this size no head has been verified. For the same reason the runs' packs were smaller than meant.

## What a commit cost there

390 commits a second for each core, against over 700 with four busy clients. A worker has about one commit a second for each of 42 nodes, so nothing is batched on the way in. Context switches took 22% of a node, and syncs 13%.
On three nodes of the running fleet, spacing the log's syncs by 4 ms and blobs' by 8 saved nothing. On three others, 8 and 15 ms, and 4 for Raft's messages, saved about a fifth. We left both out.

## The fourth attempt

It ran ec627d4, after [commit streams and admission](overload.md). Two rehearsals at an eighth and a tenth of the size chose the machines.

| Build, on three nodes | Commits a second | For each core |
|---|---|---|
| Streams | 10,500 | 800 |
| And memtables of 64 MiB, a larger cache and later compaction of level 0, on other VMs | 8,900 | About 1,000 |
| The whole fleet, on 24 nodes | 85,600 | 1,150 |

In the first profile Pebble's compactions took a fifth of a node and its lookups a seventh. Fewer, larger nodes helped too: a node's batches grow with its share of the commits.

| What it showed | Change |
|---|---|
| Reading all heads back left 19,000 connections on each node, whose limit was 20,000 files. Reads failed, and counted their copies as damaged. | A node keeps at most a quarter of its limit idle. A lack of descriptors is no damage. |
| A new client spent its six attempts on nodes of the frozen zone, since it prefers a node that it has not tried. | After a failure, untried nodes are only probed. |
| The leader restarted the actors of 100 workers at 600 a second. That is its 256 reads of heads in flight at 0.4 s each, which we inferred and did not trace. False alarms may also have used up the allowance for standbys. | It reads as many at once as there are workers. Not run at this size. |

## Tried for large packs and the tail

Both were tried together as uncommitted changes, in turn with the plain build on four VMs, twice each.

| Change | Result | Verdict |
|---|---|---|
| Write large blobs with `O_DIRECT` | 91 and 102 MB/s a core, against 74 and 76 | Left out. It is still not twice MinIO, and a hot actor's restore would read its newest packs from the disk. |
| Two batches of small blobs in flight to each node | p99 at 70% of the load: 83 and 233 ms, against 142 and 216 | Left out: the VMs' noise is larger than any gain. |

## The drain

It was prepared for 60 workers. Sixteen of 121 machines never started, and the wait used up the machine time, so it ran with 16 (a4aa07a).
The draining worker that we destroyed had been emptied within 7 s, since a drain takes workers roughly in turn. We had added a second victim that was not draining, for that case.
Its actors lost 4.7 s at the median. A new leader took about 2 s, and their cuts were about 1 s old, as workers of 2 cores stretch their cadence.

## The fourth run

2,000 workers with the real scheduler ran on 20 VMs of 7 cores, against 24 store VMs of 6 cores in three zones and three controllers: `fleet emulate`, and `fleet crowd 150000`. All settings were the defaults.
Bytes and `bandwidth` were scaled down 500 times, and no worker fetched as a follower. Traffic went through tunnels on the same cores. A p99 is the worst of any 50 workers in any 15 s.

| In the first nine minutes | |
|---|---|
| Load | 85,600 commits and 390 MB a second, none of which failed |
| The store | 74 cores. From the third minute its data stayed at 170 GB and its metadata at 13 GB, so collection kept up. |
| A commit, median and p99 | 130 and 930 ms |
| A typical actor's age, median and p99 | 0.76 and 2.5 s |

| In the tenth | |
|---|---|
| 100 workers freeze at once | Their 2,737 typical actors lost about 8 s at the median and **15.4 s** at worst. With 10 of 200 workers, the worst was 3.4 s. |
| 25 s later, a zone of the store freezes | 76,000 commits a second went on, and none failed. A typical actor's age was 3.4 s at p99. |
| Every head is read back, with that zone still down | All 150,000 had their acknowledged generation and the right pages. 202 had to be read again, as store nodes ran out of open files. |
