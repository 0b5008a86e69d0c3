package e2e

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// awaitLog waits until a node has logged a text so many times.
func awaitLog(c *localtest.Cluster, node, text string, times int) {
	c.Eventually(func() error {
		if log, err := os.ReadFile(c.Node(node).Log); strings.Count(string(log), text) < times {
			return fmt.Errorf("%s has not logged %q %d times (%w)", node, text, times, err)
		}
		return nil
	})
}

func TestAnEgressNodeFails(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	const (
		seen  = "outbound ConnectionResetError"
		back  = "takes connections again"
		greet = `import socket; c = socket.create_connection(("far.example", 8001)); c.send(b"x"); assert c.recv(1) == b"x"`
	)
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8001))
	failures := 0
	scene := func(name string, play func(t *testing.T, far net.Conn)) {
		t.Run(name, func(t *testing.T) {
			far := runEchoer(t, c, 1)[0]
			awaitEcho(t, far)
			play(t, far)
			c.Run("rm", "a")
			c.Run("fault", "start", "egress-1")
			failures++
			awaitLog(c, "worker-1", back, failures)
		})
	}
	scene("its process is killed", func(t *testing.T, far net.Conn) {
		c.Run("fault", "restart", "egress-1")
		awaitOutput(c, seen)
		expectReset(t, "the far end", far)
	})
	scene("its host dies", func(*testing.T, net.Conn) {
		c.Run("fault", "kill", "egress-1")
		awaitOutput(c, seen)
		c.Run("exec", "a", "--", "python3", "-c", greet)
	})
	scene("it is asked to stop", func(t *testing.T, far net.Conn) {
		old := c.Node("egress-1").Pid
		must(t, syscall.Kill(old, syscall.SIGTERM))
		awaitLog(c, "egress-1", "stopping", 1)
		c.Run("exec", "a", "--", "python3", "-c", greet)
		c.Run("move", "a", "--to", "worker-2")
		awaitEcho(t, far)
		must(t, far.Close())
		awaitOutput(c, "outbound ended")
		c.Eventually(func() error {
			if c.Node("egress-1").Pid == old {
				return fmt.Errorf("process %d has outlived its last connection", old)
			}
			return nil
		})
	})

	t.Run("a drain says so", func(t *testing.T) {
		awaitEcho(t, runEchoer(t, c, 1)[0])
		c.Run("node", "drain", "worker-2") // The next drain waits for somewhere to go.
		drained := startDrain(c, "worker-1")
		c.Eventually(func() error {
			if nodes := c.Run("node", "ls"); !strings.Contains(nodes, "draining") {
				return fmt.Errorf("no drain has begun: %s", nodes)
			}
			return nil
		})
		early := c.Client()
		_, err := early.Nodes(t.Context())
		must(t, err)
		c.Run("fault", "kill", "egress-1")
		awaitOutput(c, seen)
		c.Run("node", "uncordon", "worker-2")
		if err := <-drained; err == nil || !strings.Contains(err.Error(), "its egress node") {
			t.Errorf("the drain returned %v, want an error that names the connection", err)
		}
		// The worker tells of that loss for a minute, and it is no news to the next drain.
		c.Run("node", "uncordon", "worker-1")
		drain := func(which, node string) {
			var ended []string
			req := &v1.DrainRequest{Nodes: []string{node}, RequestId: node}
			if err := c.Client().DrainWith(t.Context(), req, func(p *v1.DrainResponse) { ended = p.Ended }); err != nil || len(ended) > 0 {
				t.Errorf("%s returned %v, and names %q", which, err, ended)
			}
		}
		drain("a drain that takes the actor back", "worker-2")
		c.Run("node", "uncordon", "worker-2")
		drain("a later drain", "worker-1")
		drain("its repetition", "worker-1")
		if err := early.Drain(t.Context(), []string{"worker-1"}, func(*v1.DrainResponse) {}); err != nil {
			t.Errorf("a drain by a client that had connected before the loss returned %v", err)
		}
	})
}

// However a program waits on an outside connection, it wakes after a failover that this has not outlived.
func TestNoWaitOutlastsAHostsDeath(t *testing.T) {
	t.Parallel()
	const waiter = `
import select, socket, sys, threading
def read(c):
    c.recv(1)
def read_after_shutdown(c):
    c.shutdown(socket.SHUT_WR)
    c.recv(1)
def write(c):
    while True:
        c.sendall(bytes(100000))
def edge(c):
    events = select.epoll()
    events.register(c, select.EPOLLIN | select.EPOLLET)
    events.poll()
    c.recv(1)
def wait(how, c):
    try:
        how(c)
    except ConnectionError:
        sys.stdout.write(f"{how.__name__} woke\n")
for how in read, read_after_shutdown, write, edge:
    threading.Thread(target=wait, args=(how, socket.create_connection(("far.example", 8000)))).start()
print("connected")
threading.Event().wait()`
	for _, flag := range []string{"--direct", "--direct=false"} {
		t.Run(flag, func(t *testing.T) {
			c := localtest.Start(t, "--workers=2", flag)
			far := networktest.Listen(t, c.World.Outside, ":8000") // It never accepts, and so never reads.
			c.Run("run", "--name=a", "--node=worker-1", "--", "python3", "-uc", waiter)
			awaitOutput(c, "connected")
			c.Checkpoint("a")
			c.Run("fault", "kill", "worker-1")
			if flag != "--direct" { // They would carry on.
				must(t, far.Close())
			}
			for _, how := range []string{"read", "read_after_shutdown", "write", "edge"} {
				awaitOutput(c, how+" woke")
			}
		})
	}
}
