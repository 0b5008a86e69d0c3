# A copy whose own process is killed stays unfinished

**Found by** reading, during the work on [records of intent](../records-of-intent.md). It is open.

**How it shows.** The processes of a `stet cp` into an existing tree get SIGKILL after its first rename. The caller gets an error, and one or two of 2,000 files are new while the rest stay old. By reading, `stet command rm` and a want of memory do the same, also to a write in place.

**Cause.** Only a restart runs the finisher that completes a change from its record. Nothing does while the actor runs on.

**Tried.** Nothing yet. A finisher that runs beside the program must not overwrite a later write, as [a late one did](late-finish-of-an-upload.md).

**Test.** `test/known/sandboxes/killed-copy-stays-unfinished.sh`, which is expected to fail.
