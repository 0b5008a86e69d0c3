package e2e

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// runSteps runs commands that are separated by semicolons.
func runSteps(c *localtest.Cluster, steps string) {
	for step := range strings.SplitSeq(steps, ";") {
		if c.Run(strings.Fields(step)...); strings.Contains(step, "fault restart") {
			c.AwaitReady()
		}
	}
}

func takeUpload(t *testing.T, far net.Conn) {
	t.Helper()
	must(t, far.SetDeadline(time.Now().Add(localtest.Patience)))
	_, err := io.Copy(io.Discard, far)
	must(t, err)
	must(t, far.Close())
}

func TestAnExitIsNoSuccessIfLastBytesAreLostAfterAHandover(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct {
		durable bool
		steps   string
	}{
		"their worker dies":          {false, "move a; fault kill worker-1"},
		"a drain gives them up":      {false, "move a; fault restart worker-2; suspend a; node drain worker-1 --force --timeout=1s; resume a"},
		"a suspension after a drain": {true, "node drain worker-2; node drain worker-1 --force --timeout=1s; suspend a; node uncordon worker-1; resume a"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--workers=2", "--lease=5s", fmt.Sprint("--direct=", !row.durable))
			runCloser(t, c, 1, "--node=worker-1", fmt.Sprint("--durable-connections=", row.durable))
			runSteps(c, row.steps)
			expectUnsent(t, c, "a", true)
		})
	}
}

func TestAnExitIsASuccessIfADrainedHostHasSentTheLastBytes(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{"move a; fault restart worker-1", "suspend a"} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--workers=2", "--lease=5s", "--direct")
			far := runCloser(t, c, 1, "--node=worker-1")[0]
			runSteps(c, steps)
			drained := startDrain(c, "worker-1")
			takeUpload(t, far)
			must(t, <-drained)
			runSteps(c, "fault kill worker-1; resume a")
			expectUnsent(t, c, "a", false)
		})
	}
}

func TestAnExitWaitsForTheLastBytesThatAMoveLeftBehind(t *testing.T) {
	t.Parallel()
	for _, direct := range []string{"--direct=true", "--direct=false"} {
		t.Run(direct, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--workers=2", "--lease=5s", direct)
			far := runCloser(t, c, 1)[0]
			runSteps(c, "move a; fork a b")
			expectUnsent(t, c, "b", false)
			_, _ = c.Try("exec", "a", "--", "touch", "go") // The program may exit first.
			time.Sleep(time.Second)
			takeUpload(t, far)
			expectUnsent(t, c, "a", false)
		})
	}
}

func TestDurableLastBytesOutlastAForcedDrain(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	far := runCloser(t, c, 1, "--durable-connections")[0]
	runSteps(c, "checkpoint a; node drain worker-1 --force --timeout=1s; node uncordon worker-1")
	takeUpload(t, far)
	expectUnsent(t, c, "a", false)
}

// The program sends a piece for each y on its pipe, and closes at any other byte. It can wait for a greeting first.
const pacedCloser = `
import os, socket, sys, time
os.mkfifo("more")
more, s = os.open("more", os.O_RDWR), socket.create_connection(("far.example", 8000))
while os.read(more, 1) == b"y": s.sendall(bytes(100000))
if sys.argv[1] == "true": s.recv(1)
s.close()
print("closed")
while not os.path.exists("go"): time.sleep(0.05)`

// waitsInEgress reports whether the egress node has bytes for port 8000 that are not acknowledged.
func waitsInEgress(t *testing.T, pid int) bool {
	table, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/tcp", pid))
	must(t, err)
	for line := range strings.Lines(string(table)) {
		if f := strings.Fields(line); strings.HasSuffix(f[2], ":1F40") && !strings.HasPrefix(f[4], "00000000:") {
			return true
		}
	}
	return false
}

