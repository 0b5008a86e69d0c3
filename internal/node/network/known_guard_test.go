//go:build known

package network_test

import (
	"testing"

	"github.com/miekg/dns"

	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

func TestKnownAnAddressStaysOpenWhenItsNameHasMovedOn(t *testing.T) {
	g := newGuarded(t)
	g.connect([]byte("\n"+nt.Public.String()+" churn.example.org;\n"), "churn.example.org")
	g.wantCode(g.ask("tcp", "churn.example.org"), dns.RcodeSuccess)
	if nt.Reach(g.ns, "tcp", g.public, 10, patience) == nil {
		t.Error("the actor reaches an address that no allowed name gives any more")
	}
}
