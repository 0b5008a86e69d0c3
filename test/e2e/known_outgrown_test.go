//go:build known

package e2e

import (
	"context"
	"testing"
	"time"
)

func TestKnownAnActorThatHasOutgrownEveryWorkerWaitsForAnEmptyOne(t *testing.T) {
	c := startWithMemory(t, "128MiB")
	c.Run("run", "--name", "small", "--", "sleep", "infinity")
	c.Run("run", "--name", "a", "--", "python3", "-c", "import time; held = b'stet' * (40 << 20); open('ready', 'w'); time.sleep(1e6)")
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "test", "-e", "ready"); return err })
	c.Run("suspend", "a")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if out, err := c.Command(ctx, "resume", "a").CombinedOutput(); err != nil {
		t.Errorf("it does not run where it ran before: %v: %s", err, out)
	}
}
