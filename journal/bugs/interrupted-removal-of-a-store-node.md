# An interrupted `node rm` left a store node's bundle valid

An independent tester suspected it.

**Showed:** `node rm` of a dead store node was interrupted. The store finished the removal, nothing was revoked, and a second `node rm` said "no node is named".

**Cause:** the store moves replicas by itself, and the revocation was the last step of the call.

**Fix:** when the caller has left, the leader goes on watching, and revokes the node once it has left the store. It revokes only what was issued before the interruption, so it cannot hit a successor's bundle.

**A change of leader** lost that watch, which was in memory. The leader now writes the revocation to `access/removals` before it asks the store to remove the node, and every term carries out that list.
It is in the store and not in the index, so that it outlives the loss of all controllers' disks too. An entry stays after a refused removal, which is harmless: it takes effect only once the node has left. Such a one is looked at every 15 s.
A removal now fails if that write does. 
**A successor of the same name** could join before any leader had seen the node gone, and the old bundle then stayed valid. Each node now tells when its bundle was issued, and the entry takes effect once one with a later bundle is ready under that name.
The member's id would not do: a node that is wiped gets a new one and keeps its bundle, and would be shut out after a removal that was refused. A successor of 235eed42 tells nothing until it is upgraded.
The test, `TestARemovedStoreNodeIsRevokedThoughASuccessorHasItsName`, has fake store nodes.

**Tests:** `TestAnInterruptedRemovalStillRevokesAStoreNode` and `TestANewLeaderFinishesAnInterruptedRemoval`.

**Attempt to break it,** by an independent tester. On a cluster, a dead node whose removal was interrupted was refused afterwards, and a successor of its name joined. An interruption before the removal had begun revoked nothing.
One find: the test failed in one of about 25 runs, because the controller wrote its revocations while the test's directory was being removed. That cleanup no longer fails a test, and 48 runs passed.
