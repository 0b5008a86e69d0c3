package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func fails(t *testing.T, c *localtest.Cluster, want string, args ...string) {
	t.Helper()
	if _, err := c.Try(args...); err == nil || !strings.Contains(err.Error()[strings.Index(err.Error(), "]: "):], want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

// The program prints whatever it finds of the paths, texts and addresses in its arguments.
const prowler = `
import glob, os, socket, sys
paths, texts, addresses = (a.split("\n") for a in sys.stdin.read().split("\0"))
for root in ["", "/proc/1/root", "/run/stet/../..", "/app/../.."]:
    print(*(root + p for p in paths if os.path.exists(root + p)), end="")
files = glob.glob("/proc/*/environ") + glob.glob("/proc/*/cmdline") + glob.glob("/proc/*/mountinfo")
for top in ["/app", "/tmp", "/run", "/dev/shm", "/var/tmp", "/var/lib/stet", "/root", "/home"]:
    files += [os.path.join(d, f) for d, _, names in os.walk(top) for f in names]
for name in files:
    try:
        data = open(name, "rb").read()
    except OSError:
        continue
    print(*(name for t in texts if t.encode() in data), end="")
for address in addresses:
    host, port = address.split(":")
    with socket.socket() as s:
        s.settimeout(5)
        if s.connect_ex((host, int(port))) == 0:
            print(address, end=" ")
`

func TestAnActorReachesNoCredentialNodeOrNeighbour(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1", "--allow", "10.0.0.0/8")
	const secret = "the neighbour's secret"
	c.Run("run", "--name", "neighbour", "--env", "SECRET="+secret, "--", "python3", "-m", "http.server", "8000")
	c.Run("exec", "neighbour", "--", "sh", "-c", `echo "$SECRET" | tee /app/n /tmp/n /dev/shm/n /etc/n`)
	c.Checkpoint("neighbour")
	c.Run("run", "--name", "a", "--", "python3", "-m", "http.server", "9000")

	worker, err := config.Load(config.BundlePath(c.Dir, "worker-1"))
	if err != nil {
		t.Fatal(err)
	}
	paths := []string{c.Dir, "/etc/n", "/dev/fuse", "/dev/loop-control"}
	texts := []string{secret, worker.S3SecretKey, "PRIVATE KEY-"}
	addresses := []string{"127.0.0.1:8000", "198.19.0.2:8000", "198.19.0.1:7305", strings.TrimPrefix(worker.S3Endpoints[0], "https://")}
	var nodes []struct{ Role, Address string }
	c.JSON(&nodes, "node", "ls")
	for _, n := range nodes {
		if n.Role != "gateway" {
			addresses = append(addresses, n.Address)
		}
	}
	prowl := func(lists ...[]string) string {
		var input []string
		for _, list := range lists {
			input = append(input, strings.Join(list, "\n"))
		}
		cmd := c.Command(t.Context(), "exec", "-i", "a", "--", "python3", "-c", prowler)
		cmd.Stdin = strings.NewReader(strings.Join(input, "\x00"))
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return string(out)
	}
	if found := prowl(paths, texts, addresses); found != "" {
		t.Errorf("the actor reaches %s", found)
	}
	// It does find what is its own.
	c.Run("exec", "a", "--", "sh", "-c", "echo mine > /tmp/own")
	c.Eventually(func() error {
		found := prowl([]string{"/app"}, []string{"mine"}, []string{"127.0.0.1:9000"})
		if !strings.HasPrefix(found, "/app") || !strings.Contains(found, "/tmp/own") || !strings.Contains(found, ":9000") {
			return fmt.Errorf("it finds only %q", found)
		}
		return nil
	})
}

func TestACrowdOfProcessesFailsOnlyItsOwnCheckpoints(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "neighbour", "--interval", "20ms", "--", "sh", "-c", "while sleep 0.01; do :; done")
	c.Run("run", "--name", "crowd", "--interval", "0", "--", "sleep", "infinity")
	if err := unix.Prlimit(c.Node("worker-1").Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1600, Max: 1600}, nil); err != nil {
		t.Fatal(err)
	}
	spawn := func(n int) {
		c.Run("exec", "crowd", "--", "sh", "-c", fmt.Sprintf("for i in $(seq %d); do sleep 1000 >/dev/null 2>&1 & echo $! >> pids; done", n))
	}
	spawn(95)
	c.Checkpoint("crowd")
	c.Checkpoint("crowd")
	if open := metric(t, c, "worker-1", "process_open_fds"); open > 800 {
		t.Errorf("the worker holds %v descriptors", open)
	}
	spawn(400)
	for range 5 {
		fails(t, c, "over 100 processes", "checkpoint", "crowd")
	}
	c.Run("exec", "crowd", "--", "sh", "-c", "kill $(cat pids)")
	c.Eventually(func() error { _, err := c.Try("checkpoint", "crowd"); return err })
	if failed := metric(t, c, "worker-1", `stet_actor_checkpoint_failures_total{actor="neighbour"`); failed != 0 {
		t.Errorf("%v checkpoints of the neighbour failed", failed)
	}
}

