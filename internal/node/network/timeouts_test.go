package network_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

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
func lifetime(t *testing.T, w *nt.World, near, far net.Conn) uint32 {
	_, errWrite := far.Write([]byte{0})
	_, errRead := near.Read([]byte{0})
	must(t, errors.Join(errWrite, errRead))
	return timeLeft(t, w, near)
}

func timeLeft(t *testing.T, w *nt.World, near net.Conn) (seconds uint32) {
	must(t, network.Enter(w.Host, func() error {
		flows, err := netlink.ConntrackTableList(netlink.ConntrackTable, netlink.FAMILY_V4)
		for _, f := range flows {
			if from := near.LocalAddr().(*net.TCPAddr); int(f.Forward.SrcPort) == from.Port && f.Forward.SrcIP.Equal(from.IP) == from.IP.Equal(nt.Host.AsSlice()) {
				seconds = f.TimeOut
			}
		}
		return err
	}))
	return seconds
}

func acceptAll(t *testing.T, w *nt.World, service netip.AddrPort) chan net.Conn {
	l, accepted := nt.Listen(t, w.Outside, service.String()), make(chan net.Conn, 1)
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			accepted <- conn
		}
	}()
	return accepted
}

func TestAHalfClosedConnectionIsKeptLikeAnOpenOne(t *testing.T) {
	const day = 24 * 60 * 60
	for _, way := range []string{"direct", "passed", "relayed"} {
		t.Run(way, func(t *testing.T) {
			w, service := nt.NewWorld(t), netip.AddrPortFrom(nt.Public, 80)
			config, accepted := w.Config(), acceptAll(t, w, service)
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

func TestOnlyFlowsWithoutASocketAreSwept(t *testing.T) {
	w, ns, service := nt.NewWorld(t), nt.Namespace(t), netip.AddrPortFrom(nt.Public, 80)
	node, accepted := w.Node(t), acceptAll(t, w, service)
	link, err := node.Connect("a", ns)
	must(t, err)
	guard, err := link.Guard(t.TempDir()+"/lookups", func() (*os.File, error) { return os.Open(fmt.Sprint("/proc/self/fd/", ns.Fd())) }, false)
	must(t, err)
	must(t, errors.Join(guard.Apply(nil), link.Open()))
	kept, keptFar := halfClose(t, ns, service, accepted)
	gone, goneFar := halfClose(t, ns, service, accepted)
	lifetime(t, w, gone, goneFar) // Its end has then been acknowledged.
	socket, err := gone.(*net.TCPConn).File()
	must(t, err)
	must(t, errors.Join(unix.SetsockoptInt(int(socket.Fd()), unix.SOL_TCP, unix.TCP_REPAIR, 1), socket.Close(), gone.Close())) // It sends nothing.

	node.SweepFlows()
	if seconds := timeLeft(t, w, gone); seconds != 0 {
		t.Errorf("the flow of a socket that is gone has %d s left", seconds)
	}
	if timeLeft(t, w, kept) == 0 {
		t.Fatal("the flow of an open socket was swept")
	}
	lifetime(t, w, kept, keptFar)
}
