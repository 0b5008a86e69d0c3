package cli_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
)

// The steps of docs/deploy.md for an autoscaling group.
func TestAGroupsWorkerJoinsByItselfUntilTheGroupIsRevoked(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	c.Run("init", "--controllers=127.0.1.1", "--stores=127.0.1.1,127.0.1.2,127.0.1.3")
	token := c.Run("issue", "group", "spot", "127.0.1.1", "--token")
	start := func(cmd *exec.Cmd) *exec.Cmd {
		cmd.Stderr, cmd.Cancel, cmd.WaitDelay = t.Output(), func() error { return cmd.Process.Signal(syscall.SIGTERM) }, localtest.Patience
		must(t, network.Enter(c.World.Host, cmd.Start))
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	node := func(role, name string, flags ...string) {
		start(c.Command(t.Context(), append([]string{role, "--config", config.BundlePath(c.Dir, name), "--dir", filepath.Join(c.Dir, "nodes", name)}, flags...)...))
	}
	machine := func(dir string) *exec.Cmd {
		cmd := c.Command(t.Context(), "worker", "--dir", filepath.Join(c.Dir, "nodes", dir), "--zone", "b")
		cmd.Env = append(cmd.Env, "STET_TOKEN="+token, "STET_DIR="+filepath.Join(c.Dir, dir))
		return cmd
	}
	run := func(cmd *exec.Cmd) (out string, _ error) {
		err := network.Enter(c.World.Host, func() error {
			text, err := cmd.CombinedOutput()
			out = string(text)
			return err
		})
		return out, err
	}
	shows := func(pattern string, args ...string) (match string) {
		t.Helper()
		c.Eventually(func() error {
			out, err := run(c.Command(t.Context(), args...))
			if match = regexp.MustCompile(pattern).FindString(out); err != nil || match == "" {
				return errors.Join(err, fmt.Errorf("%v: want %s in: %s", args, pattern, out))
			}
			return nil
		})
		return match
	}

	worker := start(machine("first")) // It waits for the others.
	node("controller", "controller-1")
	for i := 1; i <= 3; i++ {
		node("store", fmt.Sprint("store-", i), fmt.Sprintf("--listen=127.0.1.%d:7303", i), fmt.Sprintf("--peer-listen=127.0.1.%d:7304", i))
	}
	start(c.Command(t.Context(), "issuer"))
	name := strings.Fields(shows(`spot-\w{10} +worker +ready .*zone b`, "node", "ls"))[0]
	shows("is running", "run", "--name", "a", "--", "sleep", "infinity")
	kept, err := os.ReadFile(filepath.Join(c.Dir, "first", "joined", "worker.yaml"))
	must(t, err)
	if n := strings.Count(string(kept), "BEGIN PRIVATE KEY"); n != 1 || strings.Contains(string(kept), "cluster-keys") {
		t.Errorf("the worker has %d private keys, or the cluster's key", n)
	}

	shows("revoked group spot", "revoke", "group", "spot")
	if out, err := run(machine("second")); err == nil || !strings.Contains(out, "the credentials of group spot are revoked") {
		t.Errorf("a machine with a revoked token: %v: %s", err, out)
	}
	must(t, worker.Process.Signal(syscall.SIGTERM))
	must(t, worker.Wait())
	start(machine("first"))
	shows("generation", "checkpoint", "a")
	shows(`"node": "`+name+`"`, "inspect", "a", "-o", "json")
	shows("a\n", "rm", "a")
}
