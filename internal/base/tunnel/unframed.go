package tunnel

import (
	"net"
	"net/http"
	"sync"
)

// Unframed guards replies of HTTP/1.0, which only their connection's end ends. The zero value works. Goroutines may share it.
type Unframed struct {
	// open has as keys the connections on which such a reply is under way.
	open sync.Map
}

// Reply calls reply, which answers r on conn. In HTTP/1.0 that is reset if reply panics or this process ends.
func (u *Unframed) Reply(conn net.Conn, r *http.Request, reply func()) {
	if r.ProtoAtLeast(1, 1) {
		reply()
		return
	}
	linger := func(seconds int) {
		if tcp, ok := Innermost(conn).(*net.TCPConn); ok {
			_ = tcp.SetLinger(seconds) // It fails only if already closed.
		}
	}
	whole := false
	defer func() {
		if !whole {
			Abort(conn)
		}
		u.open.Delete(conn)
	}()
	u.open.Store(conn, nil)
	linger(0)
	reply()
	linger(-1)
	whole = true
}

// Abort resets the connections whose orderly end would pass for that of a reply. Call it before the server is closed.
func (u *Unframed) Abort() {
	for conn := range u.open.Range {
		Abort(conn.(net.Conn))
	}
}
