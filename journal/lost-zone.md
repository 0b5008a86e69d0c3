# A lost zone

## Problem

Workers had no zone. A third of a lost zone's actors had their follower in it, the limit on failovers spread the rest over 40 s, and if room was short it went to whoever came first.

## Followers

The hash ranks workers by processor, then zone. A worker that may be unable to run the actor is worth less than one that may die with it.
The worker's record now holds its zone and kind of processor: a new leader never hears a dead worker, and would otherwise compute another follower than the one that has the packs.

Hashing gives a worker a Poisson number of hot actors to follow: three on average, and ten or more on some of 2,000. At 100 MB/s each that is over the link's budget.

| Option | Outcome |
|---|---|
| Hashing with bounded loads, computed anew in each round | Not built. One actor that turns hot shifts others, and a new leader does not know which of a dead worker's actors were hot |
| Workers report whom they follow | Not built. Every report would double |
| **A hot actor's record names its follower** | Kept. One write to etcd when it first turns hot. The hashed one stays if it has less than its share, and a named one until it has two more |

## The limit on failovers

It guards against a leader that hears badly, and against a blip. Both look different from one zone that stays silent while the others are heard, so only that passes the limit.
A false alarm then costs a third of the fleet a second of work each. Those actors have been frozen for 3 s by then, so waiting has a price too.
`TestOnlyALostZonePassesTheLimitOnFailovers` has the four shapes that must stay limited.

## Who gets the last room

The leader is in the lost zone one time in three, so what an actor was doing has to be in its head: `churn`, a moving average of the bytes that a generation changes. It also tells a new leader who is hot.

Sorting the waiting actors is not enough, as leases end one after another and the first workers' idle actors would take the room. So the leader keeps sums of the memory that is claimed, by pace and stage.
Strict priority would let one working actor that fits nowhere block all idle ones for ever. So an idle one takes room that has been on offer for 3 s, in which every working one looks again.
Standbys are made before any head is read, and so are left out while room is scarce, but for hot actors.

A wrong guess: we expected every actor to reach its follower. One in a hundred did not, because another actor there had its device numbers. Hot actors' followers now avoid that.

## The storms

Simulated, with 2,000 workers and 150,000 actors: a zone and the leader are lost 20 s into a drain of 60. Processor time is from the loss until all ran, on a busy machine.

| | Median, p99 and worst | The scheduler's time in reports |
|---|---|---|
| With the limit lifted for a lost zone | 11.8, 12.8 and 14.1 s | 9.5 s |
| Standbys for the whole zone; reports reuse the last one's actors (`f8888739`) | 9.5, 10.3 and 10.4 s | 6.6 s, of which 1.6 s is for the standbys |

The standbys give the first column and the reuse the second, as the simulated leader takes no time. Each answer to a start carries its worker's whole report, so 50,000 starts are ten million look-ups.
What is left of that is one cache miss for each instance. Reports of changes only would remove it, and were not built.

A standby's memory was counted twice once it was built, by the leader and by its worker. With 50,000 of them room would have looked scarce, so the leader now lets go of it.

Emulated workers on a quiet machine with 32 cores (`91b8bb28`) ran the last actor after 51 s, and the median after 31 s. All 2,000 workers, the stores and the controllers shared those cores, and kept 25 busy on average.
Two living workers lost their leases, and few actors got standbys: we guess because fewer than nine tenths of the others were heard in time. The new leader used 4.8 cores:

| Of 59 s of samples | | Then |
|---|---|---|
| TLS handshakes with the store | 9.1 s | It reads 2,000 heads at once, and kept 64 idle connections to each node. It now keeps 2,048 (`27aacba2`) |
| Calls of workers | 5.9 s | |
| Decoding renewals | 4.5 s | |
| The drain's search for a target, under the lock | 1.8 s | Every target was busy with failovers. A drain now rests up to ten times as long then |

That was one run. The quiet machine was not free for another, so the gains of those two changes are not measured.
