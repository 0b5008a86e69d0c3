package network

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/google/nftables"

	"github.com/stet-run/stet/internal/base/timers"
)

// keepRules puts the tables back when something else removes them, as a firewall's "flush ruleset" does. Stop ends that.
func (n *Node) keepRules() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for timers.Sleep(ctx, 250*time.Millisecond) == nil {
			if err := n.mendRules(); err != nil {
				slog.Error("cannot put back the nftables rules", "error", err)
			}
		}
	}()
	return func() { cancel(); <-done }
}

func (n *Node) mendRules() error {
	n.restricting.Lock()
	defer n.restricting.Unlock()
	return Enter(n.ns, func() error {
		tables, err := new(nftables.Conn).ListTablesOfFamily(nftables.TableFamilyINet)
		if err != nil {
			return err
		}
		missing := func(want *nftables.Table) bool {
			return !slices.ContainsFunc(tables, func(t *nftables.Table) bool { return t.Name == want.Name })
		}
		for slot, r := range n.restricted {
			if missing(linkTable(slot)) {
				err = errors.Join(err, r.install(slot))
			}
		}
		if err != nil || !missing(table()) { // The worker's table comes last, as it lets traffic through.
			return err
		}
		slog.Warn("something has removed the table inet stet from nftables: putting it back")
		return installRules(n.config, n.dns, n.interceptor)
	})
}
