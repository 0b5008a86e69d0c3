# store-11: a dead node's successor gets a fourth vote

**How it showed.** With one of three nodes dead and a successor added, stopping the successor made half the objects unreadable.

**Cause.** `Steer` promoted a learner although a replica that was to stay was dead, so the one that it relieved could not go.

**Fix.** A fourth voter is made only when all three that stay are current and whole. If the replica to be relieved is itself dead, it goes first, once its successor and the others are whole.

**Cost.** The successor stays `catching-up`, without a vote in some groups, until the dead node is removed or back. No change of protocol.

**Test.** `TestNoFourthVoterBesideADeadOne` fails on 3e6ac60. The case passes.

**Attempt to break it.** A second look added two successors beside a dead node, stopped one, and then removed the dead node. Every object stayed readable, and all nodes became `ready`. Nothing was changed.
