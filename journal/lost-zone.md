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
What is left of that is one cache miss for each instance. [Reports of changes](#the-leaders-work) came later.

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

## The leader's work

A run of 90 emulated workers on four cores showed the large one's faults in a minute: for 2,250 lost actors there were 3,232 Prepares, 1,863 Drops and 469 failed Starts.
Its times vary too much to give each change a figure of its own, so the table has what each removes, by count or by profile.

| Change | Removes |
|---|---|
| A dead worker's heads are read once (`e1f1d2ef`) | A new leader read each every 2 s until the lease's end, and then again |
| Voters say for how long a worker has been quiet (`39ab73a3`) | The zone's 4 s began after the election. Leases end after 4.7 s and not 5.5 in a small fleet, and 4.8 and not 8.0 with 480 workers |
| Workers whose beats are heard count as heard (the same) | A busy leader saw under nine tenths of them, and so no lost zone. By reading, that is why few actors got standbys |
| Reports of changes (`44979dc9`) | About a hundred entries in each answer. The worker's changelog is the simulator's too, so every fault test runs on it |
| No renewal is hurried for what an answer tells (`acd7f6dc`) | Up to two renewals and one report for each actor |
| Commands begin as processors get to them (`b03f5889`) | Renewals queued behind a zone's goroutines. Not measured |
| The answer to a Start visits only its changes (`b7f7e5a5`) | 38% of the time for which the leader's lock was held. That was 0.24 ms an actor, which allows 4,000 a second |

On a machine with 32 cores, 480 workers had 36,000 actors that committed every 5 s. Before the first six changes (`20e7c971`) the lost ones ran after 19.9 s at the median and 26.5 at p99, with 21,886 failed commands and a living worker's lease lost.
After them (`8dc9ed3d`) it was 11.8 and 20.7 s, with 1,410 and none. That is one run each: the other four ended before the fault, as emulators lost leases while the host withheld processors.
The limit there was the driver, which gave 250 workers four processors: 8.5 cores for the emulators, against 1.7 for the leader (3.4 before) and 8 for the store. It now gives them to 56.

| Not built | Why |
|---|---|
| Batches of Starts | A call is 0.2 of the 1 ms that an actor costs the leader. Each survivor gets four a second, so half a second's delay would save a seventh |
| Further batches for etcd | A failover writes nothing but its lease's end, and those share transactions already |

Three simulations failed on the way, only because events came in another order. Two were real: a standby whose Prepare went unanswered was never dropped, and idle actors' standbys from before the other deaths kept the last room from working actors.
The old code had the second too, in one of 29 further seeds. In 3 of 80, up to three actors too many start, inside the 2% that workers keep free; we did not follow that up.

## A store that collapses

The first run on many machines (`53c69d37`, without `8dc9ed3d`) had 144,729 actors on 2,016 emulated workers, and 12 store nodes of 8 cores, about 60% busy with 12,000 commits a second. The hosts withheld up to half of the processors' time.
The dead workers' leases had ended after 6.9 s, and no other did. But the actors ran after 53 s at the median, 61 at p99 and 201 at worst. For 40 s only 300 started a second, and then 3,200.

| Evidence | Cause | Change |
|---|---|---|
| The leader spent 39% of its time dialling the store | It read 2,000 heads at once, and each worker 16, each on a new connection. Reads timed out, which closed those | The leader begins with 256, and widens by one for 32 answers. A worker takes three heads at once in a storm |
| Two thirds of the store had all of the routine load | The uploads' window counts bytes, so small commits never give way, and a worker yielded only to its own restores | The leader says that there is a storm. Routine commits wait up to 15 s, and background work longer |
| 30,000 standbys were dropped | False alarms on survivors, and rivals for starts that the store held up | [Patience](bugs/a-busy-leader-ends-leases.md#a-busy-worker); no rivals in a storm |
| A second collapse began at 65 s, and had not ended at 125 | Each restore and each failed deletion calls for a sweep a minute later, which asks every group | A listing that fails or takes over 100 ms puts that worker's next off for 50 times as long |
| By reading | One refused probe marked a worker as without the store, and one failed read sent an actor away from its follower | It takes four, and three |

These changes have run only with 60 workers or fewer.
The price is that the survivors' own checkpoints can be 15 s older during a storm.
Priorities inside the store would serve takeovers first without the leader's word. They were not built: what it refuses has already cost it a handshake, and another maker's S3 has none.

## Attempt to break it, by a model that had not written it

**A storm could last for ever.** It ended only once 50 or fewer actors waited, so a few that could not be restored held everyone's commits for 15 s, and all compaction and collection.
These are the simulator's storms with 2,250 actors on 45 workers, watched for 150 s:

| Fault | Before | Now |
|---|---|---|
| A zone is lost, with or without room for its actors | 4.3 s | 4.3 s |
| And 60 of them fail to rebuild, or their heads cannot be read | Never ended | 14.3 s |
| 20 workers of all zones die; two zones do | 30; 47 s | 24; 41 s |

A storm now ends 10 s after too few are left to begin one, and an actor counts for a minute at most (`TestActorsThatCannotBeRestoredProlongNoStorm`).
Counting an actor out at its first failures would be quicker, but a congested store fails them all, just when the storm is needed. The price is that restores which have waited for over a minute get no precedence.
By reading, resumes count as failovers do, so a steady twentieth of all actors in mid-resume would still keep one up.

**Sweeps could queue without bound.** Each suspension calls for one, and 192 groups allow a worker one in 4.8 s. With an instance ending each second, 1,427 of 1,800 still waited after half an hour, each with its garbage and a goroutine.
The pace now doubles for each two minutes that a sweep has waited, and 375 do (`TestSweepsKeepUpWithInstancesThatEnd`). A plain deadline would release a lost zone's sweeps all at once.
By arithmetic, a survivor's 37 sweeps of 1,024 groups now take six minutes in place of 16, the last at four times the pace. That has not run at size.
A distant service's slow listings were suspected first, and are harmless: with one group, many sweeps begin before the first has put the next off.
