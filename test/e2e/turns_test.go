package e2e

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"hash"
	"io"
	"net"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// anyTLS has a certificate that the tests' programs do not check.
var anyTLS = sync.OnceValue(func() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates}
})

// The program asks once on a connection for each of its arguments, with fresh random bytes, and prints a hash of all that has passed.
// It also prints when it has had the first and the second piece. After that one, "speaks" asks again.
const modelClient = `
import hashlib, os, socket, ssl, sys, threading, time
def say(*words):
    sys.stdout.write(" ".join(map(str, words)) + " in epoch " + open("/run/stet/epoch").read())
def ask(c, role, passed):
    request = f"{role} {os.urandom(16).hex()}\n".encode()
    passed.update(request)
    c.sendall(request)
def turn(role):
    c, passed, had = ssl._create_unverified_context().wrap_socket(socket.create_connection(("far.example", 8000)), suppress_ragged_eofs=False), hashlib.sha256(), 0
    ask(c, role, passed)
    if role == "half-closed":
        socket.socket.shutdown(c, socket.SHUT_WR)
    try:
        while data := c.recv(1000):
            passed.update(data)
            had += len(data)
            if had in (1000, 2000, 3000):
                say(role, "has", had)
            if had == 2000 and role == "speaks":
                ask(c, role, passed)
            while role == "stalled" and not os.path.exists("go"):
                time.sleep(0.05)
        c.close()
        say(role, passed.hexdigest())
    except OSError:
        say(role, "is reset after", had)
for role in sys.argv[1:]:
    threading.Thread(target=turn, args=(role,)).start()
threading.Event().wait()
`

// A reply is the far end of one of the modelClient's connections.
type reply struct {
	*tls.Conn
	in     *bufio.Reader
	passed hash.Hash
}

func (r *reply) hear(t *testing.T) (role string) {
	request, err := r.in.ReadString('\n')
	must(t, err)
	r.passed.Write([]byte(request))
	return strings.Fields(request)[0]
}

func (r *reply) send(t *testing.T, size int64) {
	t.Helper()
	_, err := io.CopyN(io.MultiWriter(r, r.passed), rand.Reader, size)
	must(t, err)
}

func (r *reply) awaitWhole(c *localtest.Cluster, role string, epoch int) {
	awaitOutput(c, fmt.Sprintf("%s %x in epoch %d", role, r.passed.Sum(nil), epoch))
}

// runModelClient returns once the only checkpoint holds the first piece of each reply.
func runModelClient(t *testing.T, c *localtest.Cluster, roles ...string) map[string]*reply {
	l := networktest.Listen(t, c.World.Outside, ":8000")
	defer l.Close()
	c.Run(append([]string{"run", "--name=a", "--node=worker-1", "--interval=0", "--", "python3", "-uc", modelClient}, roles...)...)
	replies := map[string]*reply{}
	for range roles {
		conn, err := l.Accept()
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		r := &reply{Conn: tls.Server(conn, anyTLS()), passed: sha256.New()}
		r.in = bufio.NewReader(r)
		replies[r.hear(t)] = r
		r.send(t, 1000)
	}
	for role, r := range replies {
		if awaitOutput(c, role+" has 1000"); role == "stalled" {
			r.send(t, 500_000)
		}
	}
	c.Checkpoint("a")
	return replies
}

// killHost returns once the actor runs elsewhere, and its old worker has been started again.
func killHost(c *localtest.Cluster) {
	node := c.Inspect("a").Node
	c.Run("fault", "kill", node)
	awaitGone(c, node)
	c.Run("fault", "start", node)
}

func TestAReplyOutlivesItsReadersHost(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	lasting := []string{"reads", "half-closed", "stalled"}
	replies := runModelClient(t, c, append(lasting, "finishes", "speaks")...)
	for _, r := range replies {
		r.send(t, 1000)
	}
	// Two have sent what the checkpoint lacks: their end, and another request.
	must(t, replies["finishes"].Close())
	replies["finishes"].awaitWhole(c, "finishes", 1)
	replies["speaks"].hear(t)
	replies["speaks"].send(t, 1000)
	awaitOutput(c, "speaks has 3000")
	awaitOutput(c, "reads has 2000")

	for epoch := 2; epoch <= 3; epoch++ { // Both restore the same generation.
		killHost(c)
		replies["finishes"].awaitWhole(c, "finishes", epoch)
		awaitOutput(c, fmt.Sprint("speaks is reset after 2000 in epoch ", epoch))
		awaitOutput(c, fmt.Sprint("reads has 2000 in epoch ", epoch))
	}
	expectReset(t, "the far end that has heard too much", replies["speaks"].NetConn())
	// The offsets hold in restored sockets, in the cut of a move, and after a worker's restart.
	for _, step := range []string{"checkpoint a", "move a", "fault restart"} {
		for _, role := range lasting {
			replies[role].send(t, 50_000)
		}
		if c.AwaitReady(); step == "fault restart" {
			c.CrashWorker(c.Inspect("a").Node)
			step = "checkpoint a"
		}
		c.Run(strings.Fields(step)...)
		killHost(c)
	}
	c.Run("exec", "a", "--", "touch", "go")
	for _, role := range lasting {
		replies[role].send(t, 50_000)
		must(t, replies[role].Close())
		replies[role].awaitWhole(c, role, int(c.Inspect("a").Epoch))
	}
}

