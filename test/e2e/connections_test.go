package e2e

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// The program echoes on port 7000, and on as many connections to the outside as it is told to make.
// It prints how each ends. Port 7001 is slow to accept, and port 8000 echoes a request's body or an upgraded connection.
// A gateway opens a connection anew if a fault has come before the worker's answer. So at port 7001 one that no client has had may be reset.
const echoer = `
import http.server, socket, sys, threading, time
def echo(c, name):
    data = None
    try:
        while data := c.recv(100000):
            c.sendall(data)
        c.close()
        sys.stdout.write(f"{name} ended\n")
    except OSError as e:
        if name != "short" or data is not None:
            sys.stdout.write(f"{name} {type(e).__name__}\n")
def start(f, *args):
    threading.Thread(target=f, args=args).start()
def serve(port, delay, name):
    server = socket.create_server(("127.0.0.1", port), backlog=500)
    while True:
        time.sleep(delay)
        start(echo, server.accept()[0], name)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n")
        echo(self.connection, "upgraded")
    def do_POST(self):
        self.send_response(200)
        self.end_headers()
        while size := int(self.rfile.readline(), 16):
            self.wfile.write(self.rfile.read(size + 2)[:-2])
        self.rfile.readline()
start(serve, 7000, 0, "inbound")
start(serve, 7001, 0.1, "short")
start(http.server.ThreadingHTTPServer(("", 8000), Handler).serve_forever)
for _ in range(int(sys.argv[1])):
    start(echo, socket.create_connection(("far.example", 8000)), "outbound")
threading.Event().wait()
`

// runEchoer starts the program on worker-1, and returns the far ends of its n connections.
func runEchoer(t *testing.T, c *localtest.Cluster, n int, flags ...string) (far []*net.TCPConn) {
	l := networktest.Listen(t, c.World.Outside, ":8000")
	defer l.Close()
	args := append([]string{"run", "--name=a", "--node=worker-1", "--port=7000", "--port=7001", "--port=8000"}, flags...)
	c.Run(append(args, "--", "python3", "-uc", echoer, fmt.Sprint(n))...)
	for range n {
		conn, err := l.Accept()
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		far = append(far, conn.(*net.TCPConn))
	}
	return far
}

// dialPort opens raw TCP to a published port.
func dialPort(address string) (*net.TCPConn, error) { return upgradeTo("stet-tcp", address) }

func upgradeTo(protocol, address string) (*net.TCPConn, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	conn, err := net.Dial("tcp", u.Host)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", u.Path, u.Host, protocol)
	res, err := http.ReadResponse(bufio.NewReader(iotest.OneByteReader(conn)), nil) //nolint:bodyclose // The connection is the caller's, with all that follows.
	if err == nil && res.StatusCode != http.StatusSwitchingProtocols {
		err = errors.New(res.Status)
	}
	return conn.(*net.TCPConn), err
}

// A crowd of talkers send bytes that never repeat, and check that exactly those come back.
type crowd struct {
	t       *testing.T
	talking sync.WaitGroup
	over    chan struct{}
	heard   []*atomic.Int64
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{t: t, over: make(chan struct{})}
	t.Cleanup(c.end)
	return c
}

// talk writes a piece of up to size bytes at every pause. A deaf talker reads nothing until the end.
func (c *crowd) talk(name string, w io.Writer, closeWrite func() error, r io.Reader, size int, pause time.Duration, deaf bool) {
	seed := [32]byte{byte(len(c.heard)), byte(len(c.heard) >> 8)}
	var said, heard atomic.Int64
	if !deaf {
		c.heard = append(c.heard, &heard)
	}
	c.talking.Go(func() {
		for text, piece := rand.NewChaCha8(seed), make([]byte, size); ; {
			n, _ := text.Read(piece[:1+rand.N(size)])
			said.Add(int64(n))
			if _, err := w.Write(piece[:n]); err != nil {
				c.t.Errorf("%s: write: %v", name, err)
				return
			}
			select {
			case <-c.over:
				_ = closeWrite() // The reader finds out.
				return
			case <-time.After(pause):
			}
		}
	})
	c.talking.Go(func() {
		if deaf {
			<-c.over
		}
		for text, got, want := rand.NewChaCha8(seed), make([]byte, 64<<10), make([]byte, 64<<10); ; {
			n, err := r.Read(got)
			if _, _ = text.Read(want[:n]); !bytes.Equal(got[:n], want[:n]) {
				c.t.Errorf("%s: wrong bytes after %d", name, heard.Load())
				return
			}
			if heard.Add(int64(n)); err != nil {
				if !errors.Is(err, io.EOF) || heard.Load() != said.Load() {
					c.t.Errorf("%s: %v after %d of %d bytes", name, err, heard.Load(), said.Load())
				}
				return
			}
		}
	})
}

