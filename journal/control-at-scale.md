# One leader for 2,000 workers

## The problem

2,000 emulated workers that joined at once [locked up a controller](fleet-drain.md#2000-emulated-workers), with 19,500 connections.

Reading the code showed four ways in which slowness fed itself. We cured them together, and did not measure each.

| Cause | Cure |
|---|---|
| A renewal that was 400 ms late made a new transport, and the old connection stayed for a minute. | A client keeps one connection to each controller. A late renewal only changes which it uses. |
| `net/http` dials once for each request that finds no connection, as a thousand forwarded renewals do after an election. | `rpc.Pool` has one dial for each address at a time, which outlives the request. |
| An unanswered worker asked 2.5 times a second in each way, and again at each piece of news. | From the third try it asks 1.25 times a second, and news waits for the renewal under way. |
| The leader read each silent lease's record every 400 ms, with no bound, from the store that the workers had fallen back on. | 128 reads at once, and one waiting for each lease. Seals never queue. |

Closing each rotated transport, the first idea, would have bounded the descriptors but not the handshakes. That was only reasoned about.

## Sharing the load

In a profile of the calm leader, the handler of renewals had a tenth of the samples. The rest was HTTP/2, TLS, etcd's quorum reads and waking threads.
So a follower that passed each renewal on saved the leader nothing. Emulated on a quiet machine, with 2,000 workers and 8,000 actors, one run each:

| Followers pass renewals on | Leader's cores over 10 s, and over 25 | Each follower's, over 25 s |
|---|---|---|
| One by one (13512ac) | 1.31 and 1.29 | 0.72 |
| In batches, 10 ms apart at least (kept) | 1.08 and 0.90 | 0.49 |

A third of the workers still talk to the leader itself. A renewal whose lease must first be read from the store is left out of the batch's answer and sent alone,
so that an outage of the store holds up no other.

Sharding the actors among several leaders was only reasoned about. Placement, leases and drains would all cross shards, and one leader is idle enough.
Creations and listings are still all the leader's work, and take its four cores at 1,100 and 13,000 actors a second.

## Work that visited every actor

| What | Now |
|---|---|
| Each scrape of the metrics | Counts are kept as actors change, by state and lease. The simulation checks them against a full visit after each fault. |
| A new name, in a sorted slice | A B-tree. |
| A new leader that had not heard from every worker in 1.5 s read the heads of the rest | It waits for as long as reports keep coming, up to 5 s. |
| A new leader's load of the index, and a new gateway's of the routes | They still visit all, once. The index is read in eight ranges at once: a change of leader took 5.5 s on a busy machine before, and 4.9 s on a quiet one after, which shows no gain. |

## Results

[Figures of large fleets](fleet-figures.md) has them. Two runs did worse:

- On a shared machine at a load of 78, some leases ran out for up to 0.9 s while the actors were created. No actor failed over.
- 4,000 workers joined in 7.2 s, with 2 s left of the shortest lease. Creating their 300,000 actors had not ended when the run was stopped after 300 s.
  Spare capacity at 2,000 is thus known from the leader's processor time, and not from a run at twice the size.

## What the tests found

- A new leader could call a worker drained while that was restoring an actor which the last leader had sent. It now finds every actor first.
- A drain failed with `canceled` if the leader was stopped meanwhile, and clients do not repeat that code.
- Drained workers that were switched off used up the limit on failovers: 59 of 130 took over a minute to be given up. They are now exempt.

## 450,000 actors

Do the leader and a gateway hold 225 actors with followers on each of 2,000 workers, through a drain of 60 and a lost zone? One machine cannot tell, as the emulators and the store starve the leader at a third of that. The smallest cluster has about 34 machines of 8 cores.
