# The unheard tests ran against a deadline of 10 s

`TestAnUnheardInstanceThatWaitsForTheOutsideIsDiscardedAndItsCutKept` lost its cut once on a starved machine.

**Cause.** The tests' gate was to hold the reads of heads after the successor's claim, which looks like an outage and stops the adoption's clock. It waited for a put of the head, but a claim travels in a commit stream. So it held none, and all five tests had to finish within the deadline.

**Fix.** The gate takes the first upload for the sign of a claim. With a sleep of 15 s added in the window, all the tests passed.

In the same run `TestNoLaterWorkerKeepsAnUnheardInstance` gave a cue that its instance never saw. Six runs with as slow a restart passed, so the cause is not known. The tests found the instance's directory by a pattern that a reader's copy also matches, and now go by the actor's id.
