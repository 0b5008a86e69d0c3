# Narrowed rules left a forbidden site's connection open

**Found by** a tester of 13a1cdef.

**How it showed.** `update --outbound` took a host out, while a name that stayed had given the same address, as on a CDN. The actor's connection to that host went on, and its requests still got their secret.

**Cause.** The worker resets by address. The egress node knew the site, but kept the list that the connection began with.

**Fix.** A worker names the present sites in every call for a stream, and calls anew when the rules change. The egress node remembers which sites each connection has asked for, and resets it if one is no longer allowed. That also covers rules that change during a move or a failover, and an egress node that is out of reach just then.

| Rejected | Why |
|---|---|
| Reset every connection to an address that a forbidden name has given | It ends allowed replies on a CDN, and an actor need not look a site up to ask for it |
| A call of its own to each egress node | It needs repeating until it is heard, and once more after each restore |

**Cost.** An egress node now reads the ClientHello, or the requests in plain HTTP, of every connection, and not only under rules by name. An egress node of version 7 ignores the new list.

**The same reading** took a first message of 788 to 791 bytes with a little-endian length, as MongoDB's, for broken TLS, and reset it. It now looks at the record's whole header and the byte after it.

**Tests.** `TestNarrowerSitesEndTheConnectionsThatHaveAskedForOthers`, `TestAnUpdateResetsOnlyTheConnectionsToASiteThatItForbids`, and two rows of `TestOnlyTheAllowedSitesAreAskedFor`.
