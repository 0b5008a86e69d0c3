# Storage grew without end for sleepers and for lines of forks

## An actor that is never awake for a minute

**Cause.** A writer finds what earlier instances left by a sweep, and makes its first a minute after it starts. An actor with `--idle-after` may never live that long.

| Option | Verdict |
|---|---|
| Sweep at the start of each instance | A listing and every kept manifest, in each failover and for each wake |
| Keep the time of the last sweep in the head | One more field, and the instance may still end in the middle |
| **Sweep 15 s after an instance ends** | Chosen. The worker already read the head then, for removed actors |

It is skipped if the instance had swept and the actor has another owner, so a drain adds none. Ends within those 15 s share one further sweep.
Test: `TestAnActorThatIsNeverAwakeForLongIsCollected`.

## A line of forks

**Cause.** A pin kept a whole generation until its fork shared nothing with *any* ancestor. One page of the first ancestor therefore kept the last generation of each in the line.

| Option | Verdict |
|---|---|
| Compact inherited packs, so that the fork can leave | Needs no new state. But in a quick line no fork lives long enough, and each step would copy the actor |
| Point the pin at a smaller manifest, as a recovery does | That object is written before the swap that names it, and the parent's sweep may delete it in between |
| List the needed keys in the pin | Up to 50 KB for each pin, in a head that is swapped at every commit |
| **One bit for each key of the pinned manifest** | Chosen. It only ever gains bits, and a build that drops it keeps more |

Only a *removed* fork narrows its pin. A living one keeps one generation at most, and a template's thousand forks would each swap the same head again and again.

Bits alone left each ancestor's manifest, and a chain that every sweep walks. So a removed fork whose only fork reads nothing of its own hands that to its parent, and goes.

Two hazards were found by reasoning before any test:

- A relay must not narrow its pin, since a later fork joins it with the whole generation (`TestAForkThatJoinsARelayLateGetsTheWholeGeneration`).
- A recovery may pin keys for a fork in a distant ancestor, and that pin ends when the fork leaves. So after a recovery a fork is bypassed only if all that its own fork reads is pinned without it. This has no test.

`TestSweepsThatRaceAndCrashTakeNothingFromAFamilyOfForks` sweeps every member at once and cuts the sweeps short. It found no loss, but a leak in 4 of 12 seeds:
after a removed actor had dropped an abandoned pin, it waited for one more sweep. It now makes that at once. `TestALineOfForksStoresOnlyWhatItsLastOneReads` has 40 steps with a side branch at each.