// talkOn has one connection flood, one stall with full buffers, and the others chat.
func (c *crowd) talkOn(name string, conns []*net.TCPConn) {
	for i, conn := range conns {
		size, pause := 200, 50*time.Millisecond
		if i < 2 {
			size, pause = 200_000, 2*time.Millisecond
		}
		must(c.t, conn.SetDeadline(time.Now().Add(localtest.Patience)))
		c.talk(fmt.Sprint(name, " ", i), conn, conn.CloseWrite, conn, size, pause, i == 1)
	}
}

// awaitAll returns once every talker that listens has heard more.
func (c *crowd) awaitAll(cluster *localtest.Cluster) {
	c.t.Helper()
	before := make([]int64, len(c.heard))
	for i, heard := range c.heard {
		before[i] = heard.Load()
	}
	cluster.Eventually(func() error {
		for i, heard := range c.heard {
			if heard.Load() == before[i] && !c.t.Failed() {
				return fmt.Errorf("talker %d hears nothing", i)
			}
		}
		return nil
	})
}

func (c *crowd) end() {
	select {
	case <-c.over:
	default:
		close(c.over)
	}
	c.talking.Wait()
}

// talkInbound opens n raw connections and one HTTP request whose body and reply both stream. It also keeps making short connections.
func (c *crowd) talkInbound(urls map[int]string, n int) {
	var conns []*net.TCPConn
	for range n {
		conn, err := dialPort(urls[7000])
		must(c.t, err)
		c.t.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
	}
	c.talkOn("inbound", conns)
	body, upload := io.Pipe()
	reply, download := io.Pipe()
	c.talking.Go(func() {
		res, err := http.Post(urls[8000], "", body)
		if err == nil {
			defer res.Body.Close()
			_, err = io.Copy(download, res.Body)
		}
		download.CloseWithError(err)
	})
	c.talk("request", upload, upload.Close, reply, 5000, 10*time.Millisecond, false)
	for range 3 { // So that some wait to be accepted at any time.
		c.talking.Go(func() {
			for turn := 0; !c.t.Failed(); turn++ {
				if err := askOnce(urls[7001], fmt.Sprint("turn ", turn)); err != nil {
					c.t.Errorf("short connection: %v", err)
				}
				select {
				case <-c.over:
					return
				default:
				}
			}
		})
	}
}

func askOnce(address, text string) error {
	conn, err := dialPort(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	fmt.Fprint(conn, text)
	err = errors.Join(conn.CloseWrite(), conn.SetDeadline(time.Now().Add(localtest.Patience)))
	if got, errRead := io.ReadAll(conn); errRead != nil || string(got) != text {
		return fmt.Errorf("sent %q, got %q and %w", text, got, errRead)
	}
	return err
}

// talkToCommand talks to a command that echoes, through stet exec.
func (c *crowd) talkToCommand(cluster *localtest.Cluster, command ...string) {
	cmd := cluster.Command(context.Background(), append([]string{"exec", "-i", "a", "--"}, command...)...)
	cmd.Stderr = os.Stderr // It says why it has ended.
	in, err := cmd.StdinPipe()
	must(c.t, err)
	out, err := cmd.StdoutPipe()
	must(c.t, errors.Join(err, cmd.Start()))
	c.t.Cleanup(func() { _ = cmd.Process.Kill() })
	c.talk("exec", in, in.Close, out, 2000, 20*time.Millisecond, false)
}

// startDrain returns the way to the result of a drain.
func startDrain(c *localtest.Cluster, args ...string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := c.Try(append([]string{"node", "drain"}, args...)...)
		result <- err
	}()
	return result
}

func awaitGone(c *localtest.Cluster, node string) localtest.Actor {
	return c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node != node })
}

