# An upload that begins before the claim

**It was built (c4752ac0 and c74ed8aa), and taken out again.** It gained half a second at most, which four deaths could not show for sure, where a hot actor waits 10 s. For that it broke the promise that a worker's key changes no other worker's actor, had already had one hole, and made each false alarm send gigabytes from a saturated worker's followers.

## Problem

A follower could store its cut only once it had claimed the head, 1.5 s after the death, although it knows of the silence after 0.6 s. The link, which bounds a large upload, stood idle meanwhile.
On a cloud's S3 every actor has such a cut, so even an idle one waited for a put after its claim. This was [tried and left](takeover-upload.md#the-rivals-in-a-death) before, for want of a safe way to write a living owner's actor.

## What must hold

The owner may be alive. Its sweeps delete whatever no generation reads, and a deletion may land seconds after the head was read. So a pack that a takeover commits must never have looked like garbage to anyone, of any release. And a needless upload must go away.

| Question | Chosen | Not chosen |
|---|---|---|
| Under which prefix? | The owner's epoch. Every release's leader, and every other worker, spares that while a cut of the epoch may be adopted | The next epoch's: they spare it only after the claim |
| How does the owner tell? | The key has the number that the cut would get. The owner spares it until the head has used that number, after which no `Adopt` of it can land | The key's age: that is a clock. The cut's sequence: an earlier release drops it from the head |
| An owner of an earlier release? | Each offer says that its owner spares such keys. Without that the upload waits for the claim | A new version of the cluster |
| Who may write them on Stet's own store? | The worker whose name is hashed into the key, with the lease that the head names, while it names that | A grant: it would have to travel in four kinds of request, and the leader has not read the head when it asks for a standby |
| Who deletes a needless one? | Its follower, 15 s later, when the last put has landed. Otherwise the owner's next sweep after its next commit | The owner alone: if those packs had filled the store, it could neither commit nor collect them |
| Where is it decided? | In `replica`, beside the standby's rebuild. The Upload step takes the result if that is what it would have made | New states in `life`. Its steps, and so the simulator's proofs, are as they were |

The result is taken only for the same cut, base, number, keys, recovery and losses, and only after exactly one claim. Anything else uploads anew, as does any failure. None begins while the store is short of room.

**What it gives up.** A worker with a stolen key can now put objects under any actor that has an owner. No generation reads them unless the leader later grants that worker the head. If the actor then returns to the very lease that it had left, that worker can change those packs again.

## What it gains

The most is the 0.9 s between the alarm and the claim. One hot agent of 512 MiB and some small ones died twice under each, with `--as-s3` and a link of 150 MB/s, on six cores of a busy machine:

| Seconds after the death | Begun early | Begun at the claim |
|---|---|---|
| The hot actor is heard (MB sent) | 5.6 (557), 6.2 (546) | 6.1 (546), 6.2 (515) |
| Its first turn | 2.2, 2.2 | 1.7, 2.1 |
| A typical actor is heard, after its first turn | 0.14 to 0.19 | 0.35 to 0.63 |

So it gains up to half a second, and may cost the first turn 0.3 s where the upload and the rebuild share few cores. These are too few runs to be sure of either.
On the fleet, cuts of 20 to 100 MB were stored 0.5 s after the claim at the median (25 cuts, dfffdd85), against 1.6 s before (13 cuts, 4e02f4c5, on other hosts).

## Wrong guesses

- **Our first version could commit deleted packs.** A second holder of a cut may claim the head, find the store full, and delete all that no generation reads. If it then gives up, the number is still unused, and the early upload still seemed to serve. We found that by reading, ten minutes after it had landed. `TestAnEarlyUploadDoesNotOutlastAnotherClaim` shows it.
- The store judges one key of each actor in a commit, and takes that as proof of ownership for the rest. An early key would have let its writer delete any pack beside it. `TestAWorkerChangesOnlyItsOwnEarlyUploadOfAnothersActor` has that case.
- The end-to-end tests' gate took the first upload as the sign of a claim, and held the reads of heads from then on. So no claim came. It now refuses early uploads in that mode, as an older store does.
