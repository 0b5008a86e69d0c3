package network_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

func flushRuleset(t *testing.T, w *nt.World) {
	must(t, network.Enter(w.Host, func() error {
		conn := new(nftables.Conn)
		conn.FlushRuleset()
		return conn.Flush()
	}))
}

// sink listens in ns, and returns what sends a datagram there from an actor, and what fails the test if any has arrived.
func sink(t *testing.T, ns *os.File, addr netip.Addr) (send func(from *os.File), wantNone func(when string)) {
	at := netip.AddrPortFrom(addr, 9)
	conn := nt.ListenPacket(t, ns, at.String())
	send = func(from *os.File) {
		_, err := nt.ListenPacket(t, from, ":0").WriteTo([]byte("x"), net.UDPAddrFromAddrPort(at))
		must(t, err)
	}
	return send, func(when string) {
		t.Helper()
		must(t, conn.SetDeadline(time.Now().Add(100*time.Millisecond)))
		if _, from, err := conn.ReadFrom(make([]byte, 1)); err == nil {
			t.Errorf("%s, a datagram from %v has reached %v", when, from, at)
		}
	}
}

func confine(t *testing.T, node *network.Node, ns *os.File, allow ...netip.Prefix) {
	link, err := node.Connect("confined", ns)
	must(t, err)
	must(t, errors.Join(link.Restrict(allow), link.Open()))
}

func TestAFirewallReloadLetsNothingThrough(t *testing.T) {
	w, confined := nt.NewWorld(t), nt.Namespace(t)
	confine(t, w.Node(t), confined)
	send, wantNone := sink(t, w.Outside, nt.Public)
	for range 5 {
		flushRuleset(t, w)
		send(confined)
		wantNone("after a flush")
	}
}

func TestAFirewallReloadWithoutAWorkerLetsNothingThrough(t *testing.T) {
	w, confined := nt.NewWorld(t), nt.Namespace(t)
	node, err := network.Open(w.Config())
	must(t, err)
	free := actor(t, node, "free")
	confine(t, node, confined)
	must(t, node.Close())
	flushRuleset(t, w)
	for addr, ns := range map[netip.Addr]*os.File{nt.Host: w.Host, nt.Private: w.Outside} {
		send, wantNone := sink(t, ns, addr)
		send(free)
		wantNone("without a worker")
	}

	node = w.Node(t)
	send, wantNone := sink(t, w.Outside, nt.Public)
	send(confined)
	wantNone("before the next worker knows the actor")
	confine(t, node, confined, netip.PrefixFrom(nt.Public, 32))
	must(t, nt.Reach(confined, "tcp", echo(t, w.Outside, nt.Public), 10, patience))
}

func TestRulesThatComeBackOpenNoLinkOfAnEarlierWorker(t *testing.T) {
	w, confined := nt.NewWorld(t), nt.Namespace(t)
	node, err := network.Open(w.Config())
	must(t, err)
	confine(t, node, confined)
	must(t, node.Close())
	free, service := actor(t, w.Node(t), "free"), echo(t, w.Outside, nt.Public)
	flushRuleset(t, w)
	must(t, nt.Reach(free, "tcp", service, 10, patience))
	send, wantNone := sink(t, w.Outside, nt.Public)
	send(confined)
	wantNone("once the rules are back")
}

func TestRemovingAnActorsOwnTableLetsNothingThrough(t *testing.T) {
	for name, remove := range map[string]func(*nftables.Conn, *nftables.Table){"deleted": (*nftables.Conn).DelTable, "flushed": (*nftables.Conn).FlushTable} {
		t.Run(name, func(t *testing.T) {
			w, confined := nt.NewWorld(t), nt.Namespace(t)
			node, err := network.Open(w.Config())
			must(t, err)
			confine(t, node, confined)
			own := &nftables.Table{Family: nftables.TableFamilyINet, Name: node.Links("confined")["confined"].Name}
			removeOwn := func() {
				must(t, network.Enter(w.Host, func() error {
					conn := new(nftables.Conn)
					remove(conn, own)
					return conn.Flush()
				}))
			}
			must(t, node.Close())
			removeOwn()
			send, wantNone := sink(t, w.Outside, nt.Public)
			send(confined)
			wantNone("without a worker")

			confine(t, w.Node(t), confined, netip.PrefixFrom(nt.Public, 32))
			removeOwn() // The worker puts it back.
			must(t, nt.Reach(confined, "tcp", echo(t, w.Outside, nt.Public), 10, patience))
		})
	}
}

// Each rule goes alone, and then all that follow it, as if they had been deleted by their handles.
func TestDeletingAnActorsOwnRulesLetsNothingThrough(t *testing.T) {
	for name, allow := range map[string][]netip.Prefix{"none": nil, "some": {netip.PrefixFrom(nt.Public.Next(), 32)}} {
		t.Run(name, func(t *testing.T) {
			w, confined := nt.NewWorld(t), nt.Namespace(t)
			link, err := w.Node(t).Connect("confined", confined)
			must(t, err)
			must(t, errors.Join(link.Restrict(allow), link.Open()))
			send, wantNone := sink(t, w.Outside, nt.Public)
			// without deletes some of its rules, puts them back once a datagram has been sent, and returns how many it has.
			without := func(from, to int) (count int) {
				must(t, network.Enter(w.Host, func() error {
					conn := new(nftables.Conn)
					rules, err := rulesOf(conn, link.Name)
					count = len(rules)
					for _, r := range rules[from:to] {
						err = errors.Join(err, conn.DelRule(r))
					}
					return errors.Join(err, conn.Flush())
				}))
				send(confined)
				wantNone(fmt.Sprintf("without the rules [%d:%d]", from, to))
				must(t, link.Restrict(allow))
				return count
			}
			for i, count := 0, without(0, 0); i < count; i++ {
				without(i, i+1)
				without(i, count)
			}
		})
	}
}

