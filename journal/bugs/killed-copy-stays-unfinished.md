# A copy whose own process is killed stays unfinished

**Found by** reading, during the work on [records of intent](../records-of-intent.md).

**How it shows.** The processes of a `stet cp` into an existing tree get SIGKILL after its first rename. The caller gets an error, and one or two of 2,000 files are new while the rest stay old. By reading, `stet command rm` and a want of memory do the same, also to a write in place.

**Cause.** Only a restart ran the finisher that completes a change from its record. Nothing did while the actor ran on. And if only `mv` or the inner shell was killed, the outer one removed the stages.

**Fix.** When a copy or an upload ends with code 137, the worker kills what is left of its group and runs the finisher, before it records that code. `command rm` waits for the same. So the finish cannot overwrite a later write, as [a late one did](late-finish-of-an-upload.md).
Beside a running program the finisher always copies a draft in, as the file may be open. The copy's scripts move what a killed `mv` or shell has left, before they remove a stage.

**Cost.** One more process for each killed copy or upload. Its caller can get an error for a change that is whole. The two scripts have some 30 to 60 bytes more for each directory and `mv`.

**Limit.** If the actor can start no process just then, the change stays half done, and the worker logs that.

**Tests.** `TestACopyThatIsKilledWhileItRenamesIsWholeWhenItsCallerHearsOfThat` and `TestAKilledUploadIsFinishedForThoseWhoHaveItsFileOpen`.