func TestConnectionsSurviveMovesRestartsAndADrain(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"direct": nil, "egress and durable replies": {"--durable-replies"}} {
		t.Run(name, func(t *testing.T) {
			direct := flags == nil
			c := localtest.Start(t, fmt.Sprint("--direct=", direct))
			outbound, inbound := newCrowd(t), newCrowd(t)
			outbound.talkOn("outbound", runEchoer(t, c, 5, flags...))
			inbound.talkInbound(c.Inspect("a").URLs, 50)
			inbound.talkToCommand(c, "cat")
			for _, step := range []string{
				"fault restart worker-1", "move a --to worker-2", "move a --to worker-3", "fault restart worker-1",
				"fault restart worker-3", "move a --to worker-1", "move a --to worker-2",
			} {
				inbound.awaitAll(c)
				outbound.awaitAll(c)
				c.AwaitReady()
				t.Log(step)
				// A cordon would wait for the direct connections that worker-1 forwards.
				if host := c.Inspect("a").Node; step == "fault restart "+host && (host == "worker-1" || !direct) {
					c.CrashWorker(host)
				} else {
					c.Run(strings.Fields(step)...)
				}
			}
			// The worker that only runs the actor is soon done. The one on which it connected directly has to wait.
			c.Run("node", "drain", "worker-2")
			c.Run("fault", "kill", "worker-2")
			drained := startDrain(c, "worker-1")
			if awaitGone(c, "worker-1"); direct {
				outbound.awaitAll(c)
				select {
				case err := <-drained:
					t.Fatalf("the drain has returned %v while connections are forwarded", err)
				default:
				}
				outbound.end()
			}
			must(t, <-drained)
			c.Run("fault", "kill", "worker-1")
			if inbound.awaitAll(c); !direct {
				outbound.awaitAll(c)
			}
			inbound.end()
			outbound.end()
			var log string
			c.Eventually(func() error {
				if log = c.Run("logs", "a"); !strings.Contains(log, "Error") && strings.Count(log, "outbound ended") < 5 {
					return fmt.Errorf("not all five connections have ended in order:\n%s", log)
				}
				return nil
			})
			if strings.Contains(log, "Error") || strings.Count(log, "outbound ended") != 5 {
				t.Errorf("the actor has seen a connection fail:\n%s", log)
			}
		})
	}
}

// expectReset reads on until a connection is reset.
func expectReset(t *testing.T, name string, conn net.Conn) {
	t.Helper()
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("%s got %v, want a reset", name, err)
	}
}

func awaitOutput(c *localtest.Cluster, want string) {
	c.Eventually(func() error {
		if log, err := c.Try("logs", "a"); !strings.Contains(log, want) {
			return fmt.Errorf("the actor has printed %q (%w), and not %q", log, err, want)
		}
		return nil
	})
}

func TestBothEndsAreToldOfAConnectionThatHasToEnd(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--direct")
	remote := netip.AddrPortFrom(networktest.Public, 8000).String()
	const seen = "outbound ConnectionResetError"
	scene := func(name string, play func(t *testing.T, far net.Conn), flags ...string) {
		t.Run(name, func(t *testing.T) {
			far := runEchoer(t, c, 1, flags...)[0]
			awaitEcho(t, far)
			play(t, far)
			c.Run("rm", "a")
			c.Run("fault", "start", "worker-1")
			c.Run("fault", "start", "worker-2")
			c.Run("node", "uncordon", "worker-1")
			c.AwaitReady()
		})
	}
	scene("at a drain's deadline", func(t *testing.T, far net.Conn) {
		c.Run("move", "a")
		var result struct {
			Ended []string `json:"ended_connections"`
		}
		c.JSON(&result, "node", "drain", "--timeout=1s", "worker-1")
		if len(result.Ended) != 1 || !strings.Contains(result.Ended[0], remote) {
			t.Errorf("the drain names %q, want the connection to %s", result.Ended, remote)
		}
		c.Run("fault", "kill", "worker-1")
		expectReset(t, "the far end", far)
		awaitOutput(c, seen)
	})
	scene("at a suspension", func(t *testing.T, far net.Conn) {
		c.Run("suspend", "a")
		expectReset(t, "the far end", far)
		c.Run("resume", "a")
		awaitOutput(c, seen)
	})
	scene("when the forwarder dies", func(t *testing.T, far net.Conn) {
		drained := startDrain(c, "worker-1")
		awaitGone(c, "worker-1")
		awaitEcho(t, far)
		c.Run("fault", "kill", "worker-1")
		if err := <-drained; err == nil || !strings.Contains(err.Error(), remote) {
			t.Errorf("the drain returned %v, want an error that names the connection to %s", err, remote)
		}
		awaitOutput(c, seen)
	})
	scene("when the new worker dies", func(t *testing.T, far net.Conn) {
		client, err := dialPort(c.Inspect("a").URLs[7000])
		must(t, err)
		defer client.Close()
		upgraded, err := upgradeTo("echo", c.Inspect("a").URLs[8000])
		must(t, err)
		defer upgraded.Close()
		awaitEcho(t, client)
		c.Run("move", "a", "--to", "worker-2")
		awaitEcho(t, far)
		awaitEcho(t, client)
		awaitEcho(t, upgraded)
		c.Run("fault", "kill", "worker-2")
		expectReset(t, "the far end", far)
		expectReset(t, "the client", client)
		expectReset(t, "the client that left HTTP", upgraded)
		awaitOutput(c, seen)
		awaitOutput(c, "inbound ConnectionResetError")
	}, "--interval=0") // No checkpoint holds the last echoes.
}

