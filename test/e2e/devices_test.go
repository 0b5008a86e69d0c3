package e2e

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/devnum"
)

const holdsADatabase = `
import sqlite3, time
db = sqlite3.connect("/app/notes.db")
db.execute("create table notes(text)")
db.commit()
open("/opt/own", "w").close()
time.sleep(600)
`

// All workers of a local cluster share a kernel, where no two copies of an actor can have the same device numbers.
func TestDeviceNumbersStayOnOneKernel(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "3")
	c.Run("run", "--name", "a", "--", "python3", "-c", holdsADatabase)
	look := []string{"exec", "a", "--", "stat", "-c", "%n %d:%i", "/", "/app/notes.db", "/usr/lib", "/usr/bin/env", "/opt/own"}
	var want string
	c.Eventually(func() (err error) { want, err = c.Try(look...); return err })
	for _, step := range []string{"move", "kill", "isolate"} {
		before := c.Inspect("a")
		if c.Checkpoint("a"); step == "move" {
			c.Run("move", "a")
		} else {
			c.Run("fault", step, before.Node)
		}
		c.Await("a", func(a localtest.Actor) bool { return a.Epoch > before.Epoch && a.State == "running" })
		if got := c.Run(look...); got != want {
			t.Fatalf("after %s:\n%s\nbefore:\n%s", step, got, want)
		}
	}
	if out, err := c.Try("fork", "a", "b"); err == nil || !strings.Contains(out+err.Error(), "/app/notes.db") {
		t.Errorf("a fork beside its parent gave %q, %v", out, err)
	}
}

// The test takes a number out of the pool and keeps it, as other software's mount would. No worker of the machine then has it.
func TestAnActorIsRenumberedOnlyAfterEveryWorkerHasBeenTried(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "sleep", "600")
	dev, err := strconv.ParseUint(strings.TrimSpace(c.Run("exec", "a", "--", "stat", "-c", "%d", "/usr")), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	c.Run("suspend", "a")
	c.Eventually(func() error {
		taken, got, err := devnum.Choose([]uint64{dev}, 0, t.Name())
		if err != nil {
			return err
		} else if got[0] != dev {
			taken.Close()
			return errors.New("the number is still in use")
		}
		t.Cleanup(taken.Close)
		return nil
	})
	before := c.Inspect("a")
	c.Run("resume", "a")
	if after := c.Inspect("a"); after.Epoch < before.Epoch+3 {
		t.Errorf("epoch %d came after %d: not both workers have turned it away", after.Epoch, before.Epoch)
	}
	if events := c.Run("events", "a"); !strings.Contains(events, "other device numbers") || strings.Contains(events, "loss") {
		t.Errorf("its events are:\n%s", events)
	}
}

// A hung worker keeps its copy's device numbers, and under others the lock would not protect the file.
func TestALockedActorWaitsForAHungWorkerOnItsKernel(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "python3", "-c", holdsADatabase)
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "test", "-e", "/opt/own"); return err })
	c.Checkpoint("a")
	before := c.Inspect("a")
	c.Run("fault", "hang", before.Node)
	c.Await("a", func(a localtest.Actor) bool {
		return a.State != "running" && strings.Contains(a.LastError, "the device number of /app/notes.db")
	})
	c.Run("fault", "kill", before.Node)
	c.Await("a", func(a localtest.Actor) bool { return a.Epoch > before.Epoch && a.State == "running" })
}
