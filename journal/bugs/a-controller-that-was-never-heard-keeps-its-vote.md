# A controller that a new index had never heard could not be removed, and kept its vote

Found by an independent tester of the operator's tools.

**How it showed.** Two of three controllers were started with empty directories, and the third was gone. `node ls` left it out and `node rm` did not know it. With its successor, etcd had four members of which three were up, so one more death stopped all failovers.

**Cause.** Nodes were listed from their announcements alone, and etcd's members come from `controller-peers`.

**Fix.** A member of the embedded etcd that has not announced itself is listed as `down`, and so can be removed.

**Cost.** At a first start, a founder that is late shows as `down` where it was left out.

**Test.** `TestAControllerThatANewIndexHasNeverHeardCanBeRemoved` fails without it. The tester's script passes, once it no longer waits for every listed node to be ready.

**Attempt to break it,** by an independent tester. The first script passes, once it waits for the dead controller to be `down` and not for all to be `ready`. The test passed 15 times. After an upgrade from 3e6ac60, with two controllers taken back and forth, each was listed once and as `ready`.
