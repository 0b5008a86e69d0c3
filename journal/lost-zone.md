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
