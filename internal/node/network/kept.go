package network

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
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

// Unsent returns the far ends of the TCP sockets in an actor's namespace that have been closed, and
// whose last bytes or whose end the outside has yet to acknowledge.
func Unsent(netns *os.File) (remotes []netip.AddrPort, err error) {
	err = Enter(netns, func() error {
		for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
			all, err := netlink.SocketDiagTCP(family)
			if err != nil {
				return err
			}
			for _, s := range all {
				remote, _ := netip.AddrFromSlice(s.ID.Destination)
				local, _ := netip.AddrFromSlice(s.ID.Source)
				if remote = remote.Unmap(); s.INode == 0 && s.WQueue > 0 && local.Unmap() == Address && remote != Address {
					remotes = append(remotes, netip.AddrPortFrom(remote, s.ID.DestinationPort))
				}
			}
		}
		return nil
	})
	return remotes, err
}