// Through an egress node a connection is refused, reset and fenced as any other.
func TestEgressTellsTheTruth(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	far := runEchoer(t, c, 2, "--interval=0")
	const probe = `
import errno, socket
print(*(errno.errorcode[socket.socket().connect_ex(to)] for to in [("far.example", 1), ("10.1.2.3", 8000)]))`
	if got := c.Run("exec", "a", "--", "python3", "-c", probe); got != "ECONNREFUSED ECONNREFUSED\n" {
		t.Errorf("a closed port and a private address gave %q, want both refused", got)
	}
	must(t, errors.Join(far[0].SetLinger(0), far[0].Close()))
	awaitOutput(c, "outbound ConnectionResetError")
	awaitEcho(t, far[1])
	c.Checkpoint("a")
	awaitEcho(t, far[1])
	c.Run("fault", "kill", "worker-1")
	awaitGone(c, "worker-1")
	// The old instance's connection is over before the outside hears of the new one.
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8001))
	c.Run("exec", "a", "--", "python3", "-c", `import socket; socket.create_connection(("far.example", 8001))`)
	if _, err := far[1].Write([]byte("x")); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the far end got %v, want a reset", err)
	}
}

func TestWithoutAnEgressNodeThatAnswersAnActorConnectsDirectly(t *testing.T) {
	c := localtest.Start(t, "--workers=2")
	path := config.BundlePath(c.Dir, "worker-1")
	bundle, err := config.Load(path)
	must(t, err)
	bundle.Egress = []string{strings.Replace(bundle.Egress[0], fmt.Sprint(config.EgressPort), "1", 1)}
	must(t, config.WritePrivate(path, bundle.Encode()))
	c.Run("fault", "restart", "worker-1")
	c.AwaitReady()
	far := runEchoer(t, c, 1)[0]
	drained := startDrain(c, "worker-1")
	awaitGone(c, "worker-1")
	awaitEcho(t, far)
	select {
	case err := <-drained:
		t.Fatalf("the drain has returned %v while the connection is forwarded", err)
	default:
	}
	must(t, errors.Join(far.Close(), <-drained))
}

// Every move finds the program in the middle of making or closing some connection.
func TestConnectionsThatBeginDuringAMove(t *testing.T) {
	const dialer = `
import os, socket, threading
def dial():
    while not os.path.exists("stop"):
        with socket.create_connection(("198.51.100.2", 8000), timeout=60) as c:
            c.sendall(b"hello")
            assert c.recv(5, socket.MSG_WAITALL) == b"hello"
threads = [threading.Thread(target=dial) for _ in range(8)]
[t.start() for t in threads]
[t.join() for t in threads]
print("stopped")`
	for _, flag := range []string{"--direct", "--direct=false"} {
		t.Run(flag, func(t *testing.T) {
			c := localtest.Start(t, "--workers=2", flag)
			networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8000))
			c.Run("run", "--name=a", "--", "python3", "-uc", dialer)
			for range 5 {
				c.Run("exec", "a", "--", "sleep", "1.1") // A first packet that was dropped is sent again after a second.
				c.Run("move", "a")
			}
			c.Run("exec", "-d", "a", "--", "touch", "stop")
			awaitOutput(c, "stopped")
			if log, err := c.Command(t.Context(), "logs", "a").CombinedOutput(); err != nil || bytes.Contains(log, []byte("Error")) {
				t.Errorf("a connection has failed (%v):\n%s", err, log)
			}
		})
	}
}

func awaitEcho(t *testing.T, conn net.Conn) {
	t.Helper()
	must(t, conn.SetDeadline(time.Now().Add(localtest.Patience)))
	fmt.Fprint(conn, "x")
	_, err := conn.Read(make([]byte, 1))
	must(t, err)
}

