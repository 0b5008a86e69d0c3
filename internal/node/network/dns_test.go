package network

import (
	"net"
	"testing"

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
