package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A stalledCopy is a copy into an actor whose own mv renames the files of the first directory, and then waits for the file "go".
type stalledCopy struct {
	*localtest.Cluster
	t    *testing.T
	tree string
}

func newStalledCopy(t *testing.T) stalledCopy {
	const stallingMove = `#!/bin/sh
if ! mkdir /app/moved 2>/dev/null && mkdir /app/once 2>/dev/null; then
	echo $$ $PPID $(cut -d' ' -f4 /proc/$PPID/stat) >/app/pids; /bin/mv /app/pids /app/stalled
	until [ -e /app/go ]; do sleep 0.05; done
fi
exec /bin/mv "$@"`
	c := stalledCopy{localtest.Start(t, "--workers=1"), t, filepath.Join(t.TempDir(), "tree")}
	for _, name := range []string{"a/f", "b/f", "b/.g", "c/f", "c/new/f"} {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(c.tree, name)), 0o755))
		must(t, os.WriteFile(filepath.Join(c.tree, name), []byte("new\n"), 0o644))
	}
	c.Run("run", "--name", "a", "-e", "PATH=/app/bin:/usr/bin:/bin", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "sh", "-ec", `mkdir bin; echo "$0" >bin/mv; chmod +x bin/mv`, stallingMove)
	return c
}

func (c stalledCopy) sh(script string) string { return c.Run("exec", "a", "--", "sh", "-ec", script) }

// begin returns once the copy has stalled. The file "stalled" then has the pids of its mv, and of that one's parent and grandparent.
func (c stalledCopy) begin() *exec.Cmd {
	c.sh("rm -rf tree moved once stalled go; mkdir -p tree/a tree/b tree/c; echo old | tee tree/a/f tree/b/f tree/c/f")
	copying := c.Command(c.t.Context(), "cp", c.tree, "a:.")
	must(c.t, copying.Start())
	c.sh("until [ -e stalled ]; do sleep 0.05; done")
	return copying
}

func (c stalledCopy) id() (id string) {
	listed, err := c.Client().Commands(c.t.Context(), "a")
	must(c.t, err)
	for _, command := range listed {
		if command.ExitCode == nil && strings.Contains(strings.Join(command.Args, " "), "tar -x") {
			id = command.Id
		}
	}
	return id
}

const (
	showTree  = `grep -r . tree | LC_ALL=C sort; find . -name '.stet*'`
	wholeTree = "tree/a/f:new\ntree/b/.g:new\ntree/b/f:new\ntree/c/f:new\ntree/c/new/f:new\n"
)

func TestACopyThatIsKilledWhileItRenamesIsWholeWhenItsCallerHearsOfThat(t *testing.T) {
	t.Parallel()
	c := newStalledCopy(t)
	for name, kill := range map[string]func(){
		"its mv":          func() { c.sh("read mv inner outer <stalled; kill -9 $mv") },
		"its inner shell": func() { c.sh("read mv inner outer <stalled; kill -9 $inner $mv") },
		"its outer shell": func() { c.sh("read mv inner outer <stalled; kill -9 $outer") },
		"its processes":   func() { c.Run("command", "kill", "-s", "KILL", "a", c.id()) },
		"its command":     func() { c.Run("command", "rm", "a", c.id()) },
	} {
		copying := c.begin()
		kill()
		_ = copying.Wait() // It may fail.
		if seen := c.sh(showTree); seen != wholeTree {
			t.Errorf("a kill of %s leaves:\n%s", name, seen)
		}
	}
}

func TestACopyWhoseCallerIsKilledOverwritesNoLaterWrite(t *testing.T) {
	t.Parallel()
	c := newStalledCopy(t)
	copying := c.begin()
	must(t, copying.Process.Kill())
	_ = copying.Wait()
	c.Eventually(func() error { // The worker has yet to hear that the caller has gone.
		_, err := c.Try("exec", "a", "--", "grep", "new", "tree/c/f")
		return err
	})
	c.sh("echo later | tee tree/b/f tree/c/f; touch go; while find . -name '.stet*' 2>/dev/null | grep .; do sleep 0.05; done")
	if seen := c.sh("cat tree/a/f tree/b/f tree/c/f"); seen != "new\nlater\nlater\n" {
		t.Errorf("the files have %q", seen)
	}
}

// The actor's own tar has the whole stream, and waits for the file "go".
func TestACopyWhoseCallerIsKilledBeforeItsRenamesIsCalledOff(t *testing.T) {
	t.Parallel()
	const stallingTar = `#!/bin/sh
cat >/app/stream; touch /app/stalled
until [ -e /app/go ]; do sleep 0.05; done
PATH=/usr/bin:/bin exec tar "$@" </app/stream`
	c := newStalledCopy(t)
	c.Run("exec", "a", "--", "sh", "-ec", `rm bin/mv; echo "$0" >bin/tar; chmod +x bin/tar`, stallingTar)
	copying := c.begin()
	must(t, copying.Process.Kill())
	_ = copying.Wait()
	c.Eventually(func() error { // The worker has yet to hear that the caller has gone.
		if c.sh(":"); c.id() != "" {
			return errors.New("the copy still runs")
		}
		return nil
	})
	c.sh("touch go")
	if seen := c.sh(showTree); seen != "tree/a/f:old\ntree/b/f:old\ntree/c/f:old\n" {
		t.Errorf("it leaves:\n%s", seen)
	}
}
