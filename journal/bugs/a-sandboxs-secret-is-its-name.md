# Metrics and templates gave away the IDs that open sandboxes' ports

**Found by** a model as tester of the guards between tenants.

**How it showed.** A monitor read an E2B sandbox's ID from a worker's metrics, and reached any of its ports. A tenant read one from a label of its copy of a shared snapshot, or from that copy's `/etc/hosts` and `/sys/block`.

**Cause.** The ID was the actor's name and id, which Stet shows wherever it names an actor.

**Fix.** The ID ends in 80 bits that derive from the actor's URL secret, which no fork or export inherits. A host name's label has 63 characters, so the name is shorter. Its length also tells new sandboxes from old ones, with no new stored field.
A snapshot's label has only the public part, and a template's copy does not inherit it.

**Not chosen.** A secret from the controllers' key: IDs would change with that key.

**Cost.** Older gateways and controllers cannot read the new IDs, so those are made from version 6 on. Older sandboxes keep their IDs, since their owners know no other, and so stay exposed until they are forked or removed.

**Left.** Commands get the whole ID in `E2B_SANDBOX_ID`, from which E2B's programs make their own URLs. A tester read it from `/proc` in a copy of a shared snapshot in which a command still ran.

**Test.** `TestProtocol/together/secret`.
