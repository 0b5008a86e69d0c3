package network

import (
	"net"
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"github.com/stet-run/stet/internal/base/fair"
)

func TestATenantsManyActorsLeaveNameLookUpsToOthers(t *testing.T) {
	n := &Node{dns: &Resolver{busy: fair.Places{Total: WorkerQueries}}}
	ask := func(tenant string, slot int) bool {
		(&Link{node: n, slot: slot}).SetTenant(tenant)
		return n.dns.busy.TryFor(n.dns.owner(&net.UDPAddr{IP: slotAddr(slot).AsSlice(), Port: 4000})) != nil
	}
	for slot := range 100 {
		for range WorkerQueries {
			ask("greedy", firstSlot+slot)
		}
	}
	if !ask("other", firstSlot+100) {
		t.Error("another tenant's query is refused")
	}
}

func TestOnlyAnActorResolvesItsOwnName(t *testing.T) {
	n := &Node{dns: &Resolver{upstream: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}}}
	(&Link{node: n, slot: firstSlot}).SetHostname("copy")
	query := new(dns.Msg).SetQuestion("Copy.", dns.TypeA)
	reply := n.dns.resolve(slotAddr(firstSlot).String(), "udp", query)
	if reply == nil || len(reply.Answer) != 1 || !reply.Answer[0].(*dns.A).A.IsLoopback() {
		t.Errorf("its own name gives %v", reply)
	}
	if reply := n.dns.resolveOwn(slotAddr(firstSlot+1).String(), query); reply != nil {
		t.Errorf("another actor gets %v", reply)
	}
}
