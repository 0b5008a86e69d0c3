package network_test

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

func TestTheDenyListOfALargeFleetHolds(t *testing.T) {
	for _, c := range []struct {
		more []netip.Prefix
		want error
	}{
		{[]netip.Prefix{netip.PrefixFrom(nt.Public.Prev(), 32), netip.PrefixFrom(nt.Public.Next(), 32)}, nil},
		{[]netip.Prefix{netip.PrefixFrom(nt.Public, 32), netip.PrefixFrom(nt.Public, 32)}, unix.ECONNREFUSED},
		{[]netip.Prefix{netip.PrefixFrom(nt.Public, 8), netip.PrefixFrom(nt.Public.Prev(), 32)}, unix.ECONNREFUSED},
		{[]netip.Prefix{netip.PrefixFrom(nt.Public, 0)}, unix.ECONNREFUSED},
	} {
		w := nt.NewWorld(t)
		config := w.Config()
		for addr := netip.MustParseAddr("10.200.0.1"); len(config.Deny) < 10000; addr = addr.Next().Next() {
			config.Deny = append(config.Deny, netip.PrefixFrom(addr, 32))
		}
		config.Deny = append(config.Deny, c.more...)
		node, err := network.Open(config)
		must(t, err)
		if err := nt.Reach(actor(t, node, "a"), "tcp", echo(t, w.Outside, nt.Public), 10, patience); !errors.Is(err, c.want) {
			t.Errorf("with %v: %v, want %v", c.more, err, c.want)
		}
		must(t, node.Close())
	}
}

func TestAnActorAsksForSegmentsThatFitItsHostsLink(t *testing.T) {
	const mtu, headers = 1200, 40
	w, service := nt.NewWorld(t), netip.AddrPortFrom(nt.Public, 80)
	must(t, network.Netlink(w.Host, func(h *netlink.Handle) error {
		uplink, err := h.LinkByName("uplink")
		return errors.Join(err, h.LinkSetMTU(uplink, mtu))
	}))
	l := nt.Listen(t, w.Outside, service.String())
	near, err := network.DialFrom(t.Context(), actor(t, w.Node(t), "a"), "tcp", service)
	must(t, err)
	defer near.Close()
	far, err := l.Accept()
	must(t, err)
	defer far.Close()
	socket, err := far.(*net.TCPConn).File()
	must(t, err)
	defer socket.Close()
	if size, err := unix.GetsockoptInt(int(socket.Fd()), unix.SOL_TCP, unix.TCP_MAXSEG); err != nil || size > mtu-headers {
		t.Errorf("the far end sends segments of %d bytes: %v", size, err)
	}
}
