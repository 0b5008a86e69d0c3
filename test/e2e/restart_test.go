package e2e

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

var restartRounds = flag.Int("restarts", 1, "how often TestRestartingEveryNodeInTurnCostsNothing restarts each node")

// terminate restarts a node's process as an operator would, and returns once the cluster is whole again.
func terminate(t *testing.T, c *localtest.Cluster, node string) {
	old := c.Node(node).Pid
	must(t, syscall.Kill(old, syscall.SIGTERM))
	c.Eventually(func() error {
		if pid := c.Node(node).Pid; pid == old || pid == 0 {
			return fmt.Errorf("%s has no new process", node)
		}
		return nil
	})
	c.AwaitReady()
}

// followCount runs a stet command until ctx ends. It must print 1, 2, 3 and so on, and the result counts those lines.
func followCount(ctx context.Context, t *testing.T, c *localtest.Cluster, clients *sync.WaitGroup, args ...string) *atomic.Int64 {
	cmd := c.Command(ctx, args...)
	cmd.Stderr = os.Stderr // It says why it has ended.
	out, err := cmd.StdoutPipe()
	must(t, errors.Join(err, cmd.Start()))
	var last atomic.Int64
	clients.Go(func() {
		for lines := bufio.NewScanner(out); lines.Scan() && ctx.Err() == nil; {
			if want := strconv.FormatInt(last.Add(1), 10); lines.Text() != want && ctx.Err() == nil && !t.Failed() {
				t.Errorf("%s printed %q, want %s", args[0], lines.Text(), want)
			}
		}
		if err := cmd.Wait(); ctx.Err() == nil {
			t.Errorf("%s has ended: %v", args[0], err)
		}
	})
	return &last
}

// A gateway and an egress node wait for their connections to end, so theirs are ended first. All else stays open.
func TestRestartingEveryNodeInTurnCostsNothing(t *testing.T) {
	t.Parallel()
	const (
		count  = "import itertools, time\nfor n in itertools.count(1): print(n, flush=True); time.sleep(0.05)"
		bridge = `
import os, socket, threading
c = socket.create_connection(("far.example", 8001))
def up():
    while data := os.read(0, 65536): c.sendall(data)
    c.shutdown(socket.SHUT_WR)
threading.Thread(target=up).start()
while data := c.recv(65536): os.write(1, data)`
	)
	c := localtest.Start(t, "--workers", "2")
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8001))
	runEchoer(t, c, 0)
	agent := startAgent(t, c, "c", "worker-1", 500*time.Millisecond)
	c.Run("run", "--name", "b", "--node", "worker-2", "--interval", "500ms", "--", "python3", "-c", count)

	var clients sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer clients.Wait()
	defer stop()
	progress := []*atomic.Int64{
		followCount(ctx, t, c, &clients, "logs", "-f", "b"),
		followCount(ctx, t, c, &clients, "exec", "b", "--", "python3", "-c", count),
	}
	for _, call := range []string{"exec a -- true", "checkpoint b", "inspect a", "ls"} {
		done := new(atomic.Int64)
		progress = append(progress, done)
		clients.Go(func() {
			for ; timers.Sleep(ctx, 100*time.Millisecond) == nil; done.Add(1) {
				if _, err := c.Try(strings.Fields(call)...); err != nil {
					t.Errorf("%s: %v", call, err)
				}
			}
		})
	}
	restart := func(node string) {
		t.Log(time.Now().Format(time.TimeOnly), "restarting", node)
		terminate(t, c, node)
		for _, p := range progress {
			before := p.Load()
			c.Eventually(func() error {
				if p.Load() == before && !t.Failed() {
					return fmt.Errorf("client %d has stood still since the restart of %s", slices.Index(progress, p), node)
				}
				return nil
			})
		}
		for _, name := range []string{"a", "b", agent.Name} {
			if a := c.Inspect(name); a.Epoch != 1 || t.Failed() {
				t.Fatalf("after the restart of %s: %+v", node, a)
			}
		}
	}

	for range *restartRounds {
		talkers := newCrowd(t)
		talkers.talkInbound(c.Inspect("a").URLs, 0)
		client, err := dialPort(c.Inspect("a").URLs[7000])
		must(t, err)
		talkers.talk("inbound", client, client.CloseWrite, client, 20_000, 10*time.Millisecond, false)
		talkers.talkToCommand(c, "python3", "-c", bridge)
		talkers.awaitAll(c)
		for _, node := range []string{"store-1", "controller-1", "worker-1", "store-2", "controller-2", "worker-2", "store-3", "controller-3"} {
			restart(node)
			talkers.awaitAll(c)
		}
		talkers.end()
		client.Close()
		restart("egress-1")
		restart("gateway-1")
		must(t, agent.FirstAnswer(ctx))
	}
	must(t, agent.Check(ctx))
}
