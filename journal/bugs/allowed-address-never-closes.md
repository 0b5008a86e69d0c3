# An address that an allowed name has given is open to other sites, and never closes

**Found by** a model that read the journal. The first half is fixed where there are egress nodes. The second is open: `TestKnownAnAddressStaysOpenWhenItsNameHasMovedOn`.

## Other sites at the address

A model's API often sits behind a CDN, where anybody can put a site. So `--outbound api.example.com` let an agent send data to a stranger.

**A wrong guess.** I first wrote that only a proxy which ends TLS could help, as the `Host` inside need not be the name in the handshake. That is true only of a server that allows such fronting. Against any other the handshake's name is enough.

| Where to read the name | Result |
|---|---|
| In the kernel, on the actor's link | Not built. It would cover direct connections. But a ClientHello can span packets and records, and a restored connection passes no link. |
| In the worker's relay | Not built. The parser's state would have to move with the actor. |
| **In the egress node** | It sees each byte once and in order, through moves and failovers. |

**Fix.** The worker sends the rules' hosts with a `connect` that only a name allows. The egress node runs Go's own parsers of a ClientHello and of HTTP/1 requests over the output, as a coroutine.
It holds nothing back, which would have upset the stream's offsets. It refuses the piece that completes a greeting or a request's head, and no server can act on less. Every request on a plain connection is read, so a first good one opens nothing.

The check is worth nothing if the actor can go round it. It could, by using up its share of the egress node and so being connected directly, or by QUIC. Both are now refused.

**Not covered:** workers without egress nodes; fronting, also by a handshake without a name; an encrypted ClientHello under an allowed outer name; HTTP/2 without TLS; TLS that begins within another protocol than PostgreSQL's; QUIC on another port than 443. A connection keeps the hosts that the rules had when it was made.

**Tests.** `TestOnlyTheAllowedSitesAreAskedFor` feeds 31 outputs in pieces of three sizes. `TestAnAllowedNameOpensNoOtherSiteAtItsAddress` uses curl on a cluster. No real CDN was used.

**Attempt to break it,** by a model that had not written it. It went round the check in three ways: an alert before the ClientHello, PostgreSQL's request for TLS, and an allowed URL with another `Host`. It had two sound streams reset: a line of syslog that quotes a request, and a path with a bare `%`. Those five are fixed.
One stays: after an upgrade to raw bytes, a first line that looks like a request is still read as one, since the node does not see whether the server has agreed.

## An address whose name has moved on

**Attempt.** I had each answer close the addresses of its name that it lacked. That test then passed. But a name that gives a few of its many addresses at a time, as load balancers do, had its open connection reset by the next lookup.

Sparing connections would still break a program that keeps its first address, as nginx does. No timer can tell the two apart either: an address that is out of the rotation for now, and one that has gone to a stranger, give the same answers.

Leading new connections from an old address to a present one of its name would serve both. It needs the worker to look names up by itself, since an actor need never ask again, and was not built.
