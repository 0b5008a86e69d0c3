package network

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"github.com/stet-run/stet/internal/base/timers"
)

// keepRules puts the tables back when something else removes them, as a firewall's "flush ruleset" does. Stop ends that.
func (n *Node) keepRules() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for swept := time.Now(); timers.Sleep(ctx, 250*time.Millisecond) == nil; {
			if time.Since(swept) > sweepEvery {
				swept = time.Now()
				go n.sweepFlows(MaxFlows/4, sweepEvery)
			}
			if err := n.mendRules(); err != nil {
				slog.Error("cannot put back the nftables rules", "error", err)
			}
		}
	}()
	return func() { cancel(); <-done }
}

// takeOverRules replaces those of an earlier process, in the calling thread's namespace.
func (n *Node) takeOverRules() error {
	if has, err := listTables(); err == nil && has(table()) && n.installRules(table()) == nil {
		return nil
	}
	return n.installAll()
}

func (n *Node) mendRules() error {
	n.restricting.Lock()
	defer n.restricting.Unlock()
	return Enter(n.ns, func() error {
		has, err := listTables()
		if err != nil {
			return err
		}
		if !has(table()) || !has(timeoutTable()) {
			slog.Warn("something has removed a table of Stet's from nftables: putting it back")
			return n.installAll()
		}
		for slot, r := range n.restricted {
			if !has(linkTable(slot)) {
				err = errors.Join(err, r.install(slot))
			}
		}
		return err
	})
}

func listTables() (has func(*nftables.Table) bool, _ error) {
	tables, err := new(nftables.Conn).ListTablesOfFamily(nftables.TableFamilyINet)
	return func(want *nftables.Table) bool {
		return slices.ContainsFunc(tables, func(t *nftables.Table) bool { return t.Name == want.Name })
	}, err
}

// installAll installs every table. The worker's comes last, as it lets traffic through,
// and only if an empty one that was made first shows that nothing was removed meanwhile.
func (n *Node) installAll() error {
	conn := new(nftables.Conn)
	witness := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: linkPrefix + "mending"})
	err := errors.Join(conn.Flush(), n.closeUnknown())
	for slot, r := range n.restricted {
		err = errors.Join(err, r.install(slot))
	}
	if err != nil {
		return err
	}
	return n.installRules(witness)
}

// closeUnknown closes the links of an earlier process until Link.Open, as their restrictions may be gone.
func (n *Node) closeUnknown() error {
	n.opening.Lock()
	defer n.opening.Unlock()
	links, err := n.list()
	if err != nil {
		return err
	}
	return Netlink(n.ns, func(h *netlink.Handle) error {
		for slot := range links {
			if n.opened[slot] {
				continue
			}
			link, err := h.LinkByName(linkName(slot))
			if err == nil {
				err = h.LinkSetGroup(link, 0)
			}
			if err != nil && !isGone(err) {
				return err
			}
		}
		return nil
	})
}
