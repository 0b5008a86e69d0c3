# A stolen bundle could not be revoked while its node was up

**Found by** a model as tester of the operator's tools.

**How it showed.** `revoke` sent the admin to `node rm`, which refused a node that was not down. So whoever held a bundle kept it by running the node.

**Cause.** `Revoke` refused every listed node.

**Fix.** It refuses only a node that a quorum needs. A revoked worker, gateway or store node is refused by the others, and so counts as dead.
A controller first loses its vote. The first idea was to revoke it like the others, but etcd checks only the peers that connect to it, and reads Raft's messages over connections that it makes itself. So by reading, a revoked member could have gone on leading.
On the user's own etcd Stet cannot end that access, and asks for that step first.

**Cost.** A revoked worker's actors lose what a host's death would lose.

**Tests.** `TestNodesThatAreUpCanBeRevoked`, which includes the leader; `TestAWorkerThatIsUpCanBeRevoked`; `TestTheLastControllerCannotBeRevoked`.
