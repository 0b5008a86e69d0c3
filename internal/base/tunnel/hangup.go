package tunnel

import (
	"io"
	"net"
	"time"
)

// yieldFor is how long a caller leaves the closing of a tunnel to the node that it has called.
const yieldFor = 5 * time.Second

// An outgoing connection is one that this node has made.
type outgoing struct{ Conn }

func (o outgoing) NetConn() net.Conn { return o.Conn }

// hangUp closes the connection of a session. If the peer knows that the stream is over, a caller's socket stays until the peer has closed its own.
// The side that closes first keeps its port for a minute, so at some hundred tunnels a second a caller would have none left.
func hangUp(conn net.Conn, peerKnows bool) {
	raw := Innermost(conn)
	defer raw.Close()
	_, called := conn.(outgoing)
	if tcp, ok := raw.(*net.TCPConn); ok && called && peerKnows {
		if kept, err := tcp.File(); err == nil {
			go func() {
				defer kept.Close()
				if kept.SetReadDeadline(time.Now().Add(yieldFor)) == nil {
					_, _ = io.Copy(io.Discard, kept)
				}
			}()
		}
	}
}
