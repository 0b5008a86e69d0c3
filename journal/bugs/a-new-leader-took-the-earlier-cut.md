# A new leader took the earlier of two followers' cuts

If the leader changed as an actor got another follower, both followers' first reports had a cut, and the index named the old one. After a death the actor went on from that. The promise check lost 14 and 6 writes so.

**Fix.** A follower's report has each cut's sequence, and a new leader compares those of first reports, in whichever order they come. A sequence that rises makes no new report. Where a worker of version 6 gives none, the index decides as before.

**Test.** `TestANewLeaderTakesTheLaterOfTwoFollowersCuts`, which was a known issue's, now with both orders.
