# `TestRoundsConverge` had been weakened

It drew disks from 150 MiB/s, where it had drawn from 10, and failed with 10.

**Cause.** The model lacked the overdraft, by which a cut that a slowed actor outruns on the disk keeps its pages in memory. The product had no fault.

**Fix.** The model has the rule of `Tracker.Ahead`, and disks from 10 MiB/s again, with the same assertions. Three million draws pass.

**What it does not show.** It takes the node to have memory for the overdraft. Where that is used up and the disk is slower than a crawling actor, the rounds do not converge, and only a cut that may pause for long saves the actor.

**Attempt to break it.** A second look compared the model with `Tracker.Ahead`, and found the rule the same. But the test had become weaker in one way: it no longer showed that disks from 150 MiB/s need no overdraft.
The default `stage-memory` is 2 GiB, and it draws up to 16. Half of the draws now have no memory for an overdraft, and those disks. A million pass.
