package network_test

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

var nameServer = netip.AddrPortFrom(network.Address.Prev(), 53)

func lookUp(conn net.Conn, within time.Duration) error {
	_, _, err := (&dns.Client{Timeout: within}).ExchangeWithConn(new(dns.Msg).SetQuestion("mock.test.", dns.TypeA), &dns.Conn{Conn: conn})
	return err
}

// A resolver gives up at a refusal. After silence it asks again, on the same socket.
func TestALookUpWaitsForTheNextWorker(t *testing.T) {
	w := nt.NewWorld(t)
	node, err := network.Open(w.Config())
	must(t, err)
	ns := actor(t, node, "a")
	must(t, node.Close())
	overTCP := make(chan error, 1)
	go func() {
		conn, err := network.DialFrom(t.Context(), ns, "tcp", nameServer)
		if err == nil {
			defer conn.Close()
			err = lookUp(conn, patience)
		}
		overTCP <- err
	}()
	conn, err := network.DialFrom(t.Context(), ns, "udp", nameServer)
	must(t, err)
	defer conn.Close()
	if err := lookUp(conn, 200*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("without a worker: %v, want silence", err)
	}
	w.Node(t)
	must(t, errors.Join(lookUp(conn, patience), <-overTCP))
}

func TestLookUpsThatAreNotAllowedAreStillRefused(t *testing.T) {
	w, ns := nt.NewWorld(t), nt.Namespace(t)
	confine(t, w.Node(t), ns)
	for proto, want := range map[string]error{"tcp": unix.ECONNREFUSED, "udp": unix.EHOSTUNREACH} {
		if err := nt.Reach(ns, proto, nameServer, 10, patience); !errors.Is(err, want) {
			t.Errorf("%s: %v, want %v", proto, err, want)
		}
	}
}

func TestNamesResolveThoughTheWorkersPortIsTaken(t *testing.T) {
	w := nt.NewWorld(t)
	nt.Listen(t, w.Host, ":22503")
	conn, err := network.DialFrom(t.Context(), actor(t, w.Node(t), "a"), "udp", nameServer)
	must(t, err)
	defer conn.Close()
	must(t, lookUp(conn, patience))
}
