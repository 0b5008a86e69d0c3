package network

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/stet-run/stet/internal/base/spec"
)

// A Guard holds a link to its actor's outbound rules, and remembers which addresses the actor has been given for which names.
// It does that also without rules, which may come later. Goroutines may share it. See journal/outbound-by-name.md.
type Guard struct {
	link *Link
	// path keeps the lookups for the next worker.
	path  string
	netns func() (*os.File, error)
	// injected has the hosts of [Guard.Inject].
	injected atomic.Pointer[spec.Outbound]

	mu      sync.Mutex // Guards the rest, and is taken before the node's locks.
	rules   *spec.Outbound
	lookups lookups
	// version rises whenever a lookup is added or dropped.
	version uint64
}

// Guard begins with the lookups that are in the file at path, if it exists. Netns opens the actor's namespace.
// With relayOnly it refuses all that the worker does not relay itself, except DNS queries. [Attempt.Pass] then refuses too.
func (l *Link) Guard(path string, netns func() (*os.File, error), relayOnly bool) (*Guard, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l.relayed.Store(relayOnly)
	return &Guard{link: l, path: path, netns: netns, lookups: parseLookups(data), version: 1}, nil
}

// Save returns the lookups, unless they still have that version, and their version. That is 0 if there are none.
func (g *Guard) Save(known uint64) (data []byte, version uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case len(g.lookups) == 0:
		return nil, 0
	case g.version == known:
		return nil, known
	}
	return g.lookups.encode(), g.version
}

// Restore takes what an earlier instance has saved. Call it before Apply.
func (g *Guard) Restore(data []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lookups = parseLookups(data)
	g.rewriteLocked()
}

// Apply makes the rules hold, and resets the TCP connections that they no longer allow. Call it before [Link.Open], and at each change.
// Nil allows all, and must not follow other rules.
func (g *Guard) Apply(rules *spec.Outbound) error {
	err := g.apply(rules)
	if changed := g.link.node.onRules.Load(); changed != nil {
		(*changed)(g.link.node.actorAt(slotAddr(g.link.slot)))
	}
	return err
}

// OnRules has changed called with an actor's ID after each [Guard.Apply], which may have changed its [Node.Sites].
func (n *Node) OnRules(changed func(id string)) { n.onRules.Store(&changed) }

// Sites returns the hosts that the actor with an ID may ask an address for, or nil if it may ask for any.
func (n *Node) Sites(id string, addr netip.Addr) []string {
	n.mu.Lock()
	slot, linked := n.links[id]
	n.mu.Unlock()
	if g, guarded := n.dns.guards.Load(slotAddr(slot).String()); linked && guarded {
		return g.(*Guard).sitesAt(addr)
	}
	return nil
}

