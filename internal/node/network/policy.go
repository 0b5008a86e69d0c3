package network

import (
	"fmt"
	"net/netip"
	"slices"
)

var (
	// never is closed to actors whatever the configuration says.
	never = append(prefixes("0.0.0.0/8", "127.0.0.0/8", "169.254.0.0/16", "224.0.0.0/3"), reserved)
	// private is closed unless allowed. The single address is Azure's host agent.
	private = prefixes("10.0.0.0/8", "100.64.0.0/10", "168.63.129.16/32", "172.16.0.0/12",
		"192.0.0.0/24", "192.168.0.0/16", "198.18.0.0/15")
)

func prefixes(list ...string) (out []netip.Prefix) {
	for _, s := range list {
		out = append(out, netip.MustParsePrefix(s))
	}
	return out
}

type verdict struct {
	// name is that of the set in nftables.
	name  string
	to    []netip.Prefix
	allow bool
}

// policy lists verdicts on destinations. The first that matches holds, and what none matches is allowed.
func (c Config) policy() []verdict {
	return []verdict{{"closed", never, false}, {"denied", c.Deny, false}, {"allowed", c.Allow, true}, {"private", private, false}}
}

// Permits reports whether actors may send to addr, unless it is the host's own.
func (c Config) Permits(addr netip.Addr) bool {
	for _, v := range c.policy() {
		if covers(v.to, addr) {
			return v.allow
		}
	}
	return addr.Is4()
}

// Validate refuses ranges that could have no effect.
func (c Config) Validate() error {
	for _, p := range slices.Concat(c.Allow, c.Deny) {
		if !p.IsValid() || !p.Addr().Is4() {
			return fmt.Errorf("range %s is not IPv4: actors have no IPv6 route to the outside, so leave it out", p)
		}
	}
	for _, p := range c.Allow {
		for _, closed := range never {
			if closed.Contains(p.Addr()) && p.Bits() >= closed.Bits() {
				return fmt.Errorf("range %s cannot be allowed: actors never reach %s", p, closed)
			}
		}
	}
	return nil
}
