# operator-9: `status` showed no work at risk on a worker that did not answer

**Found by** an independent tester of the operator's tools.

**How it showed.** An actor on a worker that was cut off from the controllers had 22 s unsaved, and the total was 0 s.

**Cause.** The totals added up only what workers reported.

**Fix.** They include the ages that the overview already reads from unreachable actors' heads.

**More than 50 actors,** found by the fix's author. The overview read only the 50 heads that it shows, so the totals were too low. It now reads up to 1,000, as one page of `ls` does.
Reading all would take up to 150,000 reads for each refresh in a wide partition. So `status` and the page give the number of unreachable actors that are not counted: those beyond that, and those whose heads cannot be read.
`TestTheTotalsHaveMoreUnreachableActorsThanAreShown` fails without that.

**Test.** `TestTheWorkOfAWorkerThatDoesNotAnswerIsAtRisk` fails without the fix.

**Attempt to break it,** by an independent tester. The case passes. Exited actors whose heads could not be read added nothing to the totals.

**Attempt to break it,** by a later independent tester, for more than 50 actors. On a real cluster only three unreachable actors were tried, and their total was right.
The new test would have passed with only one of the hidden actors counted. It again compares the total with the ages of all actors, as the test that it replaced did, and passed 20 times.
