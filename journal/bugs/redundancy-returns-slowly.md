# Redundancy returned slowly

**How it showed.** After six minutes of saturated links, 16 of 30 store nodes were `catching-up`, one with 482 shards missing, and 3 to 9 kept falling back into that state for 40 s afterwards.
[Earlier](../store-under-stress.md), a slow node had rebuilt 2.6 shards a second, and a dead one's 3 GB had taken 34 s among 12 machines and 26 s among 48.

| Cause | Fix |
|---|---|
| Each of a holder's four turns rested for its own length, and again for each 2 ms of the processors' worst recent lag, up to 1 s. That is four shards a second on a busy machine, whether or not rebuilds are to blame. | One rest at most |
| A turn lasted until its shard was synced, so four shared a sync at best. | It ends before the write, and 32 can wait for the disk. Only one of them at a time queues ahead of uploads. |
| A dead node's shards rested if commits took 8 ms, which on some machines they always do. | Only the delay beyond the usual counts. That is learnt while the node rebuilds nothing, and is 50 ms at most. |
| Builders were drawn at random and kept their orders, so the slowest or unluckiest set the time. | An order that has no turn within 0.5 s is drawn again. |
| A missed shard was told on the next beat of 0.5 s, and after the slowest answer of the last. The three nodes of its group were `catching-up` until then, but not while the notice was under way. | It is told at once, to each holder apart, and counts until it is answered. |

## Figures

One run each, of processes on four cores of a busy machine, with `test/fleet/with-store.sh`. Every pack was read back right. Only the handing back was measured by itself.

**Missed shards.** One of nine nodes on ext4 was stopped for 250 ms in every 280 through 730 puts of 1 MiB, and then for 20 ms in every 60, with 30 puts a second for the first 6 s.

| | Before | After |
|---|---|---|
| From the burst's end until all were `ready` | 14.0 s | 4.3 s |
| Those later puts, median and p99; without a backlog, about 20 and 76 ms | 20 and 86 ms | 31 and 150 ms |

So puts pay for it, at least where all nodes share the cores and the disk.

**A dead node** with 63 to 75 MB of shards, on tmpfs, by `fleet repair`. So that each node brings a resource of its own, `tc` held what its ports sent, and what they took, to 20 Mbit/s each.

| Seconds | 12 nodes | 24 | 36 | 24, of which one is stopped for 60 ms in every 90 |
|---|---|---|---|---|
| Before | 19.4 | | 11.0 | |
| Without handing back | 17.1 | 13.0 | 14.9 | 15.1 |
| After | 16.5 | 11.0 | 8.7 | 11.6 |
| The links' limit | 12 | 6 | 4 | |

Commits' p99 was 270 to 380 ms during all of these, before and after. So this gains little where links are the limit, and repair is still not in step with the nodes.
One to three seconds of each run go to the removal itself. Among 36, the idle nodes alone take about 1.6 of the four cores, and some calls were cancelled and made again in the next pass.

Without the cap, twelve nodes with about 225 MB each took 3.3 and 2.4 s before, with a p99 of 67 and 109 ms, and 2.4 and 2.3 s after, with 113 and 74.

## Options only reasoned about

| Option | Against |
|---|---|
| Call a node `ready` while it lacks only fresh shards | `ready` is what lets an operator take the next node down |
| Wait for the last shard of each pack | A frozen node would hold up checkpoints |
| Have others compute a holder's missed shards, as for a dead node | It would spare the holder's link four fifths or more. It is the next step if that link is the limit |

**Tests.** `TestANodeRebuildsItsShardsWithoutWaitingForEachSync` fails without the fix. The rules for rests, handing back and notices each have a test in `internal/store/shards`.
