# A sandbox's /proc descriptor was used while it was closed

**Cause.** `openInProc` and `ProcPath` took the descriptor's number with nothing to keep it from being closed and given to another sandbox.

**Fix.** `Sandbox.InProc` replaces `ProcPath`. It and `openInProc` hold the descriptor for as long as it is used, and fail once the sandbox is closed.

**Test.** `TestProcIsNotUsedAfterClose`, which fails if the number is taken as before. [Later runs](../whole-cluster-checks.md) under the race detector did not show it again.

**Attempt to break it.** A second look read the uses of the descriptor in the sandbox, and ran the test five times on two busy cores. It found nothing.
