# A restarted worker was deaf in an outage of the store

**Found by** [the promise check](../promise-check.md), once. d18bb8b5 has it too.

**Showed as** 21 s in which no gateway reached a worker that had restarted just before an outage. Its actors ran, and were then moved off it.

**Cause.** A worker served only after it had checked the store, or else had renewed the last lease, or had a kept actor vouched for. It opens its lease and swaps its heads beside that check.
An outage that began after those and before the check's end met none of the three conditions. The worker renewed and reported, and its port stayed unanswered until the store was back.
This was found by reading, and fits the symptom. The original run was not replayed, and an outage of the controllers alone does not cause it.

**Fix.** A worker that has found actors serves at once, since the last one has checked the store. That removes the third condition. An unfit store still ends it.

**Test.** `TestARestartThatCannotCheckTheStoreServesItsActors` fails only the check's keys. Without the fix it hangs.
