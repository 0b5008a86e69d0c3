# A new leader took the earlier of two followers' cuts

If the leader changed as an actor got another follower, both followers' first reports had a cut, and the index named the old one. After a death the actor went on from that. The promise check lost 14 and 6 writes so.

**Fix.** A follower's report has each cut's sequence, and a new leader compares those of first reports, in whichever order they come. A sequence that rises makes no new report. Where a worker of version 6 gives none, the index decides as before.

**Test.** `TestANewLeaderTakesTheLaterOfTwoFollowersCuts`, which was a known issue's, now with both orders.

**The first fix lost cuts too.** A second reader found that a report under a new lease is also a first report, and that the leader's sequence for the present holder can be minutes old. So after followers A, B and A again, B won if it came back from a stall, and a death at any later time took B's cut.
First reports are now compared only until an owner names another holder in that term. `TestAFormerFollowerThatReturnsPassesForNoLaterHolder` failed on all 30 of its runs before that.
