// Package fair shares a fixed number of places among owners who do not trust each other.
//
// An owner gets a further place only while it has fewer than are free. So one alone can have half of them,
// and n who want all end with 1/(n+1) each. A dozen actors of one tenant can so take the last,
// and therefore a sixteenth more is kept, and shared in the same way, for the tenants that have few.
package fair

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// An Owner holds places. Name is unique among all tenants.
type Owner struct{ Tenant, Name string }

// Lone returns an owner that is its own tenant.
func Lone(name string) Owner { return Owner{name, name} }

// Places are the places of one kind. Goroutines may share them. The zero value has none.
type Places struct {
	Total int

	mu             sync.Mutex
	used           int
	owned, tenants map[string]int
}

// Try is TryFor for a lone owner.
func (p *Places) Try(name string) (free func()) { return p.TryFor(Lone(name)) }

// TryFor gives an owner a place, and returns what frees it. That is nil if the owner has its share.
func (p *Places) TryFor(o Owner) (free func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hasShareLocked(o) {
		return nil
	}
	return p.takeLocked(o, 1)
}

// TryMany is TryFor for n places at once, such as the bytes of a message. They may overshoot
// the share and so leave nothing for others, and therefore a tenant that has none is never refused.
func (p *Places) TryMany(o Owner, n int) (free func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tenants[o.Tenant] > 0 && p.hasShareLocked(o) {
		return nil
	}
	return p.takeLocked(o, n)
}

func (p *Places) hasShareLocked(o Owner) bool {
	left := p.Total - p.used
	return p.owned[o.Name] >= left && p.tenants[o.Tenant] >= p.Total/16+min(left, 0)
}

// Await is like TryFor, but waits for a place until ctx ends.
func (p *Places) Await(ctx context.Context, o Owner) (free func(), _ error) {
	return await(ctx, func() func() { return p.TryFor(o) })
}

// AwaitMany is like TryMany, but waits until ctx ends.
func (p *Places) AwaitMany(ctx context.Context, o Owner, n int) (free func(), _ error) {
	return await(ctx, func() func() { return p.TryMany(o, n) })
}

func await(ctx context.Context, try func() func()) (free func(), _ error) {
	for pause := time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		if free = try(); free != nil {
			return free, nil
		}
		if err := timers.Sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
}

// Take is like TryFor, for something that exists already and cannot be refused.
func (p *Places) Take(o Owner) (free func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.takeLocked(o, 1)
}

func (p *Places) takeLocked(o Owner, n int) func() {
	if p.owned == nil {
		p.owned, p.tenants = map[string]int{}, map[string]int{}
	}
	p.owned[o.Name] += n
	p.tenants[o.Tenant] += n
	p.used += n
	return sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.used -= n
		countDown(p.owned, o.Name, n)
		countDown(p.tenants, o.Tenant, n)
	})
}

func countDown(counts map[string]int, key string, n int) {
	if counts[key] -= n; counts[key] == 0 {
		delete(counts, key)
	}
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

// Listener closes each connection for whose owner there is no place.
func Listener(l net.Listener, total int, owner func(net.Addr) Owner) net.Listener {
	return &listener{l, Places{Total: total}, owner}
}

type listener struct {
	net.Listener
	places Places
	owner  func(net.Addr) Owner
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if free := l.places.TryFor(l.owner(c.RemoteAddr())); free != nil {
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
