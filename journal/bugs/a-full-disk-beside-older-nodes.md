# In an upgrade, one full disk kept actors from growing

Found by an independent tester of the store's fixes. No release had it.

**How it showed.** The worker was upgraded first, and then the store node with the smallest disk. Checkpoints were refused for the last room, though the other two disks had over 400 MiB each. With a second node upgraded they still were.

**Cause.** A node of 3e6ac60 tells no room, and was left out like one that is down. So the full disk decided.

**Fix.** A node that answers and tells no room is taken to have plenty.

**Cost.** Until all three nodes of a group are upgraded, its room may be told too high, where 3e6ac60 kept none back. So it may for a moment, until a node that has started is heard of.

**Tests.** `TestOneFullDiskBesideOlderNodesRefusesNobody` and two rows of `TestTheFreeRoomIsThatOfTheFullestGroup` fail without it. The same upgrade on a local cluster now refuses none of 14 checkpoints, where it refused 3.

**Attempt to break it,** by an independent tester. It held. That upgrade was run again, and refused none of its 14 checkpoints. With all three nodes upgraded, checkpoints were refused only while a roomy node was away, or once the roomy disks were nearly full too. `fsck` found all whole.
