package e2e

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// The program has a conversation under TLS for each argument, PORT:TURNS:SIZE, with so many turns on each connection. It listens at ports
// below 8000, and calls the others. Each message has up to SIZE fresh random bytes, and a hash of all that both sides have ever said.
const converser = `
import hashlib, os, random, socket, ssl, sys, threading
def converse(port, turns, size):
    said, tls = b"", ssl._create_unverified_context()
    server = port < 8000 and socket.create_server(("", port))
    while True:
        raw = server.accept()[0] if server else socket.create_connection(("198.51.100.2", port))
        try:
            c = tls.wrap_socket(raw)
        except OSError:
            if server: # A gateway opens a connection anew if it has had no answer.
                continue
            raise
        with c, c.makefile("rb") as reader:
            for _ in range(turns):
                said = hashlib.sha256(said + reader.read(int.from_bytes(reader.read(4), "big"))).digest()
                assert reader.read(32) == said
                data = os.urandom(random.randrange(size))
                said = hashlib.sha256(said + data).digest()
                c.sendall(len(data).to_bytes(4, "big") + data + said)
for argument in sys.argv[1:]:
    threading.Thread(target=converse, args=map(int, argument.split(":"))).start()
threading.Event().wait()
`

// A conversation is the test's side of one of the converser's.
type conversation struct {
	port, turns, size int
	said              []byte
	heard             atomic.Int64
}

func (v *conversation) add(data []byte) []byte {
	sum := sha256.Sum256(append(v.said, data...))
	v.said = sum[:]
	return v.said
}

func (v *conversation) talkOn(raw net.Conn) error {
	defer raw.Close()
	first := bufio.NewReader(raw)
	if _, err := first.Peek(1); errors.Is(err, syscall.ECONNRESET) && v.port >= 8000 {
		return nil // It was made after the cut, and has carried nothing.
	}
	conn := tls.Server(tunnel.WithBuffered(raw, first), anyTLS())
	for turn := range v.turns {
		data, length := make([]byte, (v.size>>(turn%8))+1), uint32(0)
		_, _ = rand.Read(data)
		_, err := conn.Write(append(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...), v.add(data)...))
		if err = errors.Join(err, binary.Read(conn, binary.BigEndian, &length)); err != nil {
			return err
		}
		data = make([]byte, length+sha256.Size)
		if _, err := io.ReadFull(conn, data); err != nil {
			return err
		} else if !bytes.Equal(v.add(data[:length]), data[length:]) {
			return errors.New("the two ends remember different bytes")
		}
		v.heard.Add(1)
	}
	_, err := io.Copy(io.Discard, raw)
	return err
}

// runConverser returns a function that waits until every conversation has gone on. The test fails if any breaks.
func runConverser(t *testing.T, c *localtest.Cluster, all ...*conversation) (awaitAll func()) {
	args, lanes := []string{"run", "--name=a", "--durable-connections"}, []string{"--", "python3", "-uc", converser}
	next, urls := map[*conversation]func() (net.Conn, error){}, map[int]string{}
	for _, v := range all {
		if lanes = append(lanes, fmt.Sprint(v.port, ":", v.turns, ":", v.size)); v.port < 8000 {
			args, next[v] = append(args, fmt.Sprint("--port=", v.port)), func() (net.Conn, error) { return dialPort(urls[v.port]) }
		} else {
			next[v] = networktest.Listen(t, c.World.Outside, fmt.Sprint(":", v.port)).Accept
		}
	}
	c.Run(append(args, lanes...)...)
	urls = c.Inspect("a").URLs
	var failures sync.Map
	for _, v := range all {
		go func() {
			var err error
			for conn := net.Conn(nil); err == nil; {
				if conn, err = next[v](); err == nil {
					err = v.talkOn(conn)
				}
			}
			failures.Store(v, err)
		}()
	}
	return func() {
		t.Helper()
		for _, v := range all {
			before := v.heard.Load()
			c.Eventually(func() error {
				if err, failed := failures.Load(v); failed {
					t.Fatalf("at port %d, after %d turns: %v\n%s", v.port, v.heard.Load(), err, c.Run("logs", "a"))
				} else if v.heard.Load() < before+2 {
					return fmt.Errorf("port %d is silent", v.port)
				}
				return nil
			})
		}
	}
}

