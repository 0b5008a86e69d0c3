# A full store cost a follower's cut after 11 s

**Found** by a tester of [the fix for dead bytes](dead-bytes-kept-a-store-full.md), as a lead. On another maker's full service an actor's host died just after a repeated generation. The follower was refused four times, and gave its cut up 11 s after the death. Promise 5 gives it 45 s.

**Cause.** A full store counted like a damaged cut. But a store frees history and others' dead bytes by itself, in 15 to 35 s.

**Fix.** The follower tries every 4 s for as long as its cut has time.

**Cost.** If the cut never fits, the actor is heard again after about 47 s, and not 11. Each try takes the store's last room for a moment.

**What it does not mend.** In the tester's case no time would do: the actor's own dead bytes take the room, and one repetition frees only a part of them. Its owner needs several, and a follower makes none.
To let it would change the head under the adoption, and the cut still reads the packs that would be freed. That was not built. The loss is reported, and the last generation is whole.

**Test.** `TestAFullStoreHasACutsWholeTimeToFindRoom`.
