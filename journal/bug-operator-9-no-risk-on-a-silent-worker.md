# operator-9: `status` showed no work at risk on a worker that did not answer

**Found by** an independent tester of the operator's tools.

**How it showed.** An actor on a worker that was cut off from the controllers had 22 s unsaved, and the total was 0 s.

**Cause.** The totals added up only what workers reported.

**Fix.** They include the ages that the overview already reads from unreachable actors' heads.

**What is left.** It reads 50 heads at most, so with more such actors the totals are too low (`TestKnownTheTotalsLeaveOutManyUnreachableActors`). The page gives their number. Reading all would take up to 150,000 reads for each refresh in a wide partition.

**Test.** `TestTheWorkOfAWorkerThatDoesNotAnswerIsAtRisk` fails without the fix.

**Attempt to break it,** by an independent tester. The case passes. Exited actors whose heads could not be read added nothing to the totals.
