# check-19: a label moved after its call had returned

**Found by** the promise checker, in `TestPromisesHoldUnderFaults` at a load of about 200.

**How it showed.** `Checkpoint` with a label returned generation 14, and at the end of the run the label named 15. A rollback to it would have kept work that came after the call.

**Cause,** by reading, since the test keeps no record. The checker gives a call up after 10 s and makes a new one. The leader carries a labelled call on after its caller has left, so as to record its outcome.
A worker takes labels in order, but a call that waits at the leader, as for a frozen actor, can be overtaken there. The forced test shows the same symptom.

**Fix.** At the leader, calls for one label of one actor take turns. The later call returns only after the abandoned one has ended.

**Cost.** Such calls no longer overlap, and one without a request id also waits for a new leader to read the ids.

**Test.** `TestACallThatWasGivenUpTakesNoLabelFromALaterOne` fails without the fix.

**Attempt to break it,** by an independent tester. Six times, three calls for a label were given up while the worker was paused, and a fourth returned. The label stayed with the fourth.
By reading, a call that is given up while it waits for its turn ends there, and the two kinds of turn are always taken in the same order.
