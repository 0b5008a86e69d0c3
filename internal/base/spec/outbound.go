package spec

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// Outbound narrows what an actor may reach, within what its worker allows. With no rule it gets no answers from DNS either.
type Outbound struct {
	// Allow lists the ranges that it may reach.
	Allow []netip.Prefix `json:"allow,omitempty"`
	// Hosts, unless empty, lists all the names that it may look up. It may reach the public addresses that they give it.
	// They are in lower case, without a last dot. A first label of * stands for one or more labels.
	Hosts []string `json:"hosts,omitempty"`
}

// The last label begins with a letter, so that a mistyped address is no name.
var hostPattern = regexp.MustCompile(`^(\*|[\w-]{1,63})(\.[\w-]{1,63})*\.[a-zA-Z][\w-]{0,62}$`)

const maxHostName = 253

// ParseOutbound reads IPv4 addresses, ranges and host names.
func ParseOutbound(rules []string) (*Outbound, error) {
	o := &Outbound{}
	for _, r := range rules {
		p, err := netip.ParsePrefix(r)
		if addr, addrErr := netip.ParseAddr(r); addrErr == nil {
			p, err = addr.Prefix(32)
		}
		switch host := strings.TrimSuffix(r, "."); {
		case err == nil && p.Addr().Is4():
			o.Allow = append(o.Allow, p.Masked())
		case len(host) <= maxHostName && hostPattern.MatchString(host):
			o.Hosts = append(o.Hosts, strings.ToLower(host))
		default:
			return nil, fmt.Errorf("invalid outbound range or host %.80q: write an IPv4 address, a range such as 203.0.113.0/24, or a name such as api.example.com or *.example.org", r)
		}
	}
	return o, nil
}

// Rules is the inverse of [ParseOutbound].
func (o *Outbound) Rules() []string {
	rules := []string{}
	for _, p := range o.Allow {
		rules = append(rules, p.String())
	}
	return append(rules, o.Hosts...)
}

// Equal reports whether both have the same rules, or are nil.
func (o *Outbound) Equal(other *Outbound) bool {
	if o == nil || other == nil {
		return o == other
	}
	return slices.Equal(o.Allow, other.Allow) && slices.Equal(o.Hosts, other.Hosts)
}

// ByName reports whether o, which may be nil, has any host.
func (o *Outbound) ByName() bool { return o != nil && len(o.Hosts) > 0 }

// Names reports whether one of the hosts covers a name, which is written as they are, with a zone file's escapes.
func (o *Outbound) Names(name string) bool {
	return o != nil && !strings.Contains(name, `\`) && slices.ContainsFunc(o.Hosts, func(host string) bool {
		suffix, wild := strings.CutPrefix(host, "*")
		return name == host || wild && strings.HasSuffix(name, suffix)
	})
}
