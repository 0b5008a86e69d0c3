package network

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"github.com/stet-run/stet/internal/base/timers"
)

// keepRules puts the tables back when something else removes or changes them, as a firewall's "flush ruleset" does. Stop ends that.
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
	names, err := listTables()
	if err != nil {
		return err
	}
	for slot := range n.taken { // Their rules stay until their actors' are known.
		if slices.Contains(names, linkName(slot)) {
			n.tables[linkName(slot)] = digest{}
		}
	}
	if !slices.Contains(names, table().Name) || n.installRules(table()) != nil {
		err = n.installAll()
	}
	return errors.Join(err, n.removeStrays())
}

func (n *Node) mendRules() error {
	n.restricting.Lock()
	defer n.restricting.Unlock()
	return Enter(n.ns, func() error {
		version, err := rulesetVersion()
		if err != nil || version == n.mended {
			return err
		}
		if !n.intact(table()) || !n.intact(timeoutTable()) || !n.setsIntact() {
			slog.Warn("something has removed or changed a table of Stet's in nftables: putting it back")
			err = n.installAll()
		}
		for slot, r := range n.restricted {
			if !n.intact(linkTable(slot)) || len(r.named) > 0 && !holdsOnly(namedSet(slot), addressElements(r.named)) {
				err = errors.Join(err, n.install(slot, r))
			}
		}
		if err = errors.Join(err, n.removeStrays()); err == nil {
			n.mended = version
		}
		return err
	})
}

// commit sends a batch that makes the tables, and notes how they then are.
func (n *Node) commit(conn *nftables.Conn, tables ...*nftables.Table) error {
	if err := conn.Flush(); err != nil {
		return err
	}
	for _, t := range tables {
		n.tables[t.Name], _ = digestOf(t.Name) // A wrong one has the table made again.
	}
	return nil
}

func (n *Node) intact(t *nftables.Table) bool {
	now, err := digestOf(t.Name)
	return err == nil && now != digest{} && now == n.tables[t.Name]
}

// setsIntact checks the addresses in the worker's table, which no digest covers.
func (n *Node) setsIntact() bool {
	for _, v := range n.config.policy() {
		if !holdsOnly(rangeSet(table(), v.name), rangeElements(v.to)) {
			return false
		}
	}
	return holdsOnly(nodeSet(), addressElements(*n.nodes.Load()))
}

// listTables returns the names of Stet's.
func listTables() (names []string, _ error) {
	tables, err := new(nftables.Conn).ListTablesOfFamily(nftables.TableFamilyINet)
	for _, t := range tables {
		if t.Name == table().Name || strings.HasPrefix(t.Name, linkPrefix) {
			names = append(names, t.Name)
		}
	}
	return names, err
}

// removeStrays removes the tables that a saved ruleset has brought back, of links that are gone.
func (n *Node) removeStrays() error {
	return removeTables(func(name string) bool {
		_, known := n.tables[name]
		_, err := strconv.Atoi(strings.TrimPrefix(name, linkPrefix))
		return !known && err == nil
	})
}

func removeTables(pick func(name string) bool) error {
	names, err := listTables()
	conn := new(nftables.Conn)
	for _, name := range names {
		if pick(name) {
			conn.DelTable(conn.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: name}))
		}
	}
	return errors.Join(err, conn.Flush())
}

// installAll installs every table. The worker's comes last, as it lets traffic through,
// and only if an empty one that was made first shows that nothing was removed meanwhile.
func (n *Node) installAll() error {
	conn := new(nftables.Conn)
	witness := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: linkPrefix + "mending"})
	err := errors.Join(conn.Flush(), n.closeUnknown())
	for slot, r := range n.restricted {
		err = errors.Join(err, n.install(slot, r))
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
