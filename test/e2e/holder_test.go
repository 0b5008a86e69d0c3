package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// killWorkerAndHolder ends a worker's process and its stet-sockets, once that has a connection to port 8000. The next worker finds neither.
func killWorkerAndHolder(t *testing.T, c *localtest.Cluster, name string) {
	dir := filepath.Join(c.Dir, "nodes", name)
	c.Eventually(func() error {
		if held, _ := os.ReadFile(filepath.Join(dir, "held.json")); !bytes.Contains(held, []byte(`:8000"`)) {
			return fmt.Errorf("the worker has noted %s", held)
		}
		return nil
	})
	must(t, syscall.Kill(c.Node(name).Pid, syscall.SIGSTOP)) // So that it starts no other holder.
	environs, _ := filepath.Glob("/proc/[0-9]*/environ")
	for _, path := range environs {
		if env, _ := os.ReadFile(path); bytes.Contains(env, []byte("STET_SOCKETS="+dir+"/")) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			must(t, syscall.Kill(pid, syscall.SIGKILL))
		}
	}
	c.Run("fault", "restart", name)
}

func TestDurableConnectionsOutliveTheDeathOfTheirWorkerAndItsHolder(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	awaitAll := runConverser(t, c, &conversation{port: 7000, turns: 1 << 30, size: 1000}, &conversation{port: 8000, turns: 1 << 30, size: 1000})
	awaitAll()
	killWorkerAndHolder(t, c, "worker-1")
	c.Await("a", func(a localtest.Actor) bool { return a.Epoch > 1 && a.State == "running" })
	awaitAll()
}

func TestAnExitIsNoSuccessIfItsHolderHasDiedWithAClosedConnection(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	runCloser(t, c, 1)
	killWorkerAndHolder(t, c, "worker-1")
	expectUnsent(t, c, "a", true)
}
