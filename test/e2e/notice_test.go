package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
)

// configure restarts a node with further settings.
func configure(t *testing.T, c *localtest.Cluster, node string, settings ...string) {
	path := config.BundlePath(c.Dir, node)
	bundle, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, append([]byte(strings.Join(settings, "\n")+"\n"), bundle...), 0o600))
	c.Run("fault", "restart", node)
}

// runUnsaved starts actors on a worker that have each written a note since their last checkpoint.
func runUnsaved(c *localtest.Cluster, node string, names ...string) {
	for _, name := range names {
		c.Run("run", "--name", name, "--node", node, "--interval", "0", "--", "sleep", "infinity")
		c.Checkpoint(name)
		c.Run("exec", name, "--", "sh", "-c", "echo work >note")
	}
}

// expectNoLoss waits until those actors run on another worker, with their notes.
func expectNoLoss(t *testing.T, c *localtest.Cluster, from string, names ...string) {
	for _, name := range names {
		c.Await(name, func(a localtest.Actor) bool { return a.State == "running" && a.Node != from })
		if note, details := c.Run("exec", name, "--", "cat", "note"), c.Run("inspect", name); note != "work\n" || strings.Contains(details, "lost its instance") {
			t.Errorf("%s has the note %q:\n%s", name, note, details)
		}
	}
}

// keeperOf returns the process that starts a node's role.
func keeperOf(t *testing.T, c *localtest.Cluster, node string) int {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.Node(node).Pid))
	must(t, err)
	parent, err := strconv.Atoi(strings.Fields(string(stat))[3])
	must(t, err)
	return parent
}

// stopForGood sends a node's process SIGTERM, and waits for its end. No other is started.
func stopForGood(t *testing.T, c *localtest.Cluster, node string) {
	pid := c.Node(node).Pid
	must(t, unix.Kill(keeperOf(t, c, node), unix.SIGSTOP)) // It would start the node again.
	must(t, unix.Kill(pid, unix.SIGTERM))
	c.Eventually(func() error {
		if c.Node(node).Pid == pid {
			return fmt.Errorf("%s still runs", node)
		}
		return nil
	})
}

func TestAContainersStopLosesNoWork(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	configure(t, c, "worker-1", "on-stop: drain")
	runUnsaved(c, "worker-1", "a", "b")
	stopForGood(t, c, "worker-1")
	c.Run("fault", "kill", "worker-1")
	expectNoLoss(t, c, "worker-1", "a", "b")
}

// The only other worker would take four minutes to fetch the actor.
func TestANoticeCallsOffAMoveThatWouldOutlastIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2", "--lease", "5s")
	configure(t, c, "worker-1", "stop-timeout: 6s")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "0", "--", "python3", "-c", "import os, time; held = os.urandom(300 << 20); open('ready', 'w'); time.sleep(1e6)")
	c.Run("exec", "a", "--", "sh", "-c", "until [ -e ready ]; do sleep 0.1; done; echo work >note")
	c.Run("fault", "slow", "worker-2")
	must(t, unix.Kill(c.Node("worker-1").Pid, unix.SIGUSR1))
	c.Await("a", func(a localtest.Actor) bool { return a.Node != "worker-1" })
	c.Run("fault", "kill", "worker-1")
	c.Run("fault", "heal", "worker-2")
	expectNoLoss(t, c, "worker-1", "a")
}

func TestEveryRoleAnswersProbesInPlainHTTP(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	await := func(node, path string, want int) {
		c.Eventually(func() error {
			ns, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", c.Node(node).Pid))
			if err != nil {
				return err
			}
			defer ns.Close()
			prober := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return network.DialFrom(ctx, ns, "tcp", netip.MustParseAddrPort(address))
			}}}
			req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://127.0.0.1:7308"+path, nil)
			must(t, err)
			res, err := prober.Do(req)
			if err != nil {
				return err
			}
			if res.Body.Close(); res.StatusCode != want {
				return fmt.Errorf("%s answers %s with %s", node, path, res.Status)
			}
			return nil
		})
	}
	for _, node := range []string{"store-1", "controller-1", "gateway-1", "egress-1", "worker-1"} {
		configure(t, c, node, "health-listen: 127.0.0.1:7308")
		await(node, "/healthz", http.StatusOK)
		await(node, "/metrics", http.StatusNotFound)
	}
	c.Run("fault", "isolate", "worker-1")
	await("worker-1", "/healthz", http.StatusServiceUnavailable)
	await("worker-1", "/livez", http.StatusOK)
}
