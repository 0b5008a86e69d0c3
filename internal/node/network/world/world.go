// Package world builds a host and its outside out of two network namespaces, which no packet can leave.
package world

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"

	"github.com/stet-run/stet/internal/node/network"
)

// The addresses of a World. Host belongs to the host, the others to the outside.
var (
	Host    = netip.MustParseAddr("198.51.100.1")
	Public  = netip.MustParseAddr("198.51.100.2")
	Private = netip.MustParseAddr("10.99.0.2")
)

// A World is a host whose default route leads to an outside.
type World struct{ Host, Outside *os.File }

// New creates one. Close must follow.
func New() (*World, error) {
	host, err := network.NewNamespace()
	if err != nil {
		return nil, fmt.Errorf("%w: a local cluster needs root", err)
	}
	w := &World{Host: host}
	if w.Outside, err = network.NewNamespace(); err == nil {
		err = w.join()
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Close lets go of the namespaces.
func (w *World) Close() {
	w.Host.Close()
	w.Outside.Close()
}

// Flag returns the flag of 'stet up' that has actors' connections leave from the Host.
func (w *World) Flag() string {
	return fmt.Sprintf("--egress-netns=/proc/%d/fd/%d", os.Getpid(), w.Host.Fd())
}

func (w *World) join() error {
	err := network.Netlink(w.Host, func(h *netlink.Handle) error {
		link := netlink.NewVeth(netlink.NewLinkAttrs())
		link.Name, link.PeerName, link.PeerNamespace = "uplink", "uplink", netlink.NsFd(w.Outside.Fd())
		return errors.Join(h.LinkAdd(link), addAddr(h, Host, 24), h.RouteAdd(&netlink.Route{Gw: Public.AsSlice()}))
	})
	if err != nil {
		return err
	}
	return network.Netlink(w.Outside, func(h *netlink.Handle) error {
		return errors.Join(addAddr(h, Public, 24), addAddr(h, Private, 32))
	})
}

func addAddr(h *netlink.Handle, addr netip.Addr, bits int) error {
	link, err := h.LinkByName("uplink")
	if err != nil {
		return err
	}
	return errors.Join(h.AddrAdd(link, &netlink.Addr{IPNet: network.IPNet(netip.PrefixFrom(addr, bits))}), h.LinkSetUp(link))
}
