# `node rm` waited for ever for a store node that was wiped meanwhile

An independent tester suspected it.

**Showed:** with four store nodes, one was killed 0.4 s into its removal and started with an empty directory. It was `ready` at once, and `node rm` still waited a minute later.

**Cause:** an empty node joins as a new member of that name, which is not marked as leaving. The controller asked for the removal only once.

**Fix:** while its caller waits, the controller asks again if the node is `ready` 3 s after it last asked.

**Test:** `TestAStoreNodeThatIsWipedWhileItLeavesIsRemoved`.

**Attempt to break it,** by an independent tester. With six store nodes under load, one was wiped 0.4 s into its removal. `node rm` ended after 6 s, a plain one after 3 s, and `fsck` found all whole.
