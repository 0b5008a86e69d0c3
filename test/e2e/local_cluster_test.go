package e2e

import (
	"io"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

func TestALocalClusterComesUpAfterAStoreNodeHasBeenRemoved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--stores=4")
	c.Run("node", "rm", "store-4")
	c.Run("down")
	c.Up()
}

// The hub's stack would ignore the port for a minute, which is after a connect has sent its fifth and last packet.
func TestALocalClusterTakesAPortAgainAfterTheServerHasClosedFirst(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--direct", "--lease=5s")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			_, _ = io.CopyN(conn, conn, 1)
			conn.Close()
		}
	}()
	c.Run("run", "--name=a", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "python3", "-c", `import socket, time
for _ in range(3):
    with socket.socket() as s:
        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 4)
        s.bind(("", 40000)); s.connect(("far.example", 8000)); s.send(b"x")
        assert s.recv(1) == b"x" and s.recv(1) == b""
        s.shutdown(socket.SHUT_WR)
        CLOSED = 7
        while s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != CLOSED: time.sleep(0.01)`)
}
