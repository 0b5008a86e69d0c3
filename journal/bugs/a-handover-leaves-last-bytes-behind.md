# Bytes that a handover left on the old worker were lost unnoticed

**Found by** a model that fixed the other ways to lose last bytes.

**How it showed.** An actor closed a direct upload and moved. Its old worker died, and it exited with 0.

**Cause.** A closed socket cannot move, and nothing told later instances of it.

**Fix.** The last cut names such sockets. The old worker stores a receipt once they have sent all, or it has given them up, and a drain waits for that receipt. Later cuts carry the name until some instance has read it. An exit waits while the receipt tells of progress, and without a final one is no success.

**Set aside.** Asking the old worker would fail a suspended actor whose bytes had all arrived, if that host was drained and switched off before the resumption. A mark that is written before the commit and deleted afterwards would add a write to the move's pause, and outlast a move that was called off.

**Tests.** `TestAnExitIsNoSuccessIfLastBytesAreLostAfterAHandover`. Its controls are `TestAnExitIsASuccessIfADrainedHostHasSentTheLastBytes` and `TestAnExitWaitsForTheLastBytesThatAMoveLeftBehind`.

**A regression,** found by a model as tester. A forced drain can give the sockets up before the worker's first look at them, and the receipt then called bytes lost that had all arrived. The worker now takes a last look: `TestBytesThatHadLeftBeforeTheFirstLookAreNotGivenUp`.

**Cost.** A last cut reads `sockstat`, as other cuts do, and walks the TCP table if that counts a socket which nobody holds. A handover that leaves such bytes leaves one small object in the store for good. An exit waits 30 s if the old worker has died.

**Limit.** A socket that its far end resets, or that the kernel gives up while the worker has its lease, counts as sent, as on any host.
