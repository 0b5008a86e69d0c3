# An interrupted `node rm` left a store node's bundle valid

An independent tester gave the lead.

**Showed:** `node rm` of a dead store node was interrupted. The store finished the removal, nothing was revoked, and a second `node rm` said "no node is named".

**Cause:** the store moves replicas by itself, and the revocation was the last step of the call.

**Fix:** when the caller has left, the leader goes on watching, and revokes the node once it has left the store. It revokes only what was issued before the interruption, so it cannot hit a successor's bundle.

**Limit:** the watch is in the leader's memory. If the leader also changes before the removal ends, `stet revoke store NAME` is needed, as the manual now says. `TestKnownANewLeaderForgetsAnInterruptedRemoval` shows it.

**Test:** `TestAnInterruptedRemovalStillRevokesAStoreNode`.

**Attempt to break it,** by an independent tester. On a cluster, a dead node whose removal was interrupted was refused afterwards, and a successor of its name joined. An interruption before the removal had begun revoked nothing.
One find: the test failed in one of about 25 runs, because the controller wrote its revocations while the test's directory was being removed. That cleanup no longer fails a test, and 48 runs passed.
