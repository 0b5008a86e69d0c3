package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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
	c.Run("fault", "isolate", "gateway-1", "--from=controller") // So the leader can never tell that it has ended.
	must(t, syscall.Kill(c.Node("gateway-1").Pid, syscall.SIGKILL))
	awaitOutput(c, "inbound ConnectionResetError")
}

// The worker still reaches the store, so it keeps its lease, and the leader has it suspend the actor.
func TestDurableConnectionsOutlastATakeoverThatNobodyAskedFor(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	awaitAll := runConverser(t, c, &conversation{port: 7000, turns: 1 << 30, size: 1000}, &conversation{port: 8000, turns: 1 << 30, size: 1000})
	awaitAll()
	a := c.Inspect("a")
	c.Run("fault", "isolate", a.Node, "--from=controller,gateway")
	go func() { _, _ = localtest.Fetch(t.Context(), a.URLs[7000]) }() // It shows the gateway that the worker is out of reach.
	awaitGone(c, a.Node)
	awaitAll()
}

// No worker has room until the drain has ended, so that must suspend the actor.
func TestDurableConnectionsOutlastAForcedDrain(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	awaitAll := runConverser(t, c, &conversation{port: 7000, turns: 1 << 30, size: 1000}, &conversation{port: 8000, turns: 1 << 30, size: 1000})
	awaitAll()
	own := c.Inspect("a").Node
	other := map[string]string{"worker-1": "worker-2", "worker-2": "worker-1"}[own]
	c.Run("node", "drain", other)
	c.Run("node", "drain", own, "--force", "--timeout=1s")
	c.Run("node", "uncordon", other)
	awaitGone(c, own)
	awaitAll()
}

func TestUnreadTimestampsLeaveAConnectionDurable(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	far := runCaller(t, c, `s.connect(("far.example", 8000))
SO_TIMESTAMPING, TX_SOFTWARE, SOFTWARE, OPT_ID, TX_ACK = 37, 2, 16, 128, 512
s.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPING, TX_SOFTWARE | SOFTWARE | OPT_ID | TX_ACK)
while True: s.send(s.recv(1))`, "--durable-connections")
	awaitEcho(t, far)
	killHost(c)
	awaitEcho(t, far)
}

// The program holds no socket at the cut.
func TestWhatAProgramHasSentAndClosedOutlivesItsHost(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	far := runCaller(t, c, "import sys; sys.argv.append('egress'); s.close()"+lastSender+"\nc.close(); print('closed'); time.sleep(9999)")
	fmt.Fprint(far, "!")
	awaitOutput(c, "closed")
	c.Checkpoint("a")
	killHost(c)
	must(t, far.SetDeadline(time.Now().Add(localtest.Patience)))
	n, err := io.Copy(io.Discard, far)
	must(t, err)
	awaitOutput(c, fmt.Sprint("sent ", n, " bytes"))
}

func TestADurableConnectionOutlivesAFailoverBesideAnOldEgressNode(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	c.With(*oldBinary).Up("--workers=2")
	replace(c, []string{"store-1", "store-2", "store-3", "controller-1", "controller-2", "controller-3", "gateway-1", "worker-1", "worker-2"})
	l, accepted := networktest.Listen(t, c.World.Outside, ":8000"), make(chan net.Conn, 1)
	go func() { conn, _ := l.Accept(); accepted <- conn }()
	c.Eventually(func() error {
		_, err := c.Try("run", "--name=a", "--durable-connections", "--", "python3", "-c", `import socket; s = socket.create_connection(("far.example", 8000))
while True: s.send(s.recv(1))`)
		return err
	})
	c.Await("a", func(localtest.Actor) bool { return len(accepted) > 0 })
	far := <-accepted
	defer far.Close()
	awaitEcho(t, far)
	killHost(c)
	awaitEcho(t, far)
}

