package e2e

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// The program fills so many connections at once and closes them. It exits with 0 once the file go is there.
// They count as full once they have taken nothing during many echoes, which a stall of their path would hold up too.
const closer = `
import os, select, socket, sys, time
all = [socket.create_connection(("far.example", 8000)) for _ in range(int(sys.argv[1]))]
echo, quiet = socket.create_connection(("far.example", 8009)), 0
while quiet < 20:
    ready = select.select([], all, [], 0.05)[1]
    for s in ready: s.send(bytes(65536), socket.MSG_DONTWAIT)
    if not ready: echo.send(b"."); echo.recv(1)
    quiet = 0 if ready else quiet + 1
for s in echo, *all: s.close()
print("closed")
while not os.path.exists("go"): time.sleep(0.05)`

func runCloser(t *testing.T, c *localtest.Cluster, count int, flags ...string) []net.Conn {
	l := networktest.Listen(t, c.World.Outside, ":8000")
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8009))
	c.Run(append(append([]string{"run", "--name=a"}, flags...), "--", "python3", "-uc", closer, fmt.Sprint(count))...)
	all := acceptAll(t, l, count)
	awaitOutput(c, "closed")
	return all
}

func acceptAll(t *testing.T, l net.Listener, count int) (all []net.Conn) {
	for range count {
		far, err := l.Accept()
		must(t, err)
		t.Cleanup(func() { far.Close() })
		all = append(all, far)
	}
	return all
}

func letExit(c *localtest.Cluster, name string) localtest.Actor {
	c.Await(name, func(a localtest.Actor) bool {
		_, _ = c.Try("exec", name, "--", "touch", "go") // The program may exit first.
		return a.State == "exited"
	})
	return c.Inspect(name)
}

// expectUnsent lets the program exit. Its code must be its own 0, and a wait must fail exactly if bytes are unsent.
func expectUnsent(t *testing.T, c *localtest.Cluster, name string, want bool) {
	t.Helper()
	if a := letExit(c, name); *a.ExitCode != 0 || a.Unsent != want {
		t.Errorf("%s has exited with %d and unsent %v, want 0 and %v: %s", name, *a.ExitCode, a.Unsent, want, c.Run("events", name))
	}
	if out, err := c.Try("wait", name); strings.TrimSpace(out) != "0" || (err != nil) != want || want && !strings.Contains(err.Error(), "may not have arrived") {
		t.Errorf("a wait gives %q and %v", out, err)
	}
}

func TestAnExitIsNoSuccessIfAFaultHasLostTheLastBytesOfAClosedConnection(t *testing.T) {
	t.Parallel()
	dies := func(c *localtest.Cluster) { c.Checkpoint("a"); killHost(c) }
	for name, row := range map[string]struct {
		direct bool
		count  int
		fault  func(*localtest.Cluster)
	}{
		"direct":                {true, 1, dies},
		"more than a cut saves": {false, 30, dies},
		"during the flush": {true, 1, func(c *localtest.Cluster) {
			_, _ = c.Try("exec", "a", "--", "touch", "go") // The program may exit first.
			before := c.Inspect("a")
			c.Await("a", func(a localtest.Actor) bool { return a.Generation > before.Generation+1 })
			c.Run("fault", "kill", before.Node)
		}},
		"both die": {false, 1, func(c *localtest.Cluster) {
			c.Checkpoint("a")
			own := c.Inspect("a").Node
			c.Run("fault", "kill", own)
			c.Run("fault", "restart", "egress-1")
			awaitGone(c, own)
		}},
		"its egress node dies": {false, 1, func(c *localtest.Cluster) {
			must(t, syscall.Kill(c.Node("egress-1").Pid, syscall.SIGKILL))
			c.Await("a", func(localtest.Actor) bool { return strings.Contains(c.Run("events", "a"), "may not have reached") })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--workers=2", "--lease=5s", fmt.Sprint("--direct=", row.direct))
			all := runCloser(t, c, row.count)
			row.fault(c)
			for _, far := range all {
				go io.Copy(io.Discard, far) //nolint:errcheck // The exit waits for those that were saved.
			}
			expectUnsent(t, c, "a", true)
		})
	}
}

func TestLostLastBytesFollowTheirActorAndNoFork(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s", "--direct")
	runCloser(t, c, 1)
	c.Checkpoint("a")
	killHost(c)
	c.Run("fault", "restart", c.Inspect("a").Node)
	c.AwaitReady()
	c.Run("suspend", "a")
	c.Run("resume", "a")
	c.Run("fork", "a", "b")
	expectUnsent(t, c, "a", true)
	expectUnsent(t, c, "b", false)
	c.Await("a", func(localtest.Actor) bool { return strings.Contains(c.Run("feed", "-o=json"), `"unsent":true`) })
	if _, err := c.Try("restart", "a", "--", "/missing"); err == nil {
		t.Error("a restart without a program has succeeded")
	}
	expectUnsent(t, c, "a", true)
	c.Run("restart", "a", "--", "sh", "-c", "sleep 1")
	expectUnsent(t, c, "a", false)
}

func TestAnExitIsASuccessIfTheLastBytesHadLeftBeforeTheCut(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s", "--direct")
	far := runCloser(t, c, 1)[0]
	c.Checkpoint("a")
	_, err := io.Copy(io.Discard, far)
	must(t, err)
	must(t, far.Close()) // That acknowledges all at once.
	c.Checkpoint("a")
	killHost(c)
	expectUnsent(t, c, "a", false)
}

func TestAnExitIsNoSuccessIfItsFarEndStopsReading(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--direct", "--direct=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--workers=1", "--lease=5s", flag)
			runCloser(t, c, 1)
			expectUnsent(t, c, "a", true)
		})
	}
}

// The far end may greet the program. Then its path is cut, and the program sends a few bytes and closes.
func TestAShortLastMessageCountsUnlessItMayBeAGoodbye(t *testing.T) {
	t.Parallel()
	const program = `
import os, socket, sys, time
def wait(name):
    while not os.path.exists(name): time.sleep(0.05)
c = socket.create_connection(("far.example", 8000))
if sys.argv[1] == "true": c.recv(9)
print("connected")
wait("send")
if sys.argv[2] == "true": c.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 1) # No packet then gets past the worker.
c.send(b"pay 5")
c.close()
print("closed")
wait("go")`
	for _, direct := range []bool{true, false} {
		for _, greets := range []bool{true, false} {
			t.Run(fmt.Sprintf("direct %v, greets %v", direct, greets), func(t *testing.T) {
				t.Parallel()
				c := localtest.Start(t, "--workers=2", "--lease=5s", fmt.Sprint("--direct=", direct))
				l := networktest.Listen(t, c.World.Outside, ":8000")
				c.Run("run", "--name=a", "--", "python3", "-uc", program, fmt.Sprint(greets), fmt.Sprint(direct))
				far := acceptAll(t, l, 1)[0]
				if greets {
					fmt.Fprint(far, "hello")
				}
				awaitOutput(c, "connected")
				if !direct {
					c.Run("fault", "pause", "egress-1")
				}
				c.Run("exec", "a", "--", "touch", "send")
				awaitOutput(c, "closed")
				if direct {
					c.Checkpoint("a")
					killHost(c)
				} else {
					c.Run("fault", "kill", "egress-1")
				}
				expectUnsent(t, c, "a", !greets)
			})
		}
	}
}