func TestDurableConnectionsOutliveEveryFailover(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	var all []*conversation
	for _, port := range []int{7000, 8000} { // The short ones are nearly always closed, with their last bytes unsent.
		all = append(all, &conversation{port: port, turns: 1 << 30, size: 1000}, &conversation{port: port + 1, turns: 1, size: 1000},
			&conversation{port: port + 2, turns: 1 << 30, size: 2 << 20}, &conversation{port: port + 3, turns: 1, size: 2 << 20})
	}
	awaitAll := runConverser(t, c, all...)
	for _, step := range []string{"kill", "kill kill", "move kill", "restart", "kill"} {
		awaitAll()
		for _, act := range strings.Fields(step) {
			switch c.AwaitReady(); act {
			case "kill":
				killHost(c)
			case "move":
				c.Run("move", "a")
			default:
				c.Run("fault", "restart", c.Inspect("a").Node)
			}
		}
		t.Log(step)
	}
	awaitAll()
}

func TestNothingPassesAroundDurableConnections(t *testing.T) {
	t.Parallel()
	const prober = `
import errno, socket
def reach(kind, port):
    try:
        c = socket.socket(type=kind)
        c.connect(("far.example", port))
        c.send(b"x")
        return c.recv(1).decode()
    except OSError as e:
        return errno.errorcode[e.errno]
print(reach(socket.SOCK_STREAM, 8000), reach(socket.SOCK_STREAM, 1), reach(socket.SOCK_DGRAM, 8000))`
	for flag, want := range map[string]string{"--direct": "ECONNREFUSED", "--direct=false": "x"} {
		t.Run(flag, func(t *testing.T) {
			c := localtest.Start(t, "--workers=1", flag)
			networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8000))
			c.Run("run", "--name=a", "--durable-connections", "--", "sleep", "infinity")
			c.Run("fork", "a", "b")
			c.Run("fault", "restart", "worker-1")
			for _, name := range []string{"a", "b"} {
				if got := c.Run("exec", name, "--", "python3", "-c", prober); got != want+" ECONNREFUSED EHOSTUNREACH\n" {
					t.Errorf("an open port, a closed one and UDP gave %s %q", name, got)
				}
			}
		})
	}
}

// The worker loses the store, and then dies. So all that its actor does meanwhile is taken back.
func TestADurableActorShowsNothingThatAFailoverTakesBack(t *testing.T) {
	t.Parallel()
	const payer = `
import os, socket
c = socket.create_connection(("far.example", 8000))
print("ready")
c.recv(1)
key = os.urandom(16).hex()
print(key)
c.sendall(key.encode())
c.close()
socket.create_connection(("far.example", 8000))`
	c := localtest.Start(t, "--workers=2")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--node=worker-1", "--durable-connections", "--", "sleep", "infinity")
	cmd := c.Command(t.Context(), "exec", "a", "--", "python3", "-uc", payer)
	pipe, err := cmd.StdoutPipe()
	must(t, errors.Join(err, cmd.Start()))
	out := bufio.NewReader(pipe)
	_, errReady := out.ReadString('\n')
	bank, err := l.Accept()
	must(t, errors.Join(errReady, err))
	defer bank.Close()
	c.Run("fault", "isolate", "worker-1", "--from=store")
	fmt.Fprint(bank, "x")
	done, err := l.Accept() // Connecting is no effect, and does not wait.
	must(t, err)
	defer done.Close()
	c.Run("fault", "kill", "worker-1")
	must(t, bank.SetDeadline(time.Now().Add(localtest.Patience)))
	paid, errBank := io.ReadAll(bank)
	shown, err := io.ReadAll(out)
	if err = errors.Join(errBank, err, cmd.Wait()); err != nil || len(paid) != 32 || string(shown) != string(paid)+"\n" {
		t.Errorf("the far end got %q and the command showed %q (%v), want one key", paid, shown, err)
	}
}

