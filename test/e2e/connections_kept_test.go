package e2e

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

func TestDurableConnectionsOutlastPartitions(t *testing.T) {
	t.Parallel()
	const partition = 10 * time.Second // Others are given up after 6 s.
	for _, node := range []string{"egress-1", "gateway-1"} {
		t.Run(node, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--workers=2")
			awaitAll := runConverser(t, c, &conversation{port: 7000, turns: 1 << 30, size: 1000}, &conversation{port: 8000, turns: 1 << 30, size: 1000})
			awaitAll()
			if c.Run("fault", "isolate", node); node == "gateway-1" {
				killHost(c)
			}
			time.Sleep(partition)
			c.Run("fault", "heal", node)
			awaitAll()
		})
	}
}

func TestADurableActorSoonLearnsOfItsGatewaysCrash(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	runEchoer(t, c, 0, "--durable-connections")
	awaitEcho(t, mustDialPort(t, c))
	c.Run("fault", "restart", "gateway-1")
	began := time.Now()
	if awaitOutput(c, "inbound ConnectionResetError"); time.Since(began) > 100*time.Second {
		t.Error("it has waited its 2 minutes, as for a gateway that is cut off")
	}
}

func mustDialPort(t *testing.T, c *localtest.Cluster) (conn net.Conn) {
	c.Eventually(func() (err error) { conn, err = dialPort(c.Inspect("a").URLs[7000]); return err })
	t.Cleanup(func() { conn.Close() })
	return conn
}

// runCaller starts a program that has the socket s, and returns the far end of its connection.
func runCaller(t *testing.T, c *localtest.Cluster, program string, flags ...string) net.Conn {
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run(append(append([]string{"run", "--name=a"}, flags...), "--", "python3", "-uc", "import socket, time; s = socket.socket()\n"+program)...)
	far, err := l.Accept()
	must(t, err)
	t.Cleanup(func() { far.Close() })
	return far
}

func TestTheEndOfADurableConnectionIsCommitted(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	far := runCaller(t, c, `s.connect(("far.example", 8000)); s.send(b"pay"); s.shutdown(socket.SHUT_WR); s.recv(9); time.sleep(9999)`,
		"--durable-connections", "--interval=0")
	_, err := io.ReadAll(far)
	must(t, err)
	before := c.Checkpoint("a")
	_, err = io.WriteString(far, "paid")
	must(t, err)
	must(t, far.Close())
	c.Await("a", func(a localtest.Actor) bool { return a.Generation > before })
}

func TestHundredsOfIdleConnectionsOutliveAFailover(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	all := runEchoer(t, c, 200)
	for _, far := range all {
		awaitEcho(t, far)
	}
	c.Checkpoint("a")
	killHost(c)
	for _, far := range all {
		awaitEcho(t, far)
	}
}

func TestAConnectionThatIsBoundToADeviceIsMoved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	far := runCaller(t, c, `s.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0"); s.connect(("far.example", 8000))
while True: s.send(s.recv(1))`)
	for range 2 {
		awaitEcho(t, far)
		c.Run("move", "a")
	}
	awaitEcho(t, far)
}
