# A returning or moved controller stopped the others, and a damaged head was hidden from its tenant

Found by a model as tester, on real clusters.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two controllers lost their disks and founded a new index. When the third booted, the leaders panicked in Raft. | The new etcd has the old one's IDs, so the old log passed for a member's. | A controller that has been in a quorum first reads the others' member lists. If one has seen most members start and not this one, it empties its directory. | `TestAControllerFromBeforeANewIndexJoinsItEmpty` |
| A dead controller's successor started at another address before `node rm`, and no controller answered again. | It got a vote, and etcd refused its name, which left two of four. | `Rejoin` refuses a name that is listed elsewhere. The successor waits, and says why. | `TestAControllerAtANewAddressTakesNoQuorumWithIt` |
| After the loss of the index, a tenant's `fsck` found all whole though its actor's head was damaged. | Only the head has the name and the tenant, and only admins were told of nameless heads. | Every tenant's `fsck` says that there is such an actor, and nothing more of it. | `TestAHeadThatIsTooDamagedForANewIndexIsReported` |

**Not chosen.** A new token for each founding would part the two etcds for good. But the founders would have to agree on it first, also with earlier releases.

**Cost.** A controller's start waits up to 2 s if another does not answer. One nameless head fails every tenant's `fsck`.

**Left.** The old log still gets in if its controller was only cut off, or starts while all others are down. At first it took the word of most, and a model as tester brought the panics back by restarting one. A tenant's `ls` and `inspect` still lack the nameless actor.