// Among them are stalled ones, half-closed ones, some that wait to be accepted, and a command's.
func TestDurableConnectionsOfEveryKindOutliveAFailover(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	talkers := newCrowd(t)
	talkers.talkOn("outbound", runEchoer(t, c, 3, "--durable-connections"))
	talkers.talkInbound(c.Inspect("a").URLs, 3)
	talkers.talkToCommand(c, "cat")
	talkers.awaitAll(c)
	killHost(c)
	talkers.awaitAll(c)
	talkers.end()
}

func TestADurableActorConnectsThroughAFailoverAndIsHeardAfterItsExit(t *testing.T) {
	t.Parallel()
	const caller = `
import select, socket
c = socket.socket()
c.setblocking(False)
c.connect_ex(("far.example", 8000))
print("connecting")
select.select([], [c], [])
c.send(b"hello")`
	c := localtest.Start(t, "--workers=2")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("fault", "kill", "egress-1")
	c.Run("run", "--name=a", "--durable-connections", "--", "python3", "-uc", caller)
	awaitOutput(c, "connecting")
	c.Checkpoint("a")
	killHost(c)
	c.Run("fault", "start", "egress-1")
	must(t, l.(*net.TCPListener).SetDeadline(time.Now().Add(localtest.Patience)))
	far, err := l.Accept()
	must(t, err)
	defer far.Close()
	if got, err := io.ReadAll(far); string(got) != "hello" || err != nil {
		t.Errorf("the far end got %q and %v", got, err)
	}
}

// They are more than a worker decides about at once.
func TestABurstOfDurableConnectionsIsNotRefused(t *testing.T) {
	t.Parallel()
	const caller = `
import socket
all = [socket.socket() for _ in range(400)]
for c in all:
    c.setblocking(False)
    c.connect_ex(("198.51.100.2", 8000))
for c in all:
    c.setblocking(True)
    c.send(b"x")
print(sum(len(c.recv(1)) for c in all))`
	c := localtest.Start(t, "--workers=1")
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8000))
	c.Run("run", "--name=a", "--durable-connections", "--", "sleep", "infinity")
	if got := c.Run("exec", "a", "--", "python3", "-c", caller); got != "400\n" {
		t.Errorf("%q were answered", got)
	}
}

// No generation holds the connection, and its gateway misses a whole instance.
func TestANewDurableConnectionOutlivesTwoFailoversInARow(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	awaitEcho(t, runEchoer(t, c, 1, "--interval=0", "--durable-connections")[0]) // It has started.
	c.Checkpoint("a")
	client, err := dialPort(c.Inspect("a").URLs[7000])
	must(t, err)
	defer client.Close()
	c.Run("fault", "pause", "gateway-1")
	killHost(c)
	c.Checkpoint("a")
	killHost(c)
	c.Run("fault", "resume", "gateway-1")
	awaitEcho(t, client)
}

func TestTheLastBytesOfADurableActorWithoutSocketsOutliveAFailover(t *testing.T) {
	t.Parallel()
	const sender = `
import socket, time
with socket.create_connection(("far.example", 8000)) as c:
    c.sendall(bytes(3_000_000))
print("closed")
time.sleep(1e6)`
	c := localtest.Start(t, "--workers=2")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--durable-connections", "--", "python3", "-uc", sender)
	awaitOutput(c, "closed")
	c.Checkpoint("a")
	killHost(c)
	far, err := l.Accept()
	must(t, err)
	defer far.Close()
	if got, err := io.ReadAll(far); len(got) != 3_000_000 || err != nil {
		t.Errorf("the far end got %d bytes and %v", len(got), err)
	}
}
