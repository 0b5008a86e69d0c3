# record-2: a write that broke off at its end was made twice

**Found by** an independent tester who checked a record against the promises.

**How it showed.** Of 400 writes whose first try timed out near its end, 16 to 19 took effect twice, with no fault.

**Cause.** A write whose caller has left is sent SIGTERM, and exit code 143 means that it has changed nothing. The signal could come between the rename and the shell's exit.

**Fix.** The script ignores SIGTERM and SIGHUP from just before the rename, so its exit code is that of the rename. The request's key is made from the old text, and so is the same across an upgrade.

**What was left.** A script that was killed outright after its rename: see [its own entry](a-write-killed-after-its-rename.md).

**Test.** `TestARepeatedWriteIsSavedAndMadeOnce` has an `mv` that sends the signal, and fails without the fix.

**Attempt to break it,** by an independent tester. The case passes, with 400 writes. Reading the script's traps gave no lead.
