package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// The server answers each pair of bytes with the first. So a client that has sent one has caused no commit.
const pairServer = `
import socket
l = socket.create_server(("", 7000))
while True:
    c = l.accept()[0]
    try:
        first = c.recv(1); print("got", first.decode())
        c.recv(1); c.send(first)
    except OSError: pass
    c.close()`

func runPairServer(c *localtest.Cluster, name string, flags ...string) {
	c.Run(append(append([]string{"run", "--name=" + name, "--port=7000", "--durable-connections", "--interval=0"}, flags...), "--", "python3", "-uc", pairServer)...)
}

func beginPair(t *testing.T, c *localtest.Cluster, first string) net.Conn {
	conn := mustDialPort(t, c)
	fmt.Fprint(conn, first)
	awaitOutput(c, "got "+first)
	return conn
}

func endPair(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	must(t, conn.SetDeadline(time.Now().Add(localtest.Patience)))
	fmt.Fprint(conn, ".")
	got := make([]byte, 1)
	if _, err := conn.Read(got); string(got) != want {
		t.Errorf("the answer is %q: %v", got, err)
	}
}

func TestADurableRequestOutlivesADeathBeforeTheFirstCommit(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*localtest.Cluster){
		"run":     func(c *localtest.Cluster) { runPairServer(c, "a") },
		"fork":    func(c *localtest.Cluster) { runPairServer(c, "b"); c.Run("fork", "b", "a") },
		"restart": func(c *localtest.Cluster) { runPairServer(c, "a"); c.Run("restart", "a") },
		"rollback": func(c *localtest.Cluster) {
			runPairServer(c, "a")
			c.Run("rollback", "a", fmt.Sprint(c.Checkpoint("a")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--workers=2", "--lease=5s")
			begin(c)
			conn := beginPair(t, c, "x")
			killHost(c)
			endPair(t, conn, "x")
		})
	}
}

func TestADurableRequestWakesAnActorThatFellAsleepAfterAFailover(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	runPairServer(c, "a", "--idle-after=2s")
	conn := beginPair(t, c, "x")
	before := c.Inspect("a")
	c.Run("fault", "isolate", "gateway-1", "--from=worker")
	c.Run("fault", "kill", before.Node)
	c.Await("a", func(a localtest.Actor) bool { return a.State == "suspended" || a.Epoch > before.Epoch+1 })
	c.Run("fault", "heal", "gateway-1")
	endPair(t, conn, "x")
}

func TestARequestThatASuspensionHasResetWakesNobody(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	runPairServer(c, "a", "--idle-after=1h")
	conn := beginPair(t, c, "x")
	c.Run("suspend", "a")
	expectReset(t, "the client", conn)
	if a := c.Inspect("a"); a.State != "suspended" || strings.Count(c.Run("logs", "a"), "got x") != 1 {
		t.Errorf("the actor is %s: %s", a.State, c.Run("logs", "a"))
	}
}

func TestKeepAlivesEndNoDurableConnectionOfAWorkerWithoutALease(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=3s")
	far := runCaller(t, c, `s.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT: s.setsockopt(socket.SOL_TCP, option, 2 if option == socket.TCP_KEEPCNT else 1)
s.connect(("far.example", 8000))
while True: s.send(s.recv(1))`, "--durable-connections")
	awaitEcho(t, far)
	c.Run("fault", "isolate", "worker-1")
	time.Sleep(10 * time.Second)
	c.Run("fault", "heal", "worker-1")
	awaitEcho(t, far)
}

// The server notes a request in a file and answers with that file. Until its worker is drained it cannot be saved.
func TestAForcedDrainBeforeTheFirstCommitAppliesADurableRequestOnce(t *testing.T) {
	t.Parallel()
	const server = `
import os, socket
l = socket.create_server(("", 7000))
refused = os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
c = l.accept()[0]
first = c.recv(1)
with open("ledger", "ab") as f: f.write(first)
print("got", first.decode())
c.recv(1); os.close(refused); c.send(b"%d" % os.path.getsize("ledger")); c.recv(1)`
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	c.Run("run", "--name=a", "--node=worker-1", "--port=7000", "--durable-connections", "--interval=0", "--", "python3", "-uc", server)
	conn := beginPair(t, c, "x")
	if _, err := c.Try("node", "drain", "worker-1", "--timeout=100ms", "--force"); err == nil {
		t.Fatal("the drain tells of no loss")
	}
	endPair(t, conn, "1")
}
