# One long turn, while every node is replaced

Stet is built for agents that work for 40 minutes without a pause, while a rolling upgrade replaces the fleet under them. That had never been run to its end.
A prototype in Python reached minute 39 on d18bb8b5, and replaced its last nodes only after the machine had run out of memory. `make test-turn` now runs it, and judges its own record.

## What runs

A local cluster has four workers, three stores, three controllers, two gateways and two egress nodes, in three zones. Each worker has a `bandwidth` of 2 MB.
Eight agents of `test/workloads`, in C, Node and Python, have 16 to 192 MiB of memory and 8 to 96 MiB of files. Two are hot, at 20 and 14 MiB/s, and two have durable connections.

- Beside each agent, a Python process reads one reply after another over one TLS connection. A reply takes 6 to 60 s, and each token carries a hash of those before it.
- Users ask each agent for its state every 2 s, through a balancer over both gateways. Each C agent also keeps an echoing connection. Each agent is asked for a checkpoint every 15 s, or 90 s if it is hot.
- Nodes are replaced as the manual says, round after round. A worker is drained, wiped, removed and started. Any other node gets SIGTERM, and is wiped and started once its process has ended.
- After every second replacement a worker dies. In half of those deaths a store or a controller, by preference the leader, is dead too.
- The last node of each role is an *elder*. It is replaced only in the last five minutes, so that a leak has time to show.

## Choices

| Question | Chosen | Why not otherwise |
|---|---|---|
| A mode of the checker, or a command | A command, on the checker's cluster and the benchmark's agents, deaths and echoes | The checker's witnesses are small C programs with streams of seconds, and its judge excuses whatever overlaps a fault. |
| One reply of 40 minutes, or many | Many, on one connection | No connection outlives its egress node. A stopping one resets it between two replies, and that is the only reset that the judge allows without a death. |
| How a worker's growth is seen | The elder is drained every few minutes, and sampled while it is empty | Its figures otherwise follow the number of its actors. |
| What counts as growth | A median of the last quarter that exceeds 1.25 times that of the second, plus a noise for each figure | The first quarter fills caches and histories. A figure that rises steadily from zero more than doubles. A leak of under a quarter and its noise in 18 minutes is not seen. |

Not covered: the deaths of gateways and egress nodes, which end connections by design; pauses and partitions; successors with new names or addresses; separate machines; agents of full size.

## Rehearsals

All ran on three cores of a machine whose load was 200 to 1,100, and whose disk others kept busy. So their times say little.

| Commit | Store | Minutes | Result |
|---|---|---|---|
| Before 684767ae3 | Own | 1.4 | **Failed.** The benchmark took a late listing of the dead worker for a slow kill. A listing waits for a dead store, so the turn no longer times it. |
| Before 684767ae3 | Own | 5 | Passed. One hot cut was 16.6 s old at a death: the disk had stalled for 8 s, and the engine then waited before its next attempt. |
| Before 684767ae3 | S3 | 4.3 | **Failed.** A kill took 2 s to cut the link, so two agents answered after their "death". The benchmark then read them while they were still starting, with no restored generation. The turn now freezes the node first, and the benchmark waits for `running`. |
| 15aed6ecc | Own | 24.6 | **Failed:** a store node's memory went from 261 to 434 MiB. All else held, through 25 deaths and 24 drains. Seconds lost: 6.0 at the median, and 26.7 at worst, when single steps of a rebuild took 6 s. |
| 6c03bdd60 | S3 | 24.4 | **Failed** for the same figure, 294 to 463 MiB, under the same rule. All else held, through 17 deaths and 17 drains. Seconds lost: 6.8 and 23.0. |

A second reader found two holes in the judge: an echo could stall for minutes, and a checkpoint could fail, without a verdict. Both are rules now.

### The store's memory

Heap profiles of the last rehearsal put that growth in Pebble's cache and memtables, which had 6, 34 and 126 MiB after 2, 5 and 19 minutes, and end at 512 MiB. Go lets the heap reach twice what is live. So the rule was wrong for that figure, as the cache takes longer than a turn to fill.
The turn now takes the elder store's heap profile. It holds the rest of the live heap to the usual rule, and the cache and the whole process to the cache's size.
So on a store it no longer sees a leak of up to 512 MiB inside Pebble, or of up to 1 GiB outside Go's heap.

## The whole turn, on b3655e5b9

**The run on `--as-s3` passed, and that on Stet's own store failed.** Each ran once. Both ran side by side on six cores, of a machine whose load was 200 to 400.
The checks of earlier releases shared those cores until minute 24, and the linters until minute 31. So the times are those of a crowded host, and the growth rule has a high baseline.

