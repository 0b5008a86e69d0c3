package network_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// A plugged actor has a link that is not open.
type plugged struct {
	*network.Plug
	t     *testing.T
	world *nt.World
	ns    *os.File
	link  *network.Link
	waits chan struct{}
}

func newPlugged(t *testing.T) plugged {
	p := plugged{t: t, world: nt.NewWorld(t), ns: nt.Namespace(t), waits: make(chan struct{}, 1)}
	var err error
	p.link, err = p.world.Node(t).Connect("a", p.ns)
	must(t, err)
	p.Plug, err = network.NewPlug(p.ns, func() { chans.Signal(p.waits) })
	must(t, err)
	t.Cleanup(func() { p.Close() })
	return p
}

func (p plugged) dialUDP(to netip.AddrPort) net.Conn {
	conn, err := network.DialFrom(p.t.Context(), p.ns, "udp", to)
	must(p.t, err)
	p.t.Cleanup(func() { conn.Close() })
	return conn
}

func TestAPlugSendsEachDatagramOnceAndInOrder(t *testing.T) {
	p := newPlugged(t)
	far, near := nt.ListenPacket(t, p.world.Outside, ":7"), p.dialUDP(netip.AddrPortFrom(nt.Public, 7))
	var sent [][]byte
	send := func(size int) {
		sent = append(sent, make([]byte, size))
		_, _ = rand.Read(sent[len(sent)-1])
		_, err := near.Write(sent[len(sent)-1])
		must(t, err)
	}
	for _, size := range []int{0, 1, 1000, 5000, 60_000} { // The last two are fragments.
		send(size)
	}
	must(t, p.Pull(p.link.Open))
	send(2)
	must(t, far.SetDeadline(time.Now().Add(patience)))
	for _, want := range sent {
		got := make([]byte, 1<<16)
		if n, _, err := far.ReadFrom(got); err != nil || !bytes.Equal(got[:n], want) {
			t.Fatalf("%d bytes have arrived in place of %d: %v", n, len(want), err)
		}
	}
	if len(p.waits) > 0 {
		t.Error("datagrams for which nobody waits count as a wait")
	}
}

// Nothing repeats the query, so only the plug can have sent it.
func TestAPlugTellsOfQuestionsAndAsksThemAgain(t *testing.T) {
	p := newPlugged(t)
	service, resolver := echo(t, p.world.Outside, nt.Public), p.dialUDP(netip.AddrPortFrom(network.Address.Prev(), 53))
	var fd int
	must(t, network.Enter(p.ns, func() (err error) {
		fd, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		return err
	}))
	defer unix.Close(fd)
	if err := unix.Connect(fd, &unix.SockaddrInet4{Addr: service.Addr().As4(), Port: int(service.Port())}); !errors.Is(err, unix.EINPROGRESS) {
		t.Fatal(err)
	}
	<-p.waits
	must(t, (&dns.Conn{Conn: resolver}).WriteMsg(new(dns.Msg).SetQuestion("far.example.", dns.TypeA)))
	<-p.waits
	if _, err := unix.Getpeername(fd); err == nil {
		t.Fatal("a closed link has connected")
	}
	must(t, p.Pull(p.link.Open))
	must(t, resolver.SetDeadline(time.Now().Add(patience)))
	if reply, err := (&dns.Conn{Conn: resolver}).ReadMsg(); err != nil || len(reply.Answer) != 1 {
		t.Errorf("the query has the reply %v: %v", reply, err)
	}
	n, err := 0, error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		n, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(patience.Milliseconds()))
	}
	if n != 1 {
		t.Errorf("it has not connected: %v", err)
	}
	_, err = unix.Getpeername(fd)
	must(t, err)
}

func TestAPlugTellsWhenItIsFull(t *testing.T) {
	p := newPlugged(t)
	near := p.dialUDP(netip.AddrPortFrom(nt.Public, 7))
	for range 1100 {
		_, err := near.Write(make([]byte, 1000))
		must(t, err)
	}
	<-p.waits
}
