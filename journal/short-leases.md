# Sure of a death in 1.5 s

## The problem

The 5 s lease was the largest of the three waits after a host's death. Shrinking the constant to 2 s left it little slack: only the leader
granted it, an election takes 1 to 2 s, and the store, to which a worker then turns, can stall for 1.5 s in an election of its own.

## Options

| Option | Result |
|---|---|
| A 2 s lease from the leader | Measured earlier: 5.2 s to the first answer with an eager restore. Every election sends the whole fleet to the store. |
| Replace the leader's grant with a majority's | Designed, not built. A restarted voter forgets its seals, so it has to learn from etcd or the store that a lease is still open before it votes: one more dependency in an outage. A leader of the last release would also end such a lease without sealing any voter. |
| Keep the 5 s grants, and **add** a promise to stop 1.5 s after the last heartbeat that a majority answered | Kept. |
| Fence at the edges: the successor is heard once every gateway and way out knows the new epoch | Reasoned only. An actor's traffic can leave straight from its worker, and then the edge is the dead worker itself. It also makes each gateway's death a wait for every failover. |
| Let the successor run while its traffic is held | Reasoned only. It may run only after the swap, so a false alarm would roll back a live actor, and the alarm comes at 0.5 s. A frozen copy gains nearly as much and can be dropped. |

The kept design only ever shortens what the old one allowed. So a leader that knows nothing of votes is still right, a cluster of mixed releases needs no
switch, and whatever the voters cannot prove falls back on the 5 s rule. The store's record did not change.

- **The promise travels in the heartbeats**: the voters' names, the term, the last renewal sent to the store, and how long that may still run. A new leader
  gets all that from any majority, so it need not wait a lease from the start of its term.
- **A forgotten seal.** A worker counts the votes of a restarted controller only after a grant, from the leader or the store, that it asked for after meeting that
  run. A closed lease gets no such grant. The first idea was that a voter abstains for 5 s after its start; that made every new cluster slow for 10 s.
- **A forgotten vote.** A voter's testimony has its uptime, and the leader assumes a vote just before its start.
- **A worker without votes or store** is frozen, yet could keep its actors through the leader for ever. It now stops renewing.
- **A planned restart** first renews in the store, which needs no votes for 5 s.

## Figures

A local cluster on a shared 32-core machine, one small Python server, and a request sent to the gateway at the fault. One run each, at a load average of 90 to 190.

| Fault | Answered after | With the 5 s lease |
|---|---|---|
| Worker killed | 1.6 s | 4.9 s |
| Worker cut off | 1.8 s | 5.9 s |
| Worker paused with its actors | 1.9 s | 4.5 s |
| Worker, leading controller and a store node killed, five times | 1.8 to 2.6 s | 6.3 to 6.7 s without the store node |

The seeded test (`internal/control/lease/vote_test.go`) runs one worker, three voters and changing leaders with a clock 1% slow. It passed 1,500 seeds, and caught four planted bugs
by seeds 1, 5, 30 and 115: heartbeats that hide a renewal in the store, a seal that does not hold, no vote assumed before a restart, and a restart that looks like the same run.

### An hour on bad hosts

Three 2-core machines held a controller and a store node each, beside four spinners. Two 2-core workers ran 12 agents each, four of which never rest, and two spinners. Every machine lost 1% of what it sent, and delayed the rest by up to 100 ms.
Every 100 s one controller or store node was killed or paused for 30 s.

| Build | Minutes | Faults | Failovers | Freezes | Renewals with under 0.5 s left |
|---|---|---|---|---|---|
| `dc6940f` | 55 | 33 | 0 | 0 | 0 |
| `2263a05` | 63 | 38 | 0 | 0 | 1, with 0.35 s |

## What went wrong

- With the leader dead too, the actor ran after 2 s and was answered after 6. The gateway's stream of routes hung on the dead controller until HTTP/2's pings gave up.
  The leader now sends an empty message four times a second, and the gateway dials anew after a second's silence.
- A follower failed the renewals that it held for the old leader. Workers then backed off for 0.8 s, and the new leader does nothing before they report. It now passes them on.
- One call for each heartbeat cost a controller about 135 µs, which would be 1.4 cores at 2,000 workers. They now travel on a stream.
- TCP doubles its timeouts, so after a gap of 0.6 s the next try came at 1.4 s. The connections to controllers now use linear timeouts.
