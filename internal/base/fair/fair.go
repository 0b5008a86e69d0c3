// Package fair shares a fixed number of places among owners who do not trust each other.
//
// An owner gets a further place only while it has fewer than are free. So one alone
// can have half of them, n who want all end with 1/(n+1) each, and a newcomer finds some.
package fair

import (
	"net"
	"sync"
)

// Places are the places of one kind. Goroutines may share them. The zero value has none.
type Places struct {
	Total int

	mu    sync.Mutex
	used  int
	owned map[string]int
}

// Try gives an owner a place, and returns what frees it. That is nil if the owner has its share.
func (p *Places) Try(owner string) (free func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.owned[owner] >= p.Total-p.used {
		return nil
	}
	return p.takeLocked(owner)
}

// Take is like Try, for something that exists already and cannot be refused.
func (p *Places) Take(owner string) (free func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.takeLocked(owner)
}

func (p *Places) takeLocked(owner string) func() {
	if p.owned == nil {
		p.owned = map[string]int{}
	}
	p.owned[owner]++
	p.used++
	return sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.used--
		if p.owned[owner]--; p.owned[owner] == 0 {
			delete(p.owned, owner)
		}
	})
}

// Used returns how many are taken.
func (p *Places) Used() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Host names the owner that has an address.
func Host(addr net.Addr) string {
	host, _, _ := net.SplitHostPort(addr.String()) // All without one share "".
	return host
}

// Listener closes each connection for whose host there is no place.
func Listener(l net.Listener, total int) net.Listener { return &listener{l, Places{Total: total}} }

type listener struct {
	net.Listener
	places Places
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if free := l.places.Try(Host(c.RemoteAddr())); free != nil {
			return &conn{c, free}, nil
		}
		c.Close()
	}
}

type conn struct {
	net.Conn
	free func()
}

func (c *conn) Close() error {
	c.free()
	return c.Conn.Close()
}
