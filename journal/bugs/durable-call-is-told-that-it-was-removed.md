# A durable call was told at a failover that it had been removed

**Found by** a tester of 8923e9d7. Threads ran durable commands and file calls while hosts died. Some failed with "the command has been removed, and was not run again", though nobody had removed one.

**Cause.** A new command's start time went into [the tally](../starting-a-command-again.md) before its process was made. A cut in between had the time and not the command, and so seemed to have had and dropped it.

**Fix.** The tally takes a start time only as its command joins the set.

**Cost.** None.

**Test.** `TestACutDuringAStartDoesNotClaimTheCommand`.
