package e2e

import (
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// startWithMemory starts a cluster of one worker with that setting.
func startWithMemory(t *testing.T, size string) *localtest.Cluster {
	c := localtest.Start(t, "--workers", "1")
	configure(t, c, "worker-1", "memory: "+size)
	return c
}

func TestAnActorThatHasOutgrownEveryWorkerIsResumed(t *testing.T) {
	t.Parallel()
	c := startWithMemory(t, "128MiB")
	c.Run("run", "--name", "a", "--", "python3", "-c", "import time; held = b'stet' * (40 << 20); open('ready', 'w'); time.sleep(1e6)")
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "test", "-e", "ready"); return err })
	c.Run("suspend", "a")
	c.Run("resume", "a")
}

func TestAWorkerIsEmptiedForAnActorThatHasOutgrownAll(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	for _, worker := range []string{"worker-1", "worker-2"} {
		configure(t, c, worker, "memory: 256MiB")
		c.Run("run", "--name", "on-"+worker, "--node", worker, "--", "sleep", "infinity")
	}
	c.Run("run", "--name", "a", "--", "python3", "-c", "import time; held = b'stet' * (70 << 20); open('ready', 'w'); time.sleep(1e6)")
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "test", "-e", "ready"); return err })
	c.Run("suspend", "a")
	for _, worker := range []string{"worker-1", "worker-2"} { // One may have made way already.
		c.Eventually(func() error { _, err := c.Try("move", "on-"+worker, "--to", worker); return err })
	}
	c.Eventually(func() error { _, err := c.Try("resume", "a"); return err })
}

func TestPageCacheIsNotMemoryThatAnActorNeeds(t *testing.T) {
	t.Parallel()
	c := startWithMemory(t, "512MiB")
	// awaitUse waits until the worker counts so many MiB as taken.
	awaitUse := func(least, most int64) {
		c.Eventually(func() error {
			nodes, err := c.Client().Nodes(t.Context())
			for _, n := range nodes {
				if n.Name != "worker-1" {
					continue
				}
				if used := (n.MemoryBytes - n.MemoryFreeBytes) >> 20; n.State == "ready" && n.MemoryBytes == 512<<20 && used >= least && used <= most {
					return nil
				}
				return fmt.Errorf("the worker is %v", n)
			}
			return fmt.Errorf("no worker is listed: %w", err)
		})
	}
	awaitUse(0, 0)
	hold := func(name, size string) {
		c.Run("run", "--name", name, "--interval", "0", "--", "sh", "-c", "dd if=/dev/zero count=1 bs="+size+" | sleep infinity")
	}
	hold("a", "32M")
	awaitUse(24, 48)
	c.Run("exec", "a", "--", "sh", "-c", "head -c 200M /dev/zero >file")
	hold("b", "32M")
	awaitUse(52, 512)
	hold("c", "32M") // The last figures may have been from the middle of the write. Those that show this one are not.
	awaitUse(80, 144)
}
