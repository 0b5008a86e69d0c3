# run returned before its template was ready

**Found by.** A tester of 13a1cdef.

**How it showed.** The host died between `--ready` and the checkpoint that follows it. `run` succeeded, with an actor that was back in the middle of its start command.

**Cause.** The test was not repeated after the checkpoint. With `--ready` alone there was no checkpoint.

**Fix.** Start, test and checkpoint are one round, which counts only if the actor's epoch is the same after it.

**Cost.** With `--ready` alone, `run` takes a checkpoint longer.

**Test.** `TestATemplateIsTestedAgainAfterAFailoverInItsStart`.
