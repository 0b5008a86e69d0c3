package local

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// uploadSize is more than the server has room for, and less than the hub has.
const uploadSize = 24 << 10

// uploadThroughHub returns once the hub has acknowledged an upload, of which the server has read nothing.
func uploadThroughHub(t *testing.T) (client *tunnel.Socket, server *net.TCPConn) {
	world, hub := networktest.NewWorld(t), networktest.Namespace(t)
	err := network.Enter(hub, func() error {
		return exec.CommandContext(t.Context(), "ip", "address", "add", "10.1.0.1/32", "dev", "lo").Run()
	})
	if err = errors.Join(err, serveOutbound(hub, world.Host, world.Config())); err != nil {
		t.Fatal(err)
	}
	listener := networktest.Listen(t, world.Outside, ":80")
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 4096) })
	}
	if err != nil {
		t.Fatal(err)
	}
	near, err := network.DialFrom(t.Context(), hub, "tcp", netip.AddrPortFrom(networktest.Public, 80))
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tunnel.Abort(near); tunnel.Abort(far) })
	client, server = tunnel.NewSocket(near.(*net.TCPConn)), far.(*net.TCPConn)
	if _, err := client.Write(make([]byte, uploadSize)); err != nil {
		t.Fatal(err)
	}
	for client.Queued(unix.SIOCOUTQ) > 0 {
		time.Sleep(time.Millisecond)
	}
	return client, server
}

// fillHub writes more than the hub can take, and returns how much of that it has taken.
func fillHub(client *tunnel.Socket) int {
	_ = client.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
	written, _ := client.Write(make([]byte, 16<<20))
	return written - client.Queued(unix.SIOCOUTQ)
}

func TestTheHubAcknowledgesAnEndOnlyAfterTheFarEnd(t *testing.T) {
	client, server := uploadThroughHub(t)
	finished := make(chan error, 1)
	go func() { finished <- client.Finish() }()
	select {
	case err := <-finished:
		t.Fatalf("before the server has read, the end gives %v", err)
	case <-time.After(500 * time.Millisecond):
	}
	if n, err := io.Copy(io.Discard, server); n != uploadSize || errors.Join(err, <-finished) != nil {
		t.Errorf("the server has had %d bytes, and %v", n, err)
	}
	if _, err := io.WriteString(server, "reply"); errors.Join(err, server.Close()) != nil {
		t.Fatal(err)
	}
	if reply, err := io.ReadAll(client); string(reply) != "reply" || err != nil {
		t.Errorf("the reply is %q, %v", reply, err)
	}
}

func TestAResetOvertakesWhatTheHubHoldsForAStalledFarEnd(t *testing.T) {
	client, server := uploadThroughHub(t)
	fillHub(client)
	tunnel.Abort(client)
	raw, err := server.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	events := make([]unix.PollFd, 1)
	err = raw.Control(func(fd uintptr) {
		const patience = 60_000 // Milliseconds. Without the reset, nothing would ever come.
		events[0].Fd = int32(fd)
		for _, err := unix.Poll(events, patience); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(events, patience)
		}
	})
	if n, failure := io.Copy(io.Discard, server); err != nil || events[0].Revents == 0 || failure == nil || n >= uploadSize {
		t.Errorf("the server has had %d bytes, and %v, %v", n, failure, err)
	}
}

func TestTheHubTakesLittleForAStalledFarEnd(t *testing.T) {
	client, _ := uploadThroughHub(t)
	if taken := fillHub(client); taken > 4*heldPerFlow {
		t.Errorf("it has taken %d bytes", taken)
	}
}
