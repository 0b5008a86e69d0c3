# A repeated label could take another call's cut

**How it showed.** By reading: a repetition accepted any generation with its label whose cut was later than its mark, by the clocks of two machines.

**Cause.** Nothing else told a cut that was under way before the call from the call's own.

**Fix.** The leader waits for the worker's answer even if the caller leaves, and puts the generation in the mark. Without that answer, a repetition accepts only a labelled generation from the second after its mark on, as an actor's cuts take turns, and only if no loss lies between. Otherwise it cuts again.

**Cost.** If the leader dies between the commit and the answer, the repetition moves the label to a later cut.

**Test.** `TestARepeatedLabelDoesNotTakeAnEarlierCut` fails on 3e6ac60.

**Attempt to break it.** A second look read the repetitions against a cut under way and a loss between, and found nothing. Its tests passed five times on two cores beside busy loops.
