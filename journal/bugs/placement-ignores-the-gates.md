# Every actor of an upgraded worker needs another such worker

Found by an independent tester of the gates for format 4. Open.

**How it showed.** With one worker upgraded from 3e6ac60, a plain `sleep` on it could not move to the others. When that worker died it stayed pending: "lacks the features stet_format_4". Nothing was lost, and with a second upgraded worker it failed over.

**Cause.** A cut works out what its state needs, but the head gets that only if a thread was inside the vDSO. Otherwise it gets all the features of the host (`saver.upload`), and a move goes by those of its source. The same code holds for guard regions, also in 3e6ac60.

**Why it is open.** No fix was tried. Storing the cut's needs is a small change, but placement would then rely on the gates for the first time, and a state that lacks one could be restored wrongly where it now waits. That needs a run of the fidelity suites across both releases.

**Test.** `TestKnownAPlainActorNeedsAnUpgradedWorker`, with `-old`.
