# `TestRoundsConverge` had been weakened

It drew disks from 150 MiB/s, where it had drawn from 10, and failed with 10.

**Cause.** The model lacked the overdraft, by which a cut that a slowed actor outruns on the disk keeps its pages in memory. The product had no fault.

**Fix.** The model has the rule of `Tracker.Ahead`, and disks from 10 MiB/s again, with the same assertions. Three million draws pass.

**What it does not show.** It takes the node to have memory for the overdraft. Where that is used up and the disk is slower than a crawling actor, the rounds do not converge, and only a cut that may pause for long saves the actor.
