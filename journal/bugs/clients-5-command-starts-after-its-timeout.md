# clients-5: a command started after its timeout had been raised

**Found by** an independent tester of the clients.

**How it showed.** With the worker stalled for 0.7 s, `run(..., timeout=0.3)` raised, and the command then ran to its end: 24 of 24.

**Cause.** The kill overtook the start, and found nothing. [A cancellation](streams-16-cancelled-command-runs.md) already guarded against that, and a timeout did not, in either package.

**Fix.** Both first start an empty command under the same request id, so that a late request starts nothing. In an image without `sh` they send the real start, and kill that.

**Cost.** One more call at each timeout.

**Tests.** "A command never starts after its timeout", for each package in `TestPackagesAndTheirManuals`, fails without the fix. The tester's script gives 0 of 12.

**Attempt to break it,** by an independent tester. The case passes, and a timeout also kills its command on a cluster of 3e6ac60. But with the sandbox unreachable, a timeout of 4 s was raised after 233 s, where 3e6ac60 took 81 s: each of three calls waited in full, and the second was the real start.
Both packages now stop at the first call that gets no answer. "A timeout waits only once", for each, failed before.

**Another attempt,** by a second independent tester. After the change that stops at the first call without an answer, none of the case's 12 commands ran past its timeout. The wait for an unreachable sandbox was checked only by the packages' tests.
