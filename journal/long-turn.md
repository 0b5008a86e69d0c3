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

A second reader found two holes in the judge: an echo could stall for minutes, and a checkpoint could fail, without a verdict. Both are rules now.

### The store's memory

Heap profiles put that growth in Pebble's cache and memtables, which fill at about 8 MiB a minute here and end at 512 MiB. Go lets the heap reach twice what is live. So the rule was wrong for that figure, as the cache takes longer than a turn to fill.
The turn now takes the elder store's heap profile. It holds the rest of the live heap to the usual rule, and the cache and the whole process to the cache's size.
