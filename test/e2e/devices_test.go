package e2e

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/engine"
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
	c.Run("fork", "a", "with-database")
	c.Run("exec", "-d", "a", "--", "python3", "-c", "import fcntl, os, signal; fcntl.lockf(os.open('lock', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX); os.mkdir('locked'); signal.pause()")
	awaitScript(c, "a", "ls -d locked", "locked")
	if out, err := c.Try("fork", "a", "b"); err == nil || !strings.Contains(out+err.Error(), "/app/lock") {
		t.Errorf("a fork beside its parent gave %q, %v", out, err)
	}
}

func deviceOfUsr(t *testing.T, c *localtest.Cluster) uint64 {
	dev, err := strconv.ParseUint(strings.TrimSpace(c.Run("exec", "a", "--", "stat", "-c", "%d", "/usr")), 10, 64)
	must(t, err)
	return dev
}

// takeDevice takes a number out of the pool and keeps it, as other software's mount would. No worker of the machine then has it.
func takeDevice(t *testing.T, dev uint64) error {
	taken, got, err := devnum.Choose([]uint64{dev}, 0, t.Name())
	if err != nil {
		return err
	} else if got[0] != dev {
		taken.Close()
		return errors.New("the number is still in use")
	}
	t.Cleanup(taken.Close)
	return nil
}

// The number is taken between the source's end and the target's rebuild. Where the target is quicker, the actor moves again.
func TestAMoveThatLosesADeviceNumberStays(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "sleep", "600")
	c.Eventually(func() (taken error) {
		dev, before := deviceOfUsr(t, c), c.Inspect("a")
		moving, moved := context.WithCancel(t.Context())
		var stranger sync.WaitGroup
		stranger.Go(func() {
			// The overlay is told from the pool's plug by its free blocks.
			var overlay, now unix.Ustat_t
			taken = unix.Ustat(int(dev), &overlay)
			for timers.Sleep(moving, time.Millisecond) == nil {
				if unix.Ustat(int(dev), &now) != nil || max(now.Tfree-overlay.Tfree, overlay.Tfree-now.Tfree) > 1000 {
					break
				}
			}
			taken = errors.Join(taken, takeDevice(t, dev))
		})
		c.Run("move", "a")
		moved()
		stranger.Wait()
		if after := c.Inspect("a"); after.Epoch != before.Epoch+1 || after.Node == before.Node {
			t.Fatalf("from epoch %d on %s it came to epoch %d on %s", before.Epoch, before.Node, after.Epoch, after.Node)
		}
		return taken
	})
	if events := c.Run("events", "a"); !strings.Contains(events, "other device numbers") {
		t.Errorf("its events are:\n%s", events)
	}
}

func TestAnActorIsRenumberedOnlyAfterEveryWorkerHasBeenTried(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "sleep", "600")
	dev := deviceOfUsr(t, c)
	c.Run("suspend", "a")
	c.Eventually(func() error { return takeDevice(t, dev) })
	before := c.Inspect("a")
	c.Run("resume", "a")
	if after := c.Inspect("a"); after.Epoch < before.Epoch+3 {
		t.Errorf("epoch %d came after %d: not both workers have turned it away", after.Epoch, before.Epoch)
	}
	if events := c.Run("events", "a"); !strings.Contains(events, "other device numbers") || strings.Contains(events, "loss") {
		t.Errorf("its events are:\n%s", events)
	}
}

// Another mount of the machine may take the number while it is free. The actor is then told, and the step is repeated.
func TestASandboxsTmpfsKeepsItsDeviceNumber(t *testing.T) {
	t.Parallel()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "bwrap", "--unshare-all", "--bind", "/", "/", "--size", "1048576", "--tmpfs", "/tmp", "python3", "-uc", `
import fcntl, os
f = open("/tmp/f", "w+"); fcntl.lockf(f, fcntl.LOCK_EX)
os.mkfifo("ask"); os.mkfifo("answer"); print("ready")
while open("ask").read():
    with open("answer", "w") as answer: answer.write(str(os.stat("/tmp/f").st_dev))`)
	awaitOutput(c, "ready")
	look := func() (dev uint64, told int) {
		dev, err := strconv.ParseUint(c.Run("exec", "a", "--", "sh", "-c", "echo >ask; cat answer"), 10, 64)
		must(t, err)
		c.Checkpoint("a")
		return dev, strings.Count(c.Run("events", "a"), "other device numbers")
	}
	// With its number taken for good, each worker turns the actor away, but only the first time.
	dev, _ := look()
	c.Run("suspend", "a")
	taken, got, err := devnum.Take([]uint64{dev})
	must(t, err)
	defer taken.Close()
	before := c.Inspect("a")
	c.Run("resume", "a")
	if _, told := look(); got[0] != dev {
		t.Log("another mount was quicker, and may have given the number back")
	} else if told == 0 || c.Inspect("a").Epoch < before.Epoch+3 {
		t.Errorf("after epoch %d, its events are:\n%s", before.Epoch, c.Run("events", "a"))
	}
	for name, step := range map[string]func(){
		"move":       func() { c.Run("move", "a") },
		"suspension": func() { c.Run("suspend", "a"); c.Run("resume", "a") },
	} {
		c.Eventually(func() error {
			was, toldBefore := look()
			step()
			is, told := look()
			if is == was {
				return nil
			} else if t.Logf("a %s has changed the number from %#x to %#x", name, was, is); told == toldBefore {
				t.Fatal("no event says so")
			}
			return errors.New("the number never stays")
		})
	}
}

// A hung worker keeps its copy's device numbers, and under others the lock would not protect the file.
func TestALockedActorWaitsForAHungWorkerOnItsKernel(t *testing.T) {
	t.Parallel()
	c, before, after := hangALockedActor(t)
	if after.State == "running" {
		t.Fatal("it runs with other numbers")
	}
	c.Run("fault", "kill", before.Node)
	c.Await("a", func(a localtest.Actor) bool { return a.Epoch > before.Epoch && a.State == "running" })
}

// hangALockedActor returns once the actor runs elsewhere, or has been refused there.
func hangALockedActor(t *testing.T) (c *localtest.Cluster, before, after localtest.Actor) {
	c = localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "python3", "-c", holdsADatabase)
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "test", "-e", "/opt/own"); return err })
	c.Checkpoint("a")
	before = c.Inspect("a")
	c.Run("fault", "hang", before.Node)
	return c, before, c.Await("a", func(a localtest.Actor) bool {
		if a.State == "running" {
			return a.Epoch > before.Epoch
		}
		return strings.Contains(a.LastError, "the device number of /app/notes.db")
	})
}
