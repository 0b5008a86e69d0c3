# A hot actor that was being moved crawled through an outage of the store

**Found** by a tester of 7b1b7a37, which had caused it. No release had it.

**How it showed.** The store stopped answering during a move's first round. The actor made 26 steps a second in place of 132, for all 30 s of the outage. With 13a1cdef it kept its rate.

**Cause.** An actor that changed over 40 MiB/s was slowed from its first round, and a round that waits for the store keeps its actor slowed.

**Fix.** df239a59 took that back, so only a round that has left too much slows the next. A hot actor's move takes one long round more. An outage that begins in a round which is already slowed still has this effect.

**Test.** `TestAMoveIsSlowedOrStoppedByWhatItsRoundsLeave` covers when a round is slowed, and no test has the outage. The tester's case failed once more after the fix, at a load of 150, and then passed.
