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
