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
- A recovery may pin keys for a fork in a distant ancestor, and that pin ends when the fork leaves. So after a recovery a fork is bypassed only if all that its own fork reads is pinned without it.

`TestSweepsThatRaceAndCrashTakeNothingFromAFamilyOfForks` sweeps every member at once and cuts the sweeps short. It found no loss, but a leak in 4 of 12 seeds:
after a removed actor had dropped an abandoned pin, it waited for one more sweep. It now makes that at once. `TestALineOfForksStoresOnlyWhatItsLastOneReads` has 40 steps with a side branch at each.

## Attempt to break it, by a model that had not written the fix

I found no loss without a recovery: a pin only moves up the line, and is copied before it goes. With one, there were two, each found by reading and then shown by a test.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A living fork lost its first ancestor's pages | Only the first step of a bypass compared recoveries. A sweep stood still, the recovery lost the copied pin, found the old line whole and so pinned nothing, and the sweep then cut that line. It happened at 13 combinations of step and lost heads | Every step is refused by a head of another recovery | `TestASweepThatOutlastsARecoveryTakesNothingFromAFork` |
| A fork that a recovery brought back lost everything. By reading, 235eed42 has this too | Leaving a parent compared nothing | If the recoveries differ, the fork's head must be unchanged. Equality alone would leak, as no recovery marks a tombstone without pins | `TestAForkThatARecoveryTakesBackStaysWithItsParent` |

A random test then took heads of a family back to different moments, and dropped the bits of pins as 235eed42 does. It lost no data in 4,000 seeds, but in 13 to 16 of them `fsck` called a whole fork corrupt, in some only now and then.
The check visited each head once, in the order of a map, and trusted pins off the line of parents, which a later sweep could put out of its sight. It now walks the line first, and takes from other heads only pins of their own keys.
A recovery therefore pins a little more. All 4,000 pass, and the suite keeps 300 (`TestWhatARecoveryLeavesOfAFamilyOfForksStaysWhole`).
A bypass between two of the check's reads gave the same false alarm with no recovery, so it now looks twice (`TestACheckIsNotMisledByASweepThatShortensTheLine`).

Two changes rest on reading alone. A fork one of whose pinned manifests may be lost is not narrowed, since that counts as reading nothing. And the check for a recovery's pins now comes before the child is moved.
