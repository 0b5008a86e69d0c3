package network

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/base/spec"
)

const (
	// maxLookups bounds those of one actor.
	maxLookups = 4096
	// MaxSaved bounds what [Guard.Save] returns. A byte of a name can take four to write.
	MaxSaved = maxLookups * 1100
)

// A lookup is an address that an actor has been given for a name. It outlasts its TTL, as programs keep addresses for longer.
type lookup struct {
	addr netip.Addr
	name string
	// target, in place of an address, is a name that the CNAMEs of name have led to. Some resolvers ask for that next.
	target string
}

// lookups are in the order in which they were last given.
type lookups []lookup

// aliasPrefix begins the line of a lookup with a target. Earlier releases pass over it, as it is no address.
const aliasPrefix = "alias "

// encode gives lines that may be appended to others. One that is cut short spoils no other, and reads as none.
func (ls lookups) encode() (data []byte) {
	for _, l := range ls {
		if l.target != "" {
			data = fmt.Appendf(data, "\n%s%s\t%s;", aliasPrefix, l.name, l.target)
		} else {
			data = fmt.Appendf(data, "\n%s %s;", l.addr, l.name)
		}
	}
	return append(data, '\n')
}

func parseLookups(data []byte) (ls lookups) {
	for line := range strings.SplitSeq(string(data), "\n") {
		line, whole := strings.CutSuffix(line, ";")
		text, name, _ := strings.Cut(line, " ")
		if addr, err := netip.ParseAddr(text); whole && err == nil && addr.Is4() {
			ls = append(ls, lookup{addr: addr, name: name})
		} else if name, target, _ := strings.Cut(name, "\t"); whole && strings.HasPrefix(line, aliasPrefix) && target != "" {
			ls = append(ls, lookup{name: name, target: target})
		}
	}
	return ls[max(0, len(ls)-maxLookups):]
}

// refresh makes the known ones of an answer the newest, and returns the others.
func (ls lookups) refresh(answer lookups) (fresh lookups) {
	for _, l := range answer {
		if i := slices.Index(ls, l); i >= 0 {
			copy(ls[i:], ls[i+1:])
			ls[len(ls)-1] = l
		} else if !slices.Contains(fresh, l) {
			fresh = append(fresh, l)
		}
	}
	return fresh
}

// allowedAs returns name if the rules allow it, or else an allowed name that has led to it, or "".
func (ls lookups) allowedAs(rules *spec.Outbound, name string) string {
	if rules.Names(name) {
		return name
	}
	for _, l := range slices.Backward(ls) {
		if l.target != "" && l.target == name && rules.Names(l.name) {
			return l.name
		}
	}
	return ""
}

// opened returns the addresses that the rules' hosts open: the name server's, and the public ones that they have given.
func (ls lookups) opened(rules *spec.Outbound) []netip.Addr {
	if !rules.ByName() {
		return nil
	}
	addrs := []netip.Addr{gateway}
	for _, l := range ls {
		if l.target == "" && rules.Names(l.name) && !covers(never, l.addr) && !covers(private, l.addr) {
			addrs = append(addrs, l.addr)
		}
	}
	return addrs
}

func covers(ranges []netip.Prefix, addr netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// trimmed keeps three quarters: those in use, then the newest of each name, then the second newest, and so on.
// So a name whose addresses keep changing displaces no other's.
func (ls lookups) trimmed(inUse map[netip.Addr]bool) lookups {
	best := slices.Clone(ls)
	slices.Reverse(best)
	rank, counts := map[lookup]int{}, map[string]int{}
	for _, l := range best {
		if counts[l.name]++; !inUse[l.addr] {
			rank[l] = counts[l.name]
		}
	}
	slices.SortStableFunc(best, func(a, b lookup) int { return cmp.Compare(rank[a], rank[b]) })
	for _, l := range best[len(best)*3/4:] {
		rank[l] = -1
	}
	return slices.DeleteFunc(slices.Clone(ls), func(l lookup) bool { return rank[l] < 0 })
}
