package network_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// expectUrgentBytes has the actor's end begin its stream with two urgent bytes, before anything is done with the worker's.
func expectUrgentBytes(t *testing.T, actors, workers net.Conn) {
	defer workers.Close()
	raw, err := actors.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		err = errors.Join(unix.Send(int(fd), []byte("a"), unix.MSG_OOB), unix.Send(int(fd), []byte("b"), unix.MSG_OOB))
	}))
	must(t, errors.Join(err, actors.Close()))
	if got, err := io.ReadAll(workers); string(got) != "ab" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestADialledConnectionKeepsUrgentBytesFromItsStart(t *testing.T) {
	ns := actor(t, nt.NewWorld(t).Node(t), "a")
	l := nt.Listen(t, ns, "127.0.0.1:80")
	workers, err := network.Dial(t.Context(), ns, 80)
	must(t, err)
	actors, err := l.Accept()
	must(t, err)
	expectUrgentBytes(t, actors, workers)
}

func TestAnInterceptedConnectionKeepsUrgentBytesFromItsStart(t *testing.T) {
	config := nt.NewWorld(t).Config()
	config.Intercept = true
	node, err := network.Open(config)
	must(t, err)
	t.Cleanup(func() { must(t, node.Close()) })
	accepted := make(chan net.Conn, 1)
	node.Intercept(func(a *network.Attempt) {
		conn, err := a.Accept(t.Context())
		if err != nil {
			t.Error(err)
		}
		accepted <- conn
	})
	var actors net.Conn
	must(t, network.Enter(actor(t, node, "a"), func() (err error) {
		actors, err = net.Dial("tcp", netip.AddrPortFrom(nt.Public, 7).String())
		return err
	}))
	expectUrgentBytes(t, actors, <-accepted)
}
