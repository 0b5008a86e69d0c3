# `timeout stet exec` could leave its command running

**Found by** an independent tester of the fixes to signals.

**How it showed.** On a busy machine, 8 of 100 commands under `timeout` never got its SIGTERM, and 4 of 100 with the client of 3e6ac60.

**Cause.** `timeout` signals its child and then its group. A second signal ended `stet exec` at once, before it had passed on the first.

**Fix.** Signals within a second of the first count as the same one. All of 100 commands then got it.

**Cost.** A second Ctrl-C ends `exec` only after that second.

**Test.** `TestExecOutlastsTheEchoOfASignal` fails without the fix. No independent tester has tried this fix.