| | Own store, `--seed 6501` | `--as-s3 --seed 6502` |
|---|---|---|
| Length | 40 min 2 s | 40 min 17 s |
| Replacements, of all 14 nodes | 77 | 71 |
| Drains | 44 | 41 |
| Deaths of workers, stores and controllers | 48, 15, 12 | 46, 10, 13 |
| Work or connections that a drain or a replacement cost | None | None |
| Work or connections lost without a death | **Two agents, once** | None |
| Acknowledged checkpoints, and how many were lost | 1,002; none | 969; none |
| Wrong bytes, or agents whose own check failed | None | None |
| Users' requests, and how many failed | 9,852; none | 9,772; none |
| Requests to the model, and how many were repeated | 547; two, both at that loss | 562; none |
| Failovers at the deaths | 152 | 110 |
| Seconds lost: median, p99, worst | 3.8, 18.5, 19.1 | 3.2, 9.9, 10.7 |
| The cut's age at a death, in seconds: median, worst | 0.5, 1.6 | 0.5, 1.6 |
| Pauses, sampled each second, in ms: p99 | 44 | 40 |
| Growth | **One figure broke the rule** | None |

So both miss the target of 5 s at p99 here, and nearly all of that is the time until the agent works again.

| Medians of the second, third and fourth quarter, in MiB | Own store | `--as-s3` |
|---|---|---|
| The elder store's disk | 1,448; 1,405; 1,607 | 1,355; 1,508; 1,536 |
| Its memory | 461; 554; 460 | 409; 631; 512 |
| Its live heap outside Pebble's cache | 81; 83; 76 | 75; 101; 102 |
| The elder controller's memory | 47; 56; 61 | 46; 52; 57 |
| The emptied worker's memory | 279; 247; 302 | 432; 385; 370 |
| Its disk | **298; 535; 481** | 378; 211; 489 |

The controller's memory rose in every long run, here by about 0.7 MiB a minute. That is within the rule's noise, and was not traced. Only a longer run can tell whether it ends.

### What went wrong on the own store

1. **A living worker lost its lease,** in minute 11, 0.6 s after another had been killed, and came back a second later. Its two hot agents failed over, lost 2 and 3 s of work, were silent for about 20 s, and asked again for their replies.
   The whole machine was stalling then: starting a sandbox took 5 to 11 s, and a start in a third cluster took 24 s. That is the likely cause, and it is not shown. The worker logged nothing in those seconds.
   For a moment, `last_loss` of one of them named its last generation, before it named the follower's later cut.
2. **The emptied worker's disk broke the growth rule.** Its 17 samples were 432, 474, 741, 713, 298, 371, 600, 162, 162, 534, 785, 613, 466, 480, 772, 608 and 423 MiB, which show no trend.
   The worker is not done deleting 5 s after its drain, we think, and four samples a quarter are too few for such a figure. The rule was left as it is, and can fail again for this reason.
3. **One failover waited 15 s for a follower's cut,** in minute 28. That broke no rule. The successor was ready after 1 s, but the leader probed a holder that had no lease and answered every time, until `cutPatience` ended.
   A worker had been removed 15 s earlier, and its successor started under the same name and address. The simulator shows the same wait: the leader kept the removed node as the actor's holder, and probed its successor. [That is fixed](bugs/a-failover-waited-for-a-removed-holder.md), and the turn was not run again.

## Earlier releases, against b3655e5b9

| Check | Result |
|---|---|
| `test/check/earlier.sh` from d18bb8b5, 5cecbc3 and ddd961b | All opened whole, after `down` and after a kill of every node |
| The same from eef90c09, 235eed42 and 3e6ac60 | **The first runs failed:** two ran at once on a tmpfs of 10 GB, and the earlier release refused a move for lack of room, before the upgrade. Run one at a time, all opened whole. |
| The six tests of stored fixtures, in `snapshot`, `engine` and `store` | Passed |
| d18bb8b5's `TestShellExamples`: its README, tutorial and four pages | Passed, with no step of the changelog needed |
| d18bb8b5's `TestPackagesAndTheirManuals`: its examples for curl, Python and TypeScript, and its packages' own checks | The examples passed in both of two runs. **In the first, the Python package's check reached its limit of 180 s,** after 26 passed tests and no failed one, while starts took 5 to 24 s on the overloaded machine. In the second it passed in 87 s. |

Those tests were built at d18bb8b5, and given the new binary in `STET_BINARY`. All six releases had also opened whole on 15aed6ecc or the commit before it.
