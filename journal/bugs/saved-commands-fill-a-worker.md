# Calls on a suspended actor could take all of a worker's memory

Found by an independent tester, who compared [the list of bounds](../shared-resources.md) with the code. No release has it: it came with [record-5](record-5-repetition-at-rest.md).

**How it showed.** A suspended actor had 32 commands with 700 KB of output each. 120 calls of `StartCommand` at once, with a request id, made the workers grow by 2.2 GiB, and without one by 1 MiB. A tenant may have 16,384 calls under way.

**Cause.** For each such call a worker opens the generation and reads 16 commands' logs at a time. Nothing bounded the calls.

**Fix.** They share 16 places on a worker, by tenant, as the readers of saved files do. The places are their own, so that a long `cp` holds up none of them.

**Cost.** A tenant's ninth call on a worker waits. Three workers together now grew by 1.0 GiB for 120 calls and 1.4 GiB for 300, garbage included. The 300 were answered in 3 s.

**Test.** `TestATenantReadsSavedCommandsAFewAtATime` fails if a call does not keep its place.

**Attempt to break it,** by an independent tester. It held, and the first case grew by 956 MiB. One worker answered bursts of 100 and 200 repetitions rightly, also beside 20 copies out and across a resumption.
After about 200 calls that were broken off, and after an outage of the store, 100 calls took a second as before, so places were given back. The test passed 200 times.
