# Moves and requests starve routine cuts

**Seen** in [a drain against a saturated store](../many-machines.md#against-a-saturated-store): `stet status` showed work that had been unsaved for 4 minutes, though no checkpoint had failed. As the drain ended, that fell to 5 s.

**Cause.** A routine cut began only while no small upload was waiting. The cuts of moves and of requests skip that rule, so a steady stream of them kept the queue full. Actors that kept asking for checkpoints could do the same to their neighbours.

**Fix.** While such a cut is under way, a routine one waits for 5 s at most. Without one it waits as before, so an outage of the store does not have every actor cut in vain.

The scheduler's simulation has 33 actors on a link of 10 MB/s, beside eight that are moved without a break for three minutes. Requests give the same within 20 s. `TestMovesAndRequestsOnAFullLinkStarveNoActor` runs both.

| Each move's cut | Oldest typical checkpoint, before and after | Oldest hot one |
|---|---|---|
| 1 MiB | 78 and 10 s | 71 and 31 s |
| 3 MiB | Never saved, and 13 s | Never saved, and 28 s |
| 6 MiB | 7 and 7 s | 27 and 28 s |

**A wrong guess.** We also suspected the rule by which large cuts wait for each other. Letting overdue ones pass there gained under a second, and was dropped.

**Attempt to break it.** A second reader found no fault in the code. In an outage of the store, one waiting request lets the other actors be cut in vain. That is bounded: each has one cut at a time and backs off, and large ones still wait for each other.