func TestWhatAProgramHasSentAndEndedOutlivesItsHost(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	l := networktest.Listen(t, c.World.Outside, ":8001")
	closed := runCaller(t, c, `import os
s.connect(("far.example", 8000)); half = socket.create_connection(("far.example", 8001))
def fill(c):
    sent = 0; c.settimeout(1)
    try:
        while True: sent += c.send(bytes(65536))
    except TimeoutError: return sent
sent = fill(s), fill(half)
s.close(); half.shutdown(socket.SHUT_WR); print("sent", *sent, "bytes")
while not os.path.exists("go"): time.sleep(0.05)`)
	halfClosed, err := l.Accept()
	must(t, err)
	defer halfClosed.Close()
	awaitOutput(c, "bytes")
	var sent [2]int64
	_, err = fmt.Sscanf(c.Run("logs", "a"), "sent %d %d", &sent[0], &sent[1])
	must(t, err)
	c.Checkpoint("a")
	killHost(c)
	_, _ = c.Try("exec", "a", "--", "touch", "go") // The program may exit first.
	for i, far := range []net.Conn{closed, halfClosed} {
		must(t, far.SetDeadline(time.Now().Add(localtest.Patience)))
		if n, err := io.Copy(io.Discard, far); n != sent[i] || err != nil {
			t.Errorf("%d of %d bytes have arrived: %v", n, sent[i], err)
		}
	}
	c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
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

func TestOverAThousandIdleClientsOutliveAFailover(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	runEchoer(t, c, 0)
	all := []net.Conn{mustDialPort(t, c)}
	for url := c.Inspect("a").URLs[7000]; len(all) < 1030; {
		conn, err := dialPort(url)
		must(t, err)
		defer conn.Close()
		all = append(all, conn)
		awaitEcho(t, conn)
	}
	c.Checkpoint("a")
	killHost(c)
	for _, conn := range all {
		awaitEcho(t, conn)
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

func TestManyStalledDurableConnectionsOutliveAFailover(t *testing.T) {
	t.Parallel()
	const count = 110
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--durable-connections", "--", "python3", "-uc", `import select, socket, sys, time, concurrent.futures
all = concurrent.futures.ThreadPoolExecutor(16).map(socket.create_connection, [("far.example", 8000)] * int(sys.argv[1]))
all, sent = list(all), 0
while ready := select.select([], all, [], 3)[1]:
    for s in ready: sent += s.send(bytes(1 << 20), socket.MSG_DONTWAIT)
print("buffer", all[-1].getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) <= 128 << 10)
print("sent", sent, "bytes")
for s in all: s.recv(1); s.close()
time.sleep(9999)`, fmt.Sprint(count))
	var all []net.Conn
	for range count {
		far, err := l.Accept()
		must(t, err)
		defer far.Close()
		all = append(all, far)
	}
	awaitOutput(c, "bytes")
	c.Checkpoint("a")
	killHost(c)
	for _, far := range all {
		must(t, far.SetDeadline(time.Now().Add(localtest.Patience)))
		fmt.Fprint(far, "!")
	}
	var sum int64
	for _, far := range all {
		n, err := io.Copy(io.Discard, far)
		must(t, err)
		sum += n
	}
	if !strings.Contains(c.Run("logs", "a"), "buffer True") {
		t.Error("the last connection is not held back")
	}
	awaitOutput(c, fmt.Sprint("sent ", sum, " bytes"))
}

// The program overrides what holds it back. It has over 400 MiB waiting if the host allows buffers of 2 MiB, and otherwise over 128 MiB.
func TestDurableConnectionsWithLargeBuffersOutliveAFailover(t *testing.T) {
	text, err := os.ReadFile("/proc/sys/net/core/wmem_max")
	must(t, err)
	count := 120
	if most, _ := strconv.Atoi(strings.TrimSpace(string(text))); most < 2<<20 {
		count = 300
	}
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--durable-connections", "--interval=0", "--memory=2GiB", "--", "python3", "-uc", `import os, socket, sys, time, concurrent.futures
all = list(concurrent.futures.ThreadPoolExecutor(16).map(socket.create_connection, [("far.example", 8000)] * int(sys.argv[1])))
print("ready")
while not os.path.exists("go"): time.sleep(0.05)
sent = []
for i, s in enumerate(all):
    s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 << 20)
    if i > 0: s.setsockopt(socket.SOL_TCP, socket.TCP_NOTSENT_LOWAT, 1 << 30)
    sent.append(s.send(b"%7d" % i * 600000, socket.MSG_DONTWAIT))
print("held back", int.from_bytes(all[0].getsockopt(socket.SOL_TCP, socket.TCP_INFO, 148)[144:], "little") < 256 << 10)
print("sent", sum(sent), "bytes")
for s in all: s.recv(1); s.close()
time.sleep(9999)`, fmt.Sprint(count))
	all := acceptAll(t, l, count)
	awaitOutput(c, "ready")
	c.Run("fault", "isolate", "egress-1") // So no byte leaves, and few commits are asked for.
	c.Run("exec", "a", "--", "touch", "go")
	awaitOutput(c, "bytes")
	c.Checkpoint("a")
	killHost(c)
	c.Run("fault", "heal", "egress-1")
	var sum atomic.Int64
	var readers sync.WaitGroup
	for _, far := range all {
		readers.Go(func() {
			_ = far.SetDeadline(time.Now().Add(3 * localtest.Patience))
			fmt.Fprint(far, "!")
			got, err := io.ReadAll(far)
			if sum.Add(int64(len(got))); err != nil || len(got) < 7 || !bytes.HasPrefix(got, got[7:]) {
				t.Errorf("a far end has %d bytes that begin with %.7q: %v", len(got), got, err)
			}
		})
	}
	readers.Wait()
	if said := c.Run("logs", "a"); !strings.Contains(said, fmt.Sprint("held back True\nsent ", sum.Load(), " bytes")) {
		t.Errorf("%d bytes have arrived: %s", sum.Load(), said)
	}
}

func TestAForkReadsNothingThatItsParentWasSent(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	far := runCaller(t, c, `import os
s.connect(("far.example", 8000)); s.recv(1, socket.MSG_PEEK); print("ready")
while not os.path.exists("go"): time.sleep(0.05)
try: got = s.recv(9).decode()
except OSError as e: got = type(e).__name__
os.symlink(got, "got"); time.sleep(9999)`, "--durable-connections", "--interval=0")
	fmt.Fprint(far, "job")
	awaitOutput(c, "ready")
	for name, dies := range map[string]bool{"b": false, "c": true} {
		if c.Run("fork", "a", name); dies { // It has yet to be saved, so it starts from its parent's generation again.
			first := c.Inspect(name)
			c.Run("fault", "kill", first.Node)
			c.Await(name, func(a localtest.Actor) bool { return a.Epoch > first.Epoch && a.State == "running" })
			c.Run("fault", "start", first.Node)
		}
		if got := c.Run("exec", name, "--", "sh", "-c", "touch go; until readlink got; do sleep 0.05; done"); !strings.Contains(got, "ConnectionResetError") {
			t.Errorf("%s has read %q", name, got)
		}
	}
}
