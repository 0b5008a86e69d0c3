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

**They do not, on the machines that we had.** The fleet held until about 350,000 actors, and no lost zone met its 15 s.

`fleet emulate` ran 2,010 workers on 15 machines of 8 cores. 15 more held a store with `--as-s3`, three the controllers, and one a gateway, which had every route and no requests. Some hosts withheld half of their cores.
Actors committed each minute, and 40% were busy. They reported cuts as real ones do, but sent none, so a takeover stored nothing.

| Run | What happened |
|---|---|
| 172,000 actors, at addbf8d9 with the first form of deferral | Creation had slowed to 800 a second, with the leader's lock held for 65% of the time. The leader's zone was then lost in a drain of 60. A new leader took 12.8 s, and the leases had ended after 19.9. Hot actors ran after 26 s at the median and 30 at p99, typical ones after 38 and 65, and idle ones after 42 and 65. The drain listed no loss, and only the zone's leases ended |
| 360,000, with the changes below | The store's commits took seconds, and creation stalled. Six minutes later **the leader was killed for using 32 GB**. We had restarted the other two controllers meanwhile. A new leader had all workers again within two minutes |
| Then a zone without the leader was lost, in a drain | Five store nodes were still catching up. After 90 s, about 4,000 of some 48,000 busy actors ran, and the drain had not ended |

We lost both leaders' logs of the second run, and no heap profile came back. So the stalled failover is not explained, and the 32 GB [only by inference](#the-leaders-memory). No heads were read back in either run.

| What did not hold | Change | Its share of the leader's lock, before and after |
|---|---|---|
| On S3 each commit changes an actor's report twice, so nearly every renewal has one. The leader visited all of a worker's actors for each | It takes only the changes, and all about every 30 s. Our first try still touched each actor, and saved only two fifths | 47% at 170,000 actors; 28% at 180,000; 13% at 340,000 |
| Each report listed every cut that the worker holds | They are left out while they are the same | 3% at 12,000 actors; not seen after |
| A round of followers held the lock from start to end | It lets go every few milliseconds | Unchanged in sum |
| A round named at most 4,096 followers, so a new leader knew few actors as busy | Only searches for a better follower are that limited | Not measured |
| A drain searched 256 workers for each target during a zone's loss | It waits for the busy actors | 20%; not seen after |
| With seven hot actors on each worker, all searched for a better place, and tried the dearest test first | It comes last, and not in a storm | 23%; not measured |
| All of a lost zone's actors waited in one queue | Others wait for the busy ones, for up to 20 s. A new leader tells them by their named followers | The order held in the first run for hot actors, which alone had been named |

A failover costs the leader about 1.2 ms, so 60,000 busy actors need 9 s of eight cores, after the 5 s for which a zone is doubted. With the cut's age, 15 s needs a larger leader even if all else goes well.

### 150,000 with followers

A third run asked whether adeca46f meets 15 s at the old size. It had 18 store nodes and 12 emulators, and commits every 30 s. A drain of 60 workers alone took 64 s, and succeeded. The leader's zone was then lost in another.

| Seconds from the fault | Median | p99 | Worst |
|---|---|---|---|
| A new leader | 7.6 | | |
| The zone's 672 leases ended, and no other | 13.7 | 13.8 | 13.8 |
| Its 19,800 busy actors ran | 19.3 | **23.2** | 92 |
| Its 30,000 idle ones ran | 30.1 | 36.7 | 92 |

So the busy ones do go first, and take 9 s once the leases have ended. What they lose is that time and the age of their followers' cuts, which the emulator lacks.
**This is worse than [the 17.8 s of an earlier release](many-machines.md#150000-emulated-actors),** which had twice the store and over twice the emulators, and no followers. We did not run the two in turn.
From the 40th second on, living workers kept falling silent, and 18,000 standbys were ordered for nothing. Some emulators' hosts withheld 3 to 4 of 8 cores. Four actors were evicted from living workers, and the drain had not ended after 110 s.
The leader's heap was 1 GB. Only 2,772 heads were read back in our time limit, and those were right.

Leads, in order:

1. Bound [the renewals that wait for the lock](#the-leaders-memory), and repeat the larger run.
2. In the loss at 360,000, a fifth of the leader's time went to handshakes with the store, and a tenth to the drain, which reads the head of every actor that has changed. It widens to 1,024 reads when the store is slow.
3. A new leader loads the whole index, with the feed's backlog in one of its eight ranges. The leases then end 6 to 7 s later still.
4. Use a store twice as large. A cloud's S3 would neither saturate nor lose a third of its nodes.

### The leader's memory

What fills the leader's memory once the store is slow? One machine starves the leader first. A third of the fleet, on a third of the cores, is the smallest that should stall in the same way.

At 6c03bdd6, 670 emulated workers with about 55,000 actors saturated a leader of three cores. We then delayed the store's packets by 0.4 to 0.8 s for two minutes, and by a quarter of that for two more. Each controller was profiled whenever it had grown by a third.

**The 32 GB did not recur: the most was 2.2 GB.** But the leader changed four times, and one new leader tripled its memory in 25 s. Its heap was then 1.1 GB, of which the actors' records took a tenth.
**Over a third was renewals that waited for the scheduler's lock,** with their whole reports both as messages and decoded. Up to 5,600 goroutines waited there, eight for each worker. That wait ignores its caller's deadline, and nothing bounds the queue, while each worker sends again.

We infer that this queue filled the larger leader, which had three times the workers and reports nearly three times as long. We have not shown that, and changed nothing.
The fix to try is one waiting renewal for each worker, which a later one replaces, with its report decoded only when it has the lock.

### A host's own limits

These are from reading, with no worker of 225 real actors.

| Limit | At 225 actors |
|---|---|
| conntrack's buckets | The worker raised only the number of flows, to 3.75 million. With the default of 262,144 buckets a chain would hold 29 entries, and the kernel may drop a flow at 50. The worker now raises the buckets too, to a million |
| The neighbour table | Actors' links use no ARP |
| Device numbers | A worker has 11% of the 2,048 sets taken, so as many actors cannot go to a follower that was found by hash. Busy ones are dealt another |
| The fence's table | 4,096 actors |
