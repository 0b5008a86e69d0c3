# Actors reached nodes that had joined later, and learned internal addresses

**Found by** a model that held the manual's limits against its promises.

**Cause.** Only `init` put nodes into `deny`, so a later node with a public or allowed address was open. The worker relayed DNS answers unchanged.

**Fix.** Workers ask the leader for all nodes' addresses every 5 s, close them, and keep the list for their next start. The resolver drops records that give a refused address or its name.

**Tests.** `TestActorsReachANodeOnlyIfItsOwnAddressIsAllowed`, `TestActorsLearnNoAddressThatTheyMayNotReach` and `TestActorsReachNoNodeThatHasJoinedLater`.

**Cost.** A service that shares a node's host needs that exact address in `allow`. A lookup of a refused name now fails, where the connection did before.

**Left.** The cluster knows one address or name for each node. Others still belong in `deny`.
