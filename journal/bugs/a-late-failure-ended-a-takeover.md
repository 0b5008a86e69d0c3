# A failure beyond its first deadline ended a takeover

An upload that advanced went on past the deadline of 10 to 30 s, but the deadline stayed where it was. So one failed upload or commit, or an outage of the store, then gave the cut up. An actor that had never been committed started from scratch.

**Fix.** Each advance earns the adoption 10 s, until 45 s after the owner's last offer. An outage does not use those up. A whole upload earns 10 s for its commit in any case, since giving up takes a swap too.

The test then showed a second cause: the leader started a rival 35 s after the Start, and evicted the upload that the manual allows 45 s. It now waits 45 s. A Salvage keeps its 35.

**Test.** `TestATakeoverOutlivesAFailureBeyondItsFirstDeadline`, in the simulator. Its three faults each lost the cut in 15 of 15 seeds before.
`TestATakeoverWhoseCommitIsLate` relied on one failed commit ending the adoption, and now holds up every try.

An upload of which the store answers no pack for 5 s still earns nothing.

**Its price.** An upload that advances and still cannot end in 45 s now keeps its actor silent for all that time, and then loses the cut all the same. A later benchmark of bursts on one disk had such actors, silent for over 50 s. It did not time this change apart.
