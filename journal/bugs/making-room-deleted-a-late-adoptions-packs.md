# Making room deleted a late adoption's packs

**Found** by a tester who read [the fix that added that sweep](a-dead-owners-garbage-left-no-room-for-its-cut.md), before any release had it. A test that forces the order showed it; no cluster has. The head's newest generation had no manifest.

**Cause.** A follower sends the swap that commits its cut, and its worker restarts. The next one uploads the cut again in the same epoch, finds the store full, and deletes every upload that the head lacks. It swapped the head only if it had history to retire. So the first swap could still land, after its packs had gone.

**Fix.** The follower always swaps the head before that sweep. The earlier swap has then either landed, and nothing is deleted, or never can.

**Cost.** One write of the head for each upload that is refused as full. A bucket that refuses every write, as one beyond its quota may, gets no such sweep.

**Test.** `TestMakingRoomLeavesNoLateAdoptionWithoutItsPacks`.
