# A call that the leader had held for 5 s was not repeated to settle a doubt

**Found by** an independent tester, who checked a wait that had been added to `TestADrainDoesNotWaitForAnotherWorkersHead`.

**How it showed.** A drain that began while the controller restarted without its index ended with "work may have been lost", although none was. The test without its wait failed so in 6 of 24 runs.

**Cause.** The call's start is known only to within its connection's age, here the second in which the client had tried again on it. In all six runs the worker vouched for the span's end, which was the true start, and not for its beginning.
The API promises such a call `unavailable`, and its repetition on a new connection the answer. So that repetitions end, a call is repeated only in its first 5 s, unless the span is over 3 s.
But those 5 s included the time for which the leader held the request, 7 s while it waited for its index. So the call was never repeated at all.

**Fix.** The 5 s end with the request's arrival. Repetitions still end, as each arrives later.

**Cost.** At most one more repetition of a call that is in doubt.

**Test.** `TestACallInDoubtIsRepeatedHoweverLongTheLeaderHasHeldIt` fails without the fix. The drain's test has no wait any more, and passed 108 of 108 runs, 18 at a time.

**Attempt to break it,** by an independent tester. In 24 rounds a drain or a checkpoint began while the controllers had no quorum, in half of them with empty directories. Each ended within 10 s.
All 12 calls during which the worker died told of the loss, and none of the 12 that came after such a death did. Four of those were drains that [did not find their worker](an-empty-worker-is-unknown-to-a-new-index.md). The drain's test passed 8 of 8 runs.
