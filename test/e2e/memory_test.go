package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestCommandsAreKilledForMemoryBeforeTheProgram(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--memory", "256MiB", "--", "python3", "-c", `
import os, time
context = b"x" * (100 << 20)
open("ready", "w")
while not os.path.exists("grow"): time.sleep(0.1)
context *= 4`)
	c.Run("exec", "a", "--", "sh", "-c", `until [ -e ready ]; do sleep 0.1; done
(until [ -e go ]; do sleep 0.1; done
 for i in $(seq 12); do python3 -c 'import time; part = b"y" * (20 << 20); time.sleep(1e6)' & done) >/dev/null 2>&1 &`)
	c.Run("move", "a") // The pool's parent is restored.
	epoch := c.Inspect("a").Epoch
	_, _ = c.Try("exec", "a", "--", "touch", "go") // It may be a victim itself.
	says := func(text string) func() error {
		return func() error {
			if events := c.Run("events", "a"); !strings.Contains(events, text) {
				return fmt.Errorf("the events lack %q:\n%s", text, events)
			}
			return nil
		}
	}
	c.Eventually(says("it reached its --memory of 256 MiB, and the kernel killed"))
	c.Eventually(func() error { _, err := c.Try("checkpoint", "a"); return err })
	if a := c.Inspect("a"); a.State != "running" || a.Epoch != epoch {
		t.Fatalf("the actor is %+v", a)
	}
	c.Eventually(func() error {
		_, _ = c.Try("exec", "a", "--", "touch", "grow")
		return says("exited with code 137, after running out of memory")()
	})
}
