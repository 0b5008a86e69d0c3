# A handover stopped the cuts of an actor that still ran

**Found** by two testers of 13a1cdef.

**Seen.** An actor went on answering, and its follower got no cut: through an outage in which it was to fall asleep, through a move to a worker with a slow link, and through the slowed rounds of a drain on a slow store. A death then undid 25 to 30 s.

**Cause.** A handover's first round began the departure, after which only the handover's own jobs are taken. That lasts for as long as the store or the target takes. The last cut had the same fault: it departed, and then waited for any commit under way.

**Fix.** A round is an ordinary requested commit. The departure begins only when both lanes are free, so that the last cut begins at once. If the commit that it waits for fails, the handover fails, and the actor is not stopped for a store that takes nothing. See [the decision](../departing-last.md), which has the cost.

**Tests.** `TestAHandoverStopsNoCutBeforeItsLast` and `TestADepartureForALastCutBeginsOnlyWhenThatCutCan`. The simulator also checks every second, in every run that saves, that no followed actor which can be heard goes uncut for 15 s. Both old faults are among its planted bugs.
