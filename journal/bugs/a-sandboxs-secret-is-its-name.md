# Metrics and templates gave away the IDs that open sandboxes' ports

**Found by** a model as tester of the guards between tenants.

**How it showed.** A monitor read an E2B sandbox's ID from a worker's metrics, and reached any of its ports. A tenant read one from a label of its copy of a shared snapshot, or from that copy's `/etc/hosts` and `/sys/block`.

**Cause.** The ID was the actor's name and id, which Stet shows wherever it names an actor.

**Fix.** The ID ends in 80 bits that derive from the actor's URL secret, which no fork or export inherits. A host name's label has 63 characters, so the name is shorter. Its length also tells new sandboxes from old ones, with no new stored field.
A snapshot's label has only the public part, and a template's copy does not inherit it.

**Not chosen.** A secret from the controllers' key: IDs would change with that key.

**Cost.** Older gateways and controllers cannot read the new IDs, so those are made from version 6 on. Older sandboxes keep their IDs, since their owners know no other.

**Second find.** Commands got the whole ID in `E2B_SANDBOX_ID`, and a tester read it from `/proc` in a copy of a shared snapshot. That variable now has the public part, which the calls with a tenant's key accept too. So a program can still hand its ID to its owner, but cannot make its own URLs of it.
An older sandbox's name stays its secret. Metrics show half of it, which leaves 65 bits, and tenants cannot copy a template that comes of one until that is removed.

**Left.** A server that has answered a request may keep its `Host` in memory, like anything else that it was sent. Sharing gives away memory.

**Test.** `TestProtocol/together/secret`.
