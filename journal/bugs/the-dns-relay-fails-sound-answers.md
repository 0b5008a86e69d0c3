# The DNS relay failed sound answers

Found by a model as tester. The host found a name whose answer was cut at byte 512, or took 2.5 s, and its actor did not.

The relay made SERVFAIL of an answer that does not parse, so the actor never tried TCP, and of any after 2 s. It now passes on the header of a truncated answer, and waits 5 s for its last server.

Tests: `TestAnAnswerThatIsCutWithinARecordSendsTheActorToTCP` and `TestASlowAnswerIsRelayed`. Both fail without the fix.

Cost: with every name server dead, a lookup fails 3 s later.
