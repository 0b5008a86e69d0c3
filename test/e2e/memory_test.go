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

// The pages that its fork shares are freed, and come back from a restore as ordinary ones.
func TestWhatARestoreAddsToALimitIsShownAndCharged(t *testing.T) {
	t.Parallel()
	const limit = 136 << 20
	c := localtest.Start(t, "--workers", "2")
	acme := c.Tenant("acme")
	c.Run("quota", "set", "acme", "--memory", "160MiB")
	acme.Run("run", "--name", "a", "--memory", fmt.Sprint(limit), "--", "python3", "-c", `
import mmap, os, time
kept = b"x" * (32 << 20)
freed = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE)
for _ in range(64): freed.write(b"y" * (1 << 20))
freed.madvise(mmap.MADV_FREE)
if os.fork(): open("ready", "w")
time.sleep(1e6)`)
	acme.Run("exec", "a", "--", "sh", "-c", "until [ -e ready ]; do sleep 0.1; done")
	c.Run("move", "acme/a")
	var a struct {
		Usage struct {
			Extra int64 `json:"extra_memory_bytes"`
		}
	}
	if acme.JSON(&a, "inspect", "a"); a.Usage.Extra < 32<<20 || a.Usage.Extra > limit {
		t.Fatalf("%d bytes were added", a.Usage.Extra)
	}
	acme.Run("suspend", "a")
	for _, controller := range []string{"controller-1", "controller-2", "controller-3"} {
		c.Run("fault", "restart", controller)
	}
	if _, err := acme.Try("run", "--name", "b", "--memory", "16MiB", "--", "sleep", "600"); err == nil || !strings.Contains(err.Error(), "quota") {
		t.Errorf("an actor beyond the quota gave %v", err)
	}
	acme.Run("resume", "a")
}

func TestAnActorThatOutgrowsItsWorkerIsMoved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	configure(t, c, "worker-1", "memory: 128MiB")
	configure(t, c, "worker-2", "memory: 1GiB")
	runUnsaved(c, "worker-1", "a", "small")
	c.Run("exec", "a", "--", "sh", "-c", "(dd if=/dev/zero count=1 bs=200M | sleep infinity) >/dev/null 2>&1 &")
	expectNoLoss(t, c, "worker-1", "a")
	if a := c.Inspect("small"); a.Node != "worker-1" {
		t.Errorf("its neighbour has gone to %s", a.Node)
	}
}
