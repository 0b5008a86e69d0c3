package sockets_test

import (
	"bytes"
	"errors"
	"net"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/node/network"
)

// wire joins two actors by an eth0 in each, with the addresses 10.9.0.1 and 10.9.0.2.
func wire(t *testing.T, a, b *enginetest.Actor) {
	t.Helper()
	err := network.Enter(netNS(t, a), func() error {
		return netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "eth0"}, PeerName: "eth0", PeerNamespace: netlink.NsFd(netNS(t, b).Fd())})
	})
	for i, end := range []*enginetest.Actor{a, b} {
		err = errors.Join(err, network.Enter(netNS(t, end), func() error {
			link, err := netlink.LinkByName("eth0")
			if err != nil {
				return err
			}
			address := &netlink.Addr{IPNet: &net.IPNet{IP: net.IPv4(10, 9, 0, byte(i+1)), Mask: net.CIDRMask(24, 32)}}
			return errors.Join(netlink.AddrAdd(link, address), netlink.LinkSetUp(link))
		}))
	}
	if err != nil {
		t.Fatal(err)
	}
}

// A restore makes such a connection again over loopback, which a socket that is tied to another device cannot reach.
func TestAConnectionThatIsOverKeepsItsDevice(t *testing.T) {
	for name, port := range map[string]string{"reset": "7000", "refused": "7001"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, out := start(t, "device", port)
			far := enginetest.New(t)
			wire(t, a, far)
			var listener net.Listener
			if err := network.Enter(netNS(t, far), func() (err error) { listener, err = net.Listen("tcp", ":7000"); return err }); err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			go func() {
				if conn, err := listener.Accept(); err == nil {
					_ = conn.(*net.TCPConn).SetLinger(0) // Otherwise the program waits, and the test fails.
					conn.Close()
				}
			}()
			out.Send("\n")
			out.ExpectCount("ready", 2)
			for range 2 {
				if !bytes.Contains(a.Cut().State, []byte("eth0")) {
					t.Fatal("the socket has lost its device")
				}
				a.Reboot()
				wire(t, a, enginetest.New(t))
				if err := errors.Join(a.Tree.Restore(t.Context(), a.Last.State, a.Store), a.Tree.Resume()); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestARefusedSocketDoesNotReachItself(t *testing.T) {
	t.Parallel()
	a, out := start(t, "ports", "refused_by_own_port")
	wire(t, a, enginetest.New(t))
	out.Send("\n")
	out.ExpectCount("ready", 2)
	checkBoth(a, out, nil)
}
