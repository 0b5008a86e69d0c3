# restarts-1: with one store node dead, a worker's restart rolls its actors back

**Showed** at the third restart of 0.15 s, with one of three store nodes killed.

**Cause.** A new process took an endpoint that had never answered for its group's leader, and the swap that opens its lease waited out the dial.

**Fix.** A swap (a `Put` with a tag) goes to a node that has answered, if any has. After 250 ms the identical swap goes to a second one. At most one copy can land. A refusal counts only if both copies were refused; otherwise the outcome is unknown, and the holder tries again under a new name. So a lease that has landed and been closed is never written again.

**Cost.** A slow store gets up to 16 more requests a second from each client, from the allowance that reads and commits already share.

**Test.** The three tests of `internal/snapshot/blob/swap_test.go` fail without the hedge.

**Not done.** Overlapping `Open` attempts: an earlier one that read the record late would replace the lease of a later one.

**Attempt to break it.** A second look read the hedge for a swap that could land twice or be reported as refused after it had landed, and found none. The case passes again, with 12 restarts.
