package network_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// halfClose connects from ns, ends that side, and returns the two ends.
func halfClose(t *testing.T, ns *os.File, to netip.AddrPort, accepted <-chan net.Conn) (near, far net.Conn) {
	must(t, network.Enter(ns, func() (err error) { near, err = net.Dial("tcp", to.String()); return err }))
	far = <-accepted
	t.Cleanup(func() { near.Close(); far.Close() })
	must(t, near.(*net.TCPConn).CloseWrite())
	_, err := io.ReadAll(far)
	must(t, err)
	return near, far
}

// lifetime sends a byte through a connection, and returns for how many seconds the host then keeps its flow.
func lifetime(t *testing.T, w *nt.World, near, far net.Conn) (seconds uint32) {
	_, errWrite := far.Write([]byte{0})
	_, errRead := near.Read([]byte{0})
	must(t, errors.Join(errWrite, errRead, network.Enter(w.Host, func() error {
		flows, err := netlink.ConntrackTableList(netlink.ConntrackTable, netlink.FAMILY_V4)
		for _, f := range flows {
			if from := near.LocalAddr().(*net.TCPAddr); int(f.Forward.SrcPort) == from.Port && f.Forward.SrcIP.Equal(from.IP) == from.IP.Equal(nt.Host.AsSlice()) {
				seconds = f.TimeOut
			}
		}
		return err
	})))
	return seconds
}

func TestAHalfClosedConnectionIsKeptLikeAnOpenOne(t *testing.T) {
	const day = 24 * 60 * 60
	for _, way := range []string{"direct", "passed", "relayed"} {
		t.Run(way, func(t *testing.T) {
			w, service, accepted := nt.NewWorld(t), netip.AddrPortFrom(nt.Public, 80), make(chan net.Conn, 1)
			l := nt.Listen(t, w.Outside, service.String())
			go func() {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					accepted <- conn
				}
			}()
			config := w.Config()
			config.Intercept = way != "direct"
			node, err := network.Open(config)
			must(t, err)
			node.Intercept(func(a *network.Attempt) {
				if way == "passed" {
					a.Pass()
				} else if conn, err := a.Accept(t.Context()); err == nil {
					accepted <- conn
				}
			})
			near, far := halfClose(t, actor(t, node, "a"), service, accepted)

			must(t, node.Close())
			node, err = network.Open(config)
			must(t, err)
			defer node.Close()
			if seconds := lifetime(t, w, near, far); seconds < 4*day {
				t.Errorf("under the next worker the actor's connection may be silent for %d s", seconds)
			}
			near, far = halfClose(t, w.Host, service, accepted)
			if seconds := lifetime(t, w, near, far); seconds == 0 || seconds > day {
				t.Errorf("the host's own connection is kept for %d s", seconds)
			}
		})
	}
}
