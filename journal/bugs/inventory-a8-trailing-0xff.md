# A killed worker dropped a terminal's trailing 0xff

**How it showed.** Known from the design: the spool's padding stood in for the count.

**Cause.** The count of a read did not outlive the worker.

**Fix.** `stet-copier` (known-5) reads into the spool and records the count. The padding remains for a copier that is killed too, or that is still starting.

**Cost.** A round trip for each read of a terminal; not measured.

**Tests.** `TestATerminalsOutputOutlivesAWorkerThatIsKilledInARead`. The pieces of `TestWhatWasTakenArrivesOnceWhereverTheProcessDies` now end in 0xff, and it fails without the count.

**Attempt to break it.** A second look found that a copier which was killed just before its read made the terminal seem empty, which ends the output of a command that has exited. The worker now reads for itself then (`TestATerminalsOutputOutlivesACopierThatIsKilledBeforeItReads`). The output of 219 runs of `exec -t seq` was exact through 80 kills of the worker, the copier or both.
