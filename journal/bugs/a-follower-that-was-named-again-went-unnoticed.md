# A follower that was named again held its cut unnoticed

**Found** by the check of every promise, and listed as a known issue of 13a1cdef. An actor got an earlier follower back, and its host died within a second of the next cut there. It went on from the cut of the follower in between.

**Cause.** A follower told the leader at once only of a cut of a new epoch. This one still had an old cut of the same epoch, so only the owner would have told.

**Fix.** Each offer carries the sequence of the first cut that its follower was sent since it was named. The follower reports a change of that as it does a new epoch.
Comparing the sequences that followers report would not do: a worker of version 7 repeats a stale one whenever its list changes.

**Cost.** One optional field in an offer, and one in a report. If the owner, the follower or the leader is of an earlier release, all is as before.

**Tests.** `TestAFollowerThatIsNamedAgainTellsOfItsNextCut` and `TestAFollowerThatIsNamedAgainIsToldSoWithItsCuts`.
