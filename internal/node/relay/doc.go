// Package relay keeps an actor's connections alive through moves, restarts of its worker, and where that is safe failovers.
//
// Each connection is a socket of the worker's, joined to another node by a stream of package tunnel:
//
//	inbound    gateway ══ stream ══ socket ── actor
//	outbound   far end ── socket ══ stream ══ socket ── actor
//	                     (forwarded, on the node where the connection was made)
//
// That node is an egress node, if the worker has one that answers. Otherwise the connection is direct,
// and unknown here until the actor first moves. Its old worker then keeps the actor's own socket.
//
// All of a connection's state is in the kernel. A byte stays in the socket that it arrived at
// until the other node has put it into its own, and the socket's counters give the offsets. So a
// cut for a move saves the worker's socket like any of the actor's, and a process that merely
// holds the sockets is enough for the next worker to carry on after a crash.
//
// Every cut also notes where the actor's own sockets stand in their streams. A gateway or an egress node is then
// their [tunnel.Anchor], and after a failover [tunnel.Judge] says which of them carry on.
//
// Lock order: Set.joining, Node.mu, Set.mu, then any other.
package relay

// These notes list the rare cases that docs/connections.md leaves out.
//
// # What ends a connection, and what the actor gets
//
//   - The actor's host dies, and the connection cannot carry on: The restored actor gets ECONNRESET. The other end is reset at
//     the failover. A far end that was connected directly is not told. While no worker takes the actor, it waits for one, for
//     up to 2 minutes. The reset comes within 10 s of the actor's removal or suspension.
//   - Suspension, rollback, removal: ECONNRESET when it runs again. The other end is reset. On a kernel without
//     CONFIG_INET_DIAG_DESTROY, one that was connected directly is not told of a removal.
//   - The actor's program exits: The other end gets all that was sent, and the end. The exit is recorded after that, or once no
//     far end has taken a byte for 30 s. Durable bytes also wait out an outage of the store. If what it left running cannot be
//     saved, they get 30 s after the exit instead. If a process that it left running has the socket, a gateway's client gets
//     what was sent, and any far end is then reset.
//   - A gateway's process dies: ECONNRESET at once. On a durable connection, or during a move or a restart of its worker, that
//     takes up to 15 s, or 2 minutes without controllers. The other end is reset.
//   - An egress node's process dies: ECONNRESET at once. The other end is reset.
//   - The host of an egress node, or of a worker that forwards, is silent for about 5 s: ECONNRESET then. The other end is not
//     told.
//   - Such a host answers, and its process does not: ECONNRESET within 6 s. The other end is reset if it wakes.
//   - A gateway or an egress node gets SIGTERM: Nothing for stop-timeout, 5 minutes by default, except that in its second half
//     an egress node lets no further request begin. Then both ends are reset.
//
// An urgent byte (MSG_OOB) that passes a gateway, an egress node or a forwarding worker arrives in its place, as an ordinary
// one.
//
// # When a connection does not outlive a failover
//
//   - Something has left that was not held for a cut, even the connection's end; or bytes that the cut has not saved had yet to
//     leave. A cut saves up to 16 MiB of those, for outbound connections.
//   - Over 4 MiB have arrived for the actor at that egress node, which then drops the input of its busiest connection.
//
// The far end is then reset. An egress node first gives the actor what had arrived before the first byte left that the
// generation lacks, so a reply that was complete is not asked for again. A connect that was under way is made again. Direct and
// forwarded connections are always reset. If the gateway has died too, the actor gets its reset after 6 s.
//
// # Which bytes are held, and for what
//
//   - A request. Of one over 256 KiB, only the last byte: A cut that is taken at once, for 0.5 s at most.
//   - Window updates of HTTP/2 under TLS 1.3. Another frame of 4 or 17 bytes passes for one, if 1.5 KiB of input have come for
//     each: The next routine cut, for 4 s at most. One is taken sooner if the server may be short of credit. In a download they
//     do not wait. They count as requests for 20 s after another small message, or after the server has waited for one, which
//     takes it a second at most.
//   - A TLS handshake, or bytes that the connection's end follows: Nothing.
//   - Any, if the actor's cuts are large or slow or its follower lags, or on another maker's store if it has none: Nothing. A
//     request only brings the next cut forward, for a tenth of the actor's time at most.
//   - Any, beyond four holds in a row for one address: Nothing, until the client pauses. Each second of pauses of over 0.2 s
//     earns another hold. All holds together take a twentieth of an actor's time at most.
//
// # What an unheard actor does, and what comes of it
//
//   - Connects, looks a name up, or writes to an outbound connection: That goes out at the commit. If the commit takes 2 s
//     longer, the instance is discarded, and the cut runs again after the commit. So the commit takes at most 2 s of any
//     timeout that began with such a request.
//   - Sends other datagrams: They go out at the commit. Beyond 1 MiB the same 2 s begin, and beyond 8 MiB they are dropped.
//   - Reads, or answers a gateway's client: It gets no input, and its answer waits.
//   - Has an outbound connection that the failover resets: It sees the reset from the start.
//
// # Last bytes
//
// If stet-sockets is killed together with its worker, the relayed connections end, and every outbound one counts as unsent. An
// actor with durable connections fails over instead, and keeps them.
//
// A direct socket that was closed before a move or a suspension goes on sending from the old worker, which stores a receipt
// once it has. A drain waits for that, and so does the exit. They are unsent if the worker has given them up, or tells of no
// progress for 30 s.
//
// A socket that was still open at the exit is not marked unsent, as it has an error to read.
//
// # Durable connections
//
//   - Not held: DNS queries, logs, and connect itself: after a failover a far end may find an empty connection reset.
//   - While an anchor is out of reach: The connection waits for it, and it for the actor. After the death of an anchor's host,
//     the actor is reset within 2 minutes of its return, of node rm for a gateway, or of its removal from the worker's egress.
//   - While the actor waits for a worker: Its connections wait too, also after a forced drain, or if its last worker has
//     suspended it unasked.
//   - While the actor cannot be saved: It computes on in silence, and its connections wait. A connection that a cut cannot read
//     fails the checkpoint.
//   - Beyond 64 connections, each further one takes about 200 KiB for a commit, and each of the actor's sockets holds only 128
//     KiB unsent, unless the program raises TCP_NOTSENT_LOWAT. A cut saves waiting bytes up to an eighth of the worker's
//     memory, and at least 1 GiB. Beyond that checkpoints fail by name, so nothing new leaves until some of those connections
//     are reset.
//
// # Gateways and egress nodes
//
// Between gateway and worker each connection is a stream with offsets. The gateway carries it on at whichever worker has the
// actor, so no drain waits for it. The old worker tells it where that is. While it hears no controller, it also has other
// workers look the actor up in the store.
//
//   - An egress node that has had SIGTERM takes no new connection. From half of its stop-timeout on, it resets one when the
//     actor begins a further request on it, of 256 bytes or more, before any of that has left. If the client has offered
//     HTTP/2, the request first waits until the other replies have been silent for a twentieth of that time. If they may be
//     waiting for the client's window, or it turns out to be more of a steady upload, it goes, and a later one is held. So no
//     reply is ended that takes under half that time, except in HTTP/2 one that is silent for so long, or on whose connection
//     window updates follow every request.
//
// A worker leaves out an egress node that fails or is stopping, until that is ready again. connect returns only once the far
// end has answered. If that refuses, if no egress node answers, or if the actor has 1,024 connections through them or its share
// of the worker's or that node's, it connects directly, unless only a host name allows the address.
//
// After a move, each outbound connection has a socket in the actor with the far end's address. A program needs SO_REUSEADDR to
// bind that port on every address.
//
// An egress node resets a dead instance's connections before it makes one for its replacement, and makes none for an instance
// that has been replaced.
//
// # The most memory that a stalled connection holds
//
//   - In the actor: 4 MiB to send and 6 MiB to read, or 1 MiB each on a worker with egress nodes. They count against its
//     --memory, or under cgroup v1 against as much again, and at least 1 GiB.
//   - In a worker: 1.5 MiB. Two of an actor's connections may hold 16 MiB with durable replies, or 6 MiB with durable
//     connections.
//   - In a gateway or an egress node: 1.5 MiB. On an egress node four of an actor's may hold 8 MiB.
