//go:build known

package network_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// delayPackets has each packet take 40,000 jumps after the worker has made its source good, and before the worker judges it.
func delayPackets(t *testing.T, w *nt.World) {
	must(t, network.Enter(w.Host, func() error {
		conn := new(nftables.Conn)
		table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: "slow"})
		next := conn.AddChain(&nftables.Chain{Table: table, Name: "last"})
		for _, chain := range []*nftables.Chain{
			{Table: table, Name: "third"}, {Table: table, Name: "second"},
			{Table: table, Name: "first", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityMangle},
		} {
			conn.AddChain(chain)
			for range 34 {
				conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{&expr.Verdict{Kind: expr.VerdictJump, Chain: next.Name}}})
			}
			next = chain
		}
		return conn.Flush()
	}))
}

func TestKnownAPacketUnderWayAtAFirewallsReloadPasses(t *testing.T) {
	w := nt.NewWorld(t)
	from, at, service := actor(t, w.Node(t), "free"), netip.AddrPortFrom(nt.Host, 9), echo(t, w.Outside, nt.Public)
	host, sender := nt.ListenPacket(t, w.Host, at.String()), nt.ListenPacket(t, from, ":0")
	go func() {
		for t.Context().Err() == nil {
			_, _ = sender.WriteTo([]byte("x"), net.UDPAddrFromAddrPort(at)) // The worker's rules refuse it.
		}
	}()
	for flushes := 1; flushes <= 40; flushes++ {
		must(t, nt.Reach(from, "tcp", service, 1, patience)) // The rules are back.
		delayPackets(t, w)
		flushRuleset(t, w)
		must(t, host.SetDeadline(time.Now().Add(100*time.Millisecond)))
		if _, _, err := host.ReadFrom(make([]byte, 1)); err == nil {
			t.Fatalf("at flush %d, an actor's datagram has reached its host", flushes)
		}
	}
}
