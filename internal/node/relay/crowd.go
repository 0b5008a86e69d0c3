package relay

import (
	"log/slog"

	"github.com/stet-run/stet/internal/node/network"
)

// A cut saves all that waits on durable connections, and fails beyond Node.maxOutput. So an actor that has many is held back sooner on each.

// Beyond maxRoomy durable connections of an actor, the worker's socket for each further one has a narrowBuffer, and the actor's sockets grow less.
const maxRoomy, narrowBuffer = 64, 64 << 10

// holdBackLocked sizes the buffers for a durable connection that has been added.
func (s *Set) holdBackLocked(c *conn) {
	if c.narrow = len(s.conns)-s.narrow > maxRoomy; !c.narrow {
		return
	}
	_ = c.socket.fixBuffers(narrowBuffer) // It fails only once the socket is closed.
	c.held.buffer = narrowBuffer
	if s.narrow++; s.narrow == 1 {
		s.narrowSending(true)
	}
}

// letGoLocked follows the removal of a connection.
func (s *Set) letGoLocked(c *conn) {
	if c.narrow {
		if s.narrow--; s.narrow == 0 && s.ctx.Err() == nil {
			s.narrowSending(false)
		}
	}
}

func (s *Set) narrowSending(narrow bool) {
	if !s.Portable() {
		return
	}
	netns, err := s.actor.NetNS()
	if err == nil {
		defer netns.Close()
		err = network.Enter(netns, func() error { return s.node.config.Network.BoundBuffers(narrow) })
	}
	if err != nil {
		slog.Warn("size an actor's send buffers", "actor", s.id, "error", err)
	}
}