func TestActorsPastTheirLimitsStayContained(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")

	c.Run("run", "--name", "full", "--disk", "64MiB", "--memory", "64MiB", "--", "sleep", "infinity")
	fails(t, c, "No space left", "exec", "full", "--", "sh", "-c", "cat /dev/urandom > big")
	fails(t, c, "exit status 137", "exec", "full", "--", "python3", "-c", "b'x' * (200 << 20)")
	sum := c.Run("exec", "full", "--", "cksum", "big")
	c.Run("move", "full")
	if got := c.Run("exec", "full", "--", "cksum", "big"); got != sum {
		t.Errorf("the file on the full disk went from %s to %s", sum, got)
	}

	// One size is refused as it is sent, and one only once the file system has taken its share.
	for _, size := range []int{100 << 20, 63 << 20} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "f"), []byte(strings.Repeat("x", size)), 0o600); err != nil {
			t.Fatal(err)
		}
		fails(t, c, "disk", "run", "--name", "large", "--disk", "64MiB", "--copy", dir, "--", "sleep", "infinity")
		fails(t, c, "no actor", "inspect", "large")
	}

	const flood = 40_000_000
	c.Run("run", "--name", "flood", "--", "sh", "-c", fmt.Sprint("yes | head -c ", flood))
	c.Await("flood", func(a localtest.Actor) bool { return a.State == "exited" })
	var marks strings.Builder
	logs := c.Command(t.Context(), "logs", "flood")
	logs.Stderr = &marks
	if out, err := logs.Output(); err != nil || len(out) < 15<<20 || len(out) > 20<<20 || !strings.Contains(marks.String(), "skipped") {
		t.Errorf("%d bytes of output, marked %q: %v", len(out), marks.String(), err)
	}
}

func TestRacingCommandsEachGetARightAnswer(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	race := func(n int, args ...string) (outputs []string) {
		var mu sync.Mutex
		var wg sync.WaitGroup
		for range n {
			wg.Go(func() {
				out, err := c.Try(args...)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					outputs = append(outputs, out)
				} else if !strings.Contains(err.Error(), "exists") {
					t.Error(err)
				}
			})
		}
		wg.Wait()
		return outputs
	}
	if won := race(6, "run", "--name", "a", "--interval", "0", "--", "sleep", "infinity"); len(won) != 1 {
		t.Fatalf("%d runs of one name succeeded", len(won))
	}
	before := c.Checkpoint("a")
	for _, out := range race(20, "checkpoint", "a") {
		words := strings.Fields(out)
		if generation, _ := strconv.ParseUint(words[len(words)-1], 10, 64); generation <= before {
			t.Errorf("after generation %d: %s", before, out)
		}
	}

	c.Run("suspend", "a")
	var resume sync.WaitGroup
	resume.Go(func() { _, _ = c.Try("resume", "a") }) // Either may come first.
	c.Run("rm", "a")
	resume.Wait()
	c.Eventually(func() error {
		if left, _ := filepath.Glob(filepath.Join(c.Dir, "nodes", "worker-*", "actors", "*")); len(left) > 0 {
			return fmt.Errorf("the removed actor left %v", left)
		}
		return nil
	})
}