func TestBytesThatWaitOnlyInAnEgressNodeAreNotLostUnnoticed(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct {
		greets bool
		steps  string
	}{
		"move":     {false, "move a"},
		"restart":  {false, "fault restart worker-1"},
		"both die": {false, "checkpoint a; fault kill worker-1"},
		"greeting": {true, "checkpoint a"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--workers=2", "--lease=5s")
			l := networktest.Listen(t, c.World.Outside, ":8000")
			c.Run("run", "--name=a", "--node=worker-1", "--", "python3", "-uc", pacedCloser, fmt.Sprint(row.greets))
			far, egress, size := acceptAll(t, l, 1)[0], c.Node("egress-1").Pid, int64(0)
			for full := false; !full; size += 100000 {
				if size > 64<<20 {
					t.Fatal("nothing waits in the egress node")
				}
				c.Run("exec", "a", "--", "sh", "-c", "printf y >more")
				if waitsInEgress(t, egress) {
					time.Sleep(500 * time.Millisecond)
					full = waitsInEgress(t, egress)
				}
			}
			if row.greets {
				_, err := far.Write([]byte("h"))
				must(t, err)
			}
			c.Run("exec", "a", "--", "sh", "-c", "printf n >more")
			awaitOutput(c, "closed")
			runSteps(c, row.steps)
			c.Run("fault", "restart", "egress-1")
			if letExit(c, "a").Unsent {
				return
			}
			must(t, far.SetDeadline(time.Now().Add(20*time.Second)))
			if n, err := io.CopyN(io.Discard, far, size); err != nil {
				t.Errorf("%d of %d bytes have arrived behind a success: %v", n, size, err)
			}
		})
	}
}

// runFiller runs a closer that keeps its connection open until the file close is there, and then runs a statement.
func runFiller(t *testing.T, c *localtest.Cluster, statement string) {
	l := networktest.Listen(t, c.World.Outside, ":8000")
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8009))
	later := "print('full')\nwhile not os.path.exists('close'): time.sleep(0.05)\n" + statement + "\nfor s in echo"
	c.Run("run", "--name=a", "--node=worker-1", "--", "python3", "-uc", strings.Replace(closer, "for s in echo", later, 1), "1")
	acceptAll(t, l, 1)
	awaitOutput(c, "full")
}

func TestASuspensionFailsNoExitForASocketThatWasOpen(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	runFiller(t, c, "assert all[0].getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)")
	runSteps(c, "suspend a; resume a; exec a -- touch close")
	expectUnsent(t, c, "a", false)
}

func TestAnExitIsNoSuccessIfItsEgressNodeStaysOutOfReach(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	runCloser(t, c, 1, "--durable-connections")
	egress := c.Node("egress-1").Pid
	must(t, syscall.Kill(egress, syscall.SIGSTOP))
	defer func() { must(t, syscall.Kill(egress, syscall.SIGCONT)) }()
	expectUnsent(t, c, "a", true)
}

func TestAnExitIsNoSuccessIfAForwarderGivesUpLastBytes(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2", "--lease=5s", "--direct")
	runFiller(t, c, "")
	runSteps(c, "move a; exec a -- touch close")
	awaitOutput(c, "closed")
	c.Run("node", "drain", "worker-1", "--force", "--timeout=1s")
	expectUnsent(t, c, "a", true)
}

func TestAnUnconfirmedEndLeavesTheExitCodeAlone(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--durable-connections", "--", "python3", "-uc", pacedCloser, "false")
	far := acceptAll(t, l, 1)[0]
	c.Run("exec", "a", "--", "sh", "-c", "printf y >more")
	_, err := io.CopyN(io.Discard, far, 100000)
	must(t, err)
	egress := c.Node("egress-1").Pid
	must(t, syscall.Kill(egress, syscall.SIGSTOP))
	defer func() { must(t, syscall.Kill(egress, syscall.SIGCONT)) }()
	c.Run("exec", "a", "--", "sh", "-c", "printf n >more")
	awaitOutput(c, "closed")
	runSteps(c, "suspend a; resume a")
	expectUnsent(t, c, "a", true)
}
