# A killed worker dropped a terminal's trailing 0xff

**How it showed.** Known from the design: the spool's padding stood in for the count.

**Cause.** The count of a read did not outlive the worker.

**Fix.** `stet-copier` (known-5) reads into the spool and records the count. The padding remains for a copier that is killed too, or that is still starting.

**Cost.** A round trip for each read of a terminal; not measured.

**Tests.** `TestATerminalsOutputOutlivesAWorkerThatIsKilledInARead`. The pieces of `TestWhatWasTakenArrivesOnceWhereverTheProcessDies` now end in 0xff, and it fails without the count.

**Attempt to break it.** A second look found that a copier which was killed just before its read made the terminal seem empty, which ends the output of a command that has exited. The worker now reads for itself then (`TestATerminalsOutputOutlivesACopierThatIsKilledBeforeItReads`). The output of 219 runs of `exec -t seq` was exact through 80 kills of the worker, the copier or both.

## If the copier dies too

The count was written after the read, so a kill between the two left only the padding.

| Option | Outcome |
|---|---|
| A random padding | Not built: a read of one byte would match it one time in 256 |
| AIO or io_uring, which record a count | Not built: their rings end with the process |
| The count beforehand, from `TIOCINQ`, and a read of exactly that | Needed, but it does not tell whether a read of nothing but 0xff happened |
| The file's time as the witness | Chosen with the last. The spool is cut to the count, and its time set to zero. The kernel's first write to the new mapping sets it again, within the read |

A bit of the mode says that both are in place, since `chmod` leaves the time alone. The padding stays for the previous release's spools and workers. It costs five more calls for each read of a terminal.

**Test.** `TestAReadThatNobodyOutlivesIsKeptWhateverItsBytes`, run on the disk and on tmpfs.