// The program's last write is far larger than the far end has taken when it closes its socket.
func TestAClosedSocketIsFlushedBeforeADrainReturns(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--direct", "--direct=false"} {
		t.Run(flag, func(t *testing.T) { flushClosedSocket(t, localtest.Start(t, "--workers=2", flag), func() {}) })
	}
}

func TestAClosedSocketIsFlushedThroughAMoveAndARestart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--direct", "--lease=5s")
	flushClosedSocket(t, c, func() {
		c.Run("move", "a")
		c.Run("fault", "restart", "worker-1")
		c.AwaitReady()
	})
}

// flushClosedSocket calls closed before the drain, while the far end has read nothing.
func flushClosedSocket(t *testing.T, c *localtest.Cluster, closed func()) {
	l := networktest.Listen(t, c.World.Outside, ":8000")
	defer l.Close()
	c.Run("run", "--name=a", "--node=worker-1", "--", "python3", "-uc", `
import socket, time
c, sent = socket.create_connection(("far.example", 8000), timeout=1), 0
try:
    while True:
        sent += c.send(bytes(65536))
except TimeoutError:
    c.close()
print("sent", sent, "bytes")
time.sleep(600)`)
	far, err := l.Accept()
	must(t, err)
	defer far.Close()
	awaitOutput(c, "sent")
	closed()
	drained := startDrain(c, "worker-1")
	awaitGone(c, "worker-1")
	must(t, far.SetDeadline(time.Now().Add(localtest.Patience)))
	n, err := io.Copy(io.Discard, far)
	must(t, errors.Join(err, <-drained))
	if log := c.Run("logs", "a"); !strings.Contains(log, fmt.Sprint("sent ", n, " bytes")) {
		t.Errorf("%d bytes arrived, but the program says %q", n, log)
	}
}

func TestAGatewayThatStopsLetsItsConnectionsFinish(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	runEchoer(t, c, 0)
	address := c.Inspect("a").URLs[7000]
	client, err := dialPort(address)
	must(t, err)
	talkers := newCrowd(t)
	talkers.talkOn("client", []*net.TCPConn{client})
	first := c.Node("gateway-1").Pid
	must(t, syscall.Kill(first, syscall.SIGTERM))
	c.Eventually(func() error {
		if askOnce(address, "hello") == nil {
			return errors.New("the gateway still takes connections")
		}
		return nil
	})
	c.Run("move", "a")
	talkers.awaitAll(c)
	talkers.end()
	c.Eventually(func() error { return askOnce(address, "to the next gateway") })

	// One that is killed must not end them in good order.
	client, err = dialPort(address)
	must(t, err)
	defer client.Close()
	awaitEcho(t, client)
	c.Run("fault", "restart", "gateway-1")
	expectReset(t, "the client", client)
}

// The source is cut off while the target rebuilds the last cut. A try that misses that moment must keep the connections too.
func TestConnectionsSurviveAMoveThatTheLeaderHasToFinish(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--direct", "--workers=2")
	far := runEchoer(t, c, 1)[0]
	client, err := dialPort(c.Inspect("a").URLs[7000])
	must(t, err)
	defer client.Close()
	c.Run("exec", "a", "--", "sh", "-c", `python3 -c 'import os, time; m = os.urandom(1 << 20) * 200; open("full", "w"); time.sleep(1000)' >/dev/null 2>&1 &
		until [ -e full ]; do sleep 0.1; done`)
	c.Checkpoint("a")
	logged := func(node, text string) int {
		log, err := os.ReadFile(filepath.Join(c.Dir, "logs", node+".log"))
		must(t, err)
		return bytes.Count(log, []byte(text))
	}
	for range 3 {
		source, moved := c.Inspect("a").Node, make(chan error, 1)
		cuts := logged(source, "kind=cut")
		go func() {
			_, err := c.Try("move", "a")
			moved <- err
		}()
		for logged(source, "kind=cut") == cuts && len(moved) == 0 {
			time.Sleep(2 * time.Millisecond)
		}
		c.Run("fault", "isolate", source, "--from=store")
		began := time.Now()
		err := <-moved
		t.Log("the move took", time.Since(began), "more:", err)
		c.Run("fault", "heal", source)
		awaitEcho(t, far)
		awaitEcho(t, client)
		if c.AwaitReady(); logged("controller-1", "finish")+logged("controller-2", "finish")+logged("controller-3", "finish") > 0 {
			return
		}
	}
}