func (g *Guard) apply(rules *spec.Outbound) error {
	hasOwn := rules != nil
	if g.link.relayed.Load() {
		rules = cmp.Or(rules, &spec.Outbound{Allow: prefixes("0.0.0.0/0")})
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	earlier, _ := g.link.node.dns.guards.Swap(slotAddr(g.link.slot).String(), g)
	if rules.Equal(g.rules) {
		return nil
	}
	opened := g.lookups.opened(rules)
	if earlier == g {
		// The far ends hear only of resets that come before the new rules. The second round finds what has connected meanwhile.
		g.resetOthers(rules.Allow, opened)
	}
	if hasOwn { // The connections that a restore has brought pass no link, and may be from before the rules.
		defer g.resetOthers(rules.Allow, opened)
	}
	err := g.link.Restrict(rules.Allow, opened...)
	if err == nil {
		g.rules = rules
	}
	return err
}

func (g *Guard) resetOthers(allow []netip.Prefix, opened []netip.Addr) {
	err := g.inside(func(netns *os.File) error {
		return resetTo(netns, func(far netip.Addr) bool {
			return !reserved.Contains(far) && !covers(allow, far) && !slices.Contains(opened, far)
		})
	})
	if err != nil {
		slog.Warn("cannot reset the connections that are no longer allowed", "error", err)
	}
}

func (g *Guard) inside(f func(netns *os.File) error) error {
	netns, err := g.netns()
	if err != nil {
		return err
	}
	defer netns.Close()
	return f(netns)
}

// resolve answers a query, through ask if the rules allow its name. The addresses are open and remembered before the actor has them.
func (g *Guard) resolve(query *dns.Msg, ask func(*dns.Msg) *dns.Msg) *dns.Msg {
	if len(query.Question) != 1 {
		return refusal(query, dns.RcodeFormatError)
	}
	asked := query.Question[0].Name
	name := plainName(asked)
	g.mu.Lock()
	byName := g.rules.ByName()
	if byName {
		name = g.lookups.allowedAs(g.rules, name)
	}
	g.mu.Unlock()
	if byName {
		if name == "" {
			return refusal(query, dns.RcodeNameError)
		}
		query = onlyQuestion(query)
	}
	reply := ask(query)
	if err := g.learn(lookupsIn(reply, asked, name)); err != nil {
		slog.Warn("cannot open the addresses of an allowed name", "error", err)
		return refusal(query, dns.RcodeServerFailure)
	}
	return reply
}

// sitesAt returns nil unless only a name can have opened an address. It then returns the rules' hosts, and the names that those have led to.
func (g *Guard) sitesAt(addr netip.Addr) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.rules.ByName() || covers(g.rules.Allow, addr) {
		return nil
	}
	sites, giving := slices.Clone(g.rules.Hosts), map[string]bool{}
	for _, l := range g.lookups {
		giving[l.name] = giving[l.name] || l.addr == addr && g.rules.Names(l.name)
	}
	for _, l := range g.lookups {
		if l.target != "" && giving[l.name] && len(sites) < len(g.rules.Hosts)+maxTargets && !strings.ContainsAny(l.target, `*\`) {
			sites = append(sites, l.target)
		}
	}
	return sites
}

// maxTargets bounds the names that sitesAt adds to the rules' own.
const maxTargets = 64

func plainName(name string) string { return strings.TrimSuffix(dns.CanonicalName(name), ".") }

// onlyQuestion leaves out the records and options of a query, which could carry other names.
func onlyQuestion(query *dns.Msg) *dns.Msg {
	bare := &dns.Msg{MsgHdr: query.MsgHdr, Question: query.Question}
	if opt := query.IsEdns0(); opt != nil {
		bare.SetEdns0(opt.UDPSize(), opt.Do())
	}
	return bare
}

// lookupsIn returns the addresses that a reply gives for a name, and where its CNAMEs lead, as lookups of origin.
func lookupsIn(reply *dns.Msg, name, origin string) (found lookups) {
	const maxAliases, maxAddresses, longestPair = 16, 256, 1024 // The last keeps to MaxSaved.
	for range maxAliases {
		alias := ""
		for _, record := range reply.Answer {
			if !strings.EqualFold(record.Header().Name, name) {
				continue
			}
			switch r := record.(type) {
			case *dns.CNAME:
				alias = r.Target
			case *dns.A:
				if addr, ok := netip.AddrFromSlice(r.A.To4()); ok && len(found) < maxAddresses {
					found = append(found, lookup{addr: addr, name: origin})
				}
			}
		}
		if name = alias; name == "" {
			break
		} else if target := plainName(alias); target != "" && len(origin)+len(target) <= longestPair {
			found = append(found, lookup{name: origin, target: target})
		}
	}
	return found
}

func (g *Guard) learn(answer lookups) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	fresh := g.lookups.refresh(answer)
	if len(fresh) == 0 {
		return nil
	}
	if len(g.lookups)+len(fresh) > maxLookups {
		if err := g.trimLocked(); err != nil {
			return err
		}
	}
	if g.rules.ByName() {
		if err := g.link.admit(fresh.opened(g.rules)); err != nil {
			return err
		}
	}
	g.lookups = append(g.lookups, fresh...)
	g.version++
	f, err := os.OpenFile(g.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		_, err = f.Write(fresh.encode())
		err = errors.Join(err, f.Close())
	}
	noteUnkept(err)
	return nil
}

func (g *Guard) trimLocked() error {
	if !g.rules.ByName() {
		g.lookups = g.lookups.trimmed(nil)
		g.rewriteLocked()
		return nil
	}
	inUse := map[netip.Addr]bool{}
	err := g.inside(func(netns *os.File) error {
		return visitTCP(netns, func(s tcpSocket, _, remote netip.AddrPort) {
			inUse[remote.Addr()] = inUse[remote.Addr()] || isOpen(s)
		})
	})
	kept := g.lookups.trimmed(inUse)
	if err == nil {
		err = g.link.Restrict(g.rules.Allow, kept.opened(g.rules)...)
	}
	if err == nil {
		g.lookups = kept
		g.rewriteLocked()
	}
	return err
}

func (g *Guard) rewriteLocked() {
	g.version++
	err := os.WriteFile(g.path+".new", g.lookups.encode(), 0o600)
	if err == nil {
		err = os.Rename(g.path+".new", g.path)
	}
	noteUnkept(err)
}

// noteUnkept is all that a full disk leads to. After a restart of the worker, the actor must then look the name up again.
func noteUnkept(err error) {
	if err != nil {
		slog.Debug("cannot keep an actor's lookups for the next worker", "error", err)
	}
}
