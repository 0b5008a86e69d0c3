# A resumption dropped the last bytes that its cut had saved

**Found by** a model as tester.

**How it showed.** A durable actor with a closed upload was suspended after a forced drain. Once resumed it exited with 0, and the upload had been reset.

**Cause.** A cut named only the closed connections that it could not save. But whether the saved ones come back is the restore's choice, and a resumption brings none.

**Fix.** A cut names all of them, each with the kinds of restore that bring it. The restore counts the others as lost. So does a worker that resets a connection because its cut was for another epoch.

**Tests.** The row "a suspension after a drain" of `TestAnExitIsNoSuccessIfLastBytesAreLostAfterAHandover`. `TestDurableLastBytesOutlastAForcedDrain` is its control.