// The old worker lives on, and ends its instance only after the next has taken the connection over.
func TestAReplyOutlivesAHostThatComesBack(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	replies := runModelClient(t, c, "reads", "floods")
	replies["reads"].send(t, 1000)
	replies["floods"].send(t, 40<<20) // Far more than is retained, or fits in the buffers.
	for fault, repair := range map[string]string{"pause": "resume", "isolate": "heal"} {
		node := c.Inspect("a").Node
		c.Run("fault", fault, node)
		replies["reads"].send(t, 1000)
		awaitGone(c, node)
		c.Run("fault", repair, node)
		c.AwaitReady()
	}
	if nodes, metrics := c.Run("node", "ls"), c.Run("node", "metrics", "egress-1"); !strings.Contains(nodes, "egress-1") ||
		!regexp.MustCompile(`stet_egress_verdicts_total{verdict="continue"} [2-9]`).MatchString(metrics) {
		t.Errorf("the egress node is not listed, or has not counted two verdicts:\n%s%s", nodes, metrics)
	}
	expectReset(t, "the far end of a download", replies["floods"].NetConn())
	awaitOutput(c, "floods is reset after 1000")
	must(t, replies["reads"].Close())
	replies["reads"].awaitWhole(c, "reads", int(c.Inspect("a").Epoch))
}

func TestAGatewaysConnectionOutlivesAHostUnlessItNeedsAReplay(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	runEchoer(t, c, 0, "--interval=0")
	var quiet, asks, leaves *net.TCPConn
	for _, conn := range []**net.TCPConn{&quiet, &asks, &leaves} {
		var err error
		*conn, err = dialPort(c.Inspect("a").URLs[7000])
		must(t, err)
		defer (*conn).Close()
		awaitEcho(t, *conn)
	}
	c.Checkpoint("a")
	awaitEcho(t, asks)
	must(t, leaves.Close())
	awaitOutput(c, "inbound ended")
	killHost(c)
	awaitEcho(t, quiet)
	expectReset(t, "the client whose request the checkpoint lacks", asks)
	awaitOutput(c, "inbound ConnectionResetError\ninbound ConnectionResetError")
	c.Checkpoint("a")
	killHost(c)
	must(t, quiet.SetDeadline(time.Now().Add(localtest.Patience)))
	must(t, networktest.RoundTrip(quiet, 10_000, localtest.Patience))
}

// Whichever node is of the last release, both ends are reset as they are there.
func TestMixedReleasesResetConnectionsAtAFailover(t *testing.T) {
	t.Parallel()
	if *oldBinary == "" {
		t.Skip("it needs -old")
	}
	for name, upgraded := range map[string][]string{
		"old anchors":   {"worker-1", "worker-2"},
		"old successor": {"worker-1", "egress-1", "gateway-1"},
		"old host":      {"worker-2", "egress-1", "gateway-1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := localtest.New(t)
			c.With(*oldBinary).Up("--workers=2")
			for _, node := range upgraded {
				c.Run("fault", "kill", node)
				c.Run("fault", "start", node)
				c.AwaitReady()
			}
			far := runEchoer(t, c, 1)[0]
			client, err := dialPort(c.Inspect("a").URLs[7000])
			must(t, err)
			defer client.Close()
			for _, step := range []string{"checkpoint a", "move a --to worker-2", "checkpoint a", "move a --to worker-1", "checkpoint a"} {
				must(t, networktest.RoundTrip(far, 100_000, localtest.Patience))
				must(t, networktest.RoundTrip(client, 100_000, localtest.Patience))
				c.Run(strings.Fields(step)...)
			}
			c.Run("fault", "kill", "worker-1")
			expectReset(t, "the far end", far)
			expectReset(t, "the client", client)
			awaitOutput(c, "outbound ConnectionResetError")
			awaitOutput(c, "inbound ConnectionResetError")
		})
	}
}
