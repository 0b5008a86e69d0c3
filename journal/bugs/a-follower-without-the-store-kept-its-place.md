# A follower that could not reach the store kept its place

**Found by** a tester of the operator's tools.

**How it showed.** A follower's session at the store expired. It was still the follower 42 s later, and `status` gave under 3 s at risk. At the owner's death nobody could commit the cut, and a file of 12 s before was gone.

**Cause.** A worker that alone lacks the store is sent through its peers, and is judged sick once that works. No detour helps with refused credentials, so it never was.

**Fix.** After the same 10 s that earn it a detour, it follows nobody, until it reaches the store again.

**Left.** A death within those seconds still finds the cut on that worker.

**Test.** `TestAWorkerThatAloneLacksTheStoreFollowsNobody`.