func rulesOf(conn *nftables.Conn, table string) (all []*nftables.Rule, _ error) {
	chains, err := conn.ListChains()
	for _, chain := range chains {
		if chain.Table.Name == table && err == nil {
			var rules []*nftables.Rule
			rules, err = conn.GetRules(chain.Table, chain)
			all = append(all, rules...)
		}
	}
	if err == nil && len(all) == 0 {
		err = errors.New("no rules")
	}
	return all, err
}

func nft(t *testing.T, ns *os.File, input string, args ...string) (output string) {
	t.Helper()
	must(t, network.Enter(ns, func() error {
		cmd := exec.Command("nft", args...)
		cmd.Stdin = strings.NewReader(input)
		out, err := cmd.CombinedOutput()
		if output = string(out); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}))
	return output
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("gave up waiting until ", what)
		}
	}
}

func TestASavedRulesetLoadsAndOpensNothingThatWasClosedSince(t *testing.T) {
	w, confined := nt.NewWorld(t), nt.Namespace(t)
	config := w.Config()
	config.Intercept = true
	node, err := network.Open(config)
	must(t, err)
	link, err := node.Connect("confined", confined)
	must(t, err)
	must(t, errors.Join(link.Restrict([]netip.Prefix{netip.PrefixFrom(nt.Public, 32)}), link.Open()))
	durable, err := node.Connect("durable", nt.Namespace(t))
	must(t, err)
	_, err = durable.Guard(t.TempDir()+"/lookups", nil, true)
	must(t, errors.Join(err, durable.Restrict(nil, nt.Public)))
	saved := "flush ruleset\n" + nft(t, w.Host, "", "list", "ruleset")
	nft(t, nt.Namespace(t), saved, "-f", "-") // As at a boot, no link exists.

	must(t, errors.Join(link.Restrict(nil), node.Disconnect("durable"), node.Close()))
	nft(t, w.Host, saved, "-f", "-")
	send, wantNone := sink(t, w.Outside, nt.Public)
	send(confined)
	wantNone("under the saved rules")
	if w.Node(t); strings.Contains(nft(t, w.Host, "", "list", "tables"), durable.Name+"\n") {
		t.Error("the table of a link that is gone stays")
	}
}

func TestTablesThatAreChangedArePutBack(t *testing.T) {
	w, confined := nt.NewWorld(t), nt.Namespace(t)
	node, public, private := w.Node(t), echo(t, w.Outside, nt.Public), echo(t, w.Outside, nt.Private)
	free := actor(t, node, "free")
	confine(t, node, confined)
	stale := "flush ruleset\n" + nft(t, w.Host, "", "list", "ruleset")
	confine(t, node, confined, netip.PrefixFrom(nt.Public, 32))
	for _, change := range []string{stale, "flush chain inet stet reach", "flush table inet " + node.Links("confined")["confined"].Name} {
		nft(t, w.Host, change, "-f", "-")
		eventually(t, fmt.Sprintf("the rules hold after %.30q", change), func() bool {
			return nt.Reach(confined, "tcp", public, 10, time.Second) == nil && errors.Is(nt.Reach(free, "tcp", private, 10, time.Second), syscall.ECONNREFUSED)
		})
		must(t, node.CloseNodes(nil)) // This waits until the worker has noted its tables.
	}
}

func TestSetsThatAreChangedArePutBack(t *testing.T) {
	w := nt.NewWorld(t)
	node := w.Node(t)
	link, err := node.Connect("a", nt.Namespace(t))
	must(t, err)
	must(t, errors.Join(link.Restrict(nil, nt.Public, nt.Public), node.CloseNodes([]netip.Addr{nt.Public.Next()})))
	for _, table := range []string{"stet", link.Name} {
		list := func(flags ...string) string {
			return nft(t, w.Host, "", append(flags, "list", "table", "inet", table)...)
		}
		whole := list()
		sets := regexp.MustCompile(`set (\w+) {[^}]*elements`).FindAllStringSubmatch(whole, -1)
		if len(sets) == 0 {
			t.Fatal("no set in ", whole)
		}
		for _, set := range sets {
			for _, change := range []string{"flush set inet %s %s", "add element inet %s %s { 8.0.0.1 }"} {
				change = fmt.Sprintf(change, table, set[1])
				nft(t, w.Host, change, "-f", "-")
				must(t, node.MendRules())
				if now := list(); now != whole {
					t.Fatalf("after %s: %s\nwant %s", change, now, whole)
				}
			}
		}
		mended := list("--handle")
		nft(t, w.Host, "add table inet other"+table, "-f", "-")
		if must(t, node.MendRules()); list("--handle") != mended {
			t.Errorf("%s was whole, and has been replaced", table)
		}
	}
}
