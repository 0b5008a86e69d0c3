//go:build known

package network_test

import (
	"testing"

	"github.com/google/nftables"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// Only the first rule of each chain is left, as if the others had been deleted by their handles.
func TestKnownDeletingSingleRulesLiftsARestriction(t *testing.T) {
	w, confined := nt.NewWorld(t), nt.Namespace(t)
	node := w.Node(t)
	confine(t, node, confined)
	must(t, network.Enter(w.Host, func() error {
		conn := new(nftables.Conn)
		chains, err := conn.ListChains()
		for _, chain := range chains {
			if chain.Table.Name != node.Links("confined")["confined"].Name {
				continue
			}
			rules, err := conn.GetRules(chain.Table, chain)
			for i := 1; i < len(rules) && err == nil; i++ {
				err = conn.DelRule(rules[i])
			}
			if err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		return conn.Flush()
	}))
	send, wantNone := sink(t, w.Outside, nt.Public)
	send(confined)
	wantNone("without those rules")
}
