package e2e

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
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
