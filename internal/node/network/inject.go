package network

import (
	"net/netip"

	"github.com/stet-run/stet/internal/base/spec"
)

// Inject marks the connections to addresses that some hosts have given: see [Attempt.Injected]. It reports whether the worker intercepts any.
func (g *Guard) Inject(hosts []string) bool {
	g.injected.Store(&spec.Outbound{Hosts: hosts})
	return g.link.node.interceptor != nil
}

// Injected reports whether the far end may be a host for which an egress node adds headers. Such a connection waits for an egress node.
func (a *Attempt) Injected() bool {
	g, guarded := a.by.node.dns.guards.Load(flowOf(a.syn).link.String())
	return guarded && g.(*Guard).injectsAt(a.To.Addr())
}

func (g *Guard) injectsAt(addr netip.Addr) bool {
	hosts := g.injected.Load()
	if !hosts.ByName() {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.lookups {
		if l.addr == addr && g.lookups.allowedAs(hosts, l.name) != "" {
			return true
		}
	}
	return false
}
