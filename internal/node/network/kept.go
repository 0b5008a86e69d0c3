package network

import (
	"errors"
	"fmt"
	"strings"

	"github.com/vishvananda/netlink"
)

// Rename puts an actor's link under another name, so that it can outlive the actor.
func (n *Node) Rename(id, name string) (*Link, error) {
	link := n.Links(id)[id]
	if link == nil {
		return nil, errors.New("the actor has no link")
	}
	if err := link.Netlink(func(h *netlink.Handle, l netlink.Link) error { return h.LinkSetAlias(l, name) }); err != nil {
		return nil, fmt.Errorf("rename link: %w", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.links, id)
	n.links[name] = link.slot
	return link, nil
}

// Links returns, by name, the links whose names begin with prefix.
func (n *Node) Links(prefix string) map[string]*Link {
	found := map[string]*Link{}
	n.mu.Lock()
	for name, slot := range n.links {
		if strings.HasPrefix(name, prefix) {
			found[name] = &Link{Name: linkName(slot), node: n, slot: slot}
		}
	}
	n.mu.Unlock()
	for name, link := range found {
		err := Netlink(n.ns, func(h *netlink.Handle) error {
			near, err := h.LinkByName(link.Name)
			if err == nil {
				link.Index = near.Attrs().Index
			}
			return err
		})
		if err != nil { // It has gone with its namespace.
			delete(found, name)
		}
	}
	return found
}
