# `exec` repeated output and exited with 0

**Found by** a model that read the manual, which stated it. After a failover or rollback, `stet exec a -- tar c . >file` could write a mix of two runs, warn, and succeed.

**Cause.** The Go client leaves a break in the output to a caller that has `Interrupted`, and the verb only printed it.

**Fix.** The verb sets `Unbroken`. It still warns at once and passes on the rest, and then fails, naming the command's exit code. A terminal is exempt. The packages were right: they take back what was undone.

**Test.** `TestTheExecVerbFailsIfItsOutputIsTakenBack`.
