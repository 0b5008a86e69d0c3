package rpc

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/base/pki"
)

// A Pool is an HTTP/2 transport to servers of one role that dials each address once at a time,
// however many requests wait. An [http.Transport] dials for each of them, so that a server
// which is slow to shake hands gets ever more to shake. Goroutines may share a Pool.
type Pool struct {
	// Undialled, if not nil, is told of each dial that fails. Set it before the first request.
	Undialled func(address string)
	dialer    *http.Transport

	mu      sync.Mutex
	links   map[string]*link
	dropped bool
}

// A link is what a pool has of one address. It takes a further connection only when all are full.
type link struct {
	conns   []*http.ClientConn
	dialing *dial
}

// A dial has its result once done is closed.
type dial struct {
	done chan struct{}
	conn *http.ClientConn
	err  error
}

// NewPool returns a pool without connections.
func NewPool(id Credentials, peer pki.Role) *Pool {
	return &Pool{dialer: NewTransport(id, peer), links: map[string]*link{}}
}

// NewNarrowPool is NewPool for streams that are many and often left unread. Each holds an eighth as much.
func NewNarrowPool(id Credentials, peer pki.Role) *Pool {
	p := NewPool(id, peer)
	p.dialer.HTTP2.MaxReceiveBufferPerStream = streamWindow / 8
	return p
}

// RoundTrip sends one request, once, to the host:port in its URL.
func (p *Pool) RoundTrip(r *http.Request) (*http.Response, error) {
	conn, err := p.connect(r.Context(), r.URL.Host)
	return send(conn, err, r)
}

// send uses a reserved connection, unless getting it ended in err.
func send(conn *http.ClientConn, err error, r *http.Request) (*http.Response, error) {
	if err == nil {
		return conn.RoundTrip(r)
	}
	if r.Body != nil {
		r.Body.Close()
	}
	return nil, err
}

// connect returns a connection with a place reserved on it.
func (p *Pool) connect(ctx context.Context, address string) (*http.ClientConn, error) {
	for {
		conn, d := p.reserve(address)
		if conn != nil {
			return conn, nil
		}
		select {
		case <-d.done:
			if d.err != nil {
				return nil, d.err
			}
			if d.conn.Err() != nil { // TLS 1.3 refuses a client only after the handshake.
				return nil, fmt.Errorf("%s closed the connection at once: check that the certificate is of its cluster", address)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// reserve returns a connection with a place reserved on it, or else the dial to wait for.
func (p *Pool) reserve(address string) (*http.ClientConn, *dial) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.links[address]
	if l == nil {
		l = &link{}
		p.links[address] = l
	}
	l.conns = slices.DeleteFunc(l.conns, func(c *http.ClientConn) bool { return c.Err() != nil })
	for _, conn := range l.conns {
		if conn.Reserve() == nil {
			return conn, nil
		}
	}
	if l.dialing == nil {
		l.dialing = &dial{done: make(chan struct{})}
		go p.dial(address, l, l.dialing)
	}
	return nil, l.dialing
}

// dial outlives the request that began it, so that no handshake is wasted.
func (p *Pool) dial(address string, l *link, d *dial) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	conn, err := p.dialer.NewClientConn(ctx, "https", address)
	if err != nil && p.Undialled != nil {
		p.Undialled(address)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.dialing, d.conn, d.err = nil, conn, err; err == nil {
		l.conns = append(l.conns, conn)
		if p.dropped {
			conn.Close()
		}
	}
	close(d.done)
}

func (p *Pool) drop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dropped = true
	for _, l := range p.links {
		l.hangUp()
	}
}

// HangUp closes the connections to an address, as a ping without an answer would.
func (p *Pool) HangUp(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.links[address]; l != nil {
		l.hangUp()
	}
}

func (l *link) hangUp() {
	for _, conn := range l.conns {
		go conn.Close() // It may wait for a peer that is gone.
	}
}

// busy counts the requests under way at an address.
func (p *Pool) busy(address string) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.links[address]; l != nil {
		for _, conn := range l.conns {
			n += conn.InFlight()
		}
	}
	return n
}

// CloseIdleConnections drops the connections that are not in use.
func (p *Pool) CloseIdleConnections() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		for _, conn := range l.conns {
			if conn.InFlight() == 0 {
				conn.Close()
			}
		}
	}
}
