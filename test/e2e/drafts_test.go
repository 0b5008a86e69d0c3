package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/archive"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/fileop"
	"github.com/stet-run/stet/internal/host/fileop/names"
)

// The two commands are those of a copy and an upload, whose input never ends.
func TestARestartRemovesTheDraftsOfWhatItCutsShort(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sh", "-c", "echo tree/.s* tree/* >seen; rm -f end; until [ -e end ]; do sleep 0.05; done")
	c.Run("exec", "a", "--", "sh", "-c", "mkdir tree; touch tree/kept")
	var begun strings.Builder
	p := archive.NewPacker(&begun)
	must(t, p.AddText("scripts/"+names.CopyStages, "./stage\x00"))
	must(t, p.AddText("stage/big", strings.Repeat("x", 4<<20)))
	awaitFiles := func(want int) {
		c.Eventually(func() error {
			if got := strings.Fields(c.Run("exec", "a", "--", "sh", "-c", "find tree -type f; :")); len(got) != want {
				return fmt.Errorf("the files are %q", got)
			}
			return nil
		})
	}
	for _, before := range []func(){
		func() {},
		func() { c.Run("suspend", "a") },
		func() {
			_, _ = c.Try("exec", "a", "--", "touch", "end") // The exit may cut it short.
			c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
		},
	} {
		ctx, leave := context.WithCancel(t.Context())
		rest, end := io.Pipe()
		for _, e := range []client.Exec{
			{Args: archive.Delivery("scripts"), Env: []string{names.CopyEnv("scripts")}},
			{Args: fileop.Op{Kind: fileop.Write, Path: "upload"}.Args()},
		} {
			e.Actor, e.Dir, e.Stdin = "a", "tree", io.MultiReader(strings.NewReader(begun.String()[:1<<20]), rest)
			go c.Client().Exec(ctx, e) //nolint:errcheck // The restart ends it.
		}
		awaitFiles(4)
		c.Run("exec", "a", "--", "sh", "-c", "until rm seen; do sleep 0.05; done")
		before()
		c.Run("restart", "a")
		awaitFiles(1)
		if seen := c.Run("exec", "a", "--", "sh", "-c", "until [ -s seen ]; do sleep 0.05; done; cat seen"); seen != "tree/.s* tree/kept\n" {
			t.Errorf("the program began beside %s", seen)
		}
		leave()
		end.Close()
	}
	c.Run("exec", "a", "--", "test", "-e", "tree/kept")
}

// The actor's own mv renames the files of the first directory, and then waits for ever.
func TestARestartFinishesACopyThatHasBegunToRename(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	const stallingMove = `#!/bin/sh
[ ! -e /app/moved ] || { touch /app/stalled; exec sleep infinity; }
touch /app/moved; exec /bin/mv "$@"`
	tree := filepath.Join(t.TempDir(), "tree")
	for _, name := range []string{"a/f", "b/f", "b/.g", "b/new/f"} {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(tree, name)), 0o755))
		must(t, os.WriteFile(filepath.Join(tree, name), []byte("new\n"), 0o644))
	}
	const program = `grep -r . tree | LC_ALL=C sort >found; find . -name '.stet*' >>found; /bin/mv found seen; rm -f end; until [ -e end ]; do sleep 0.05; done`
	c.Run("run", "--name", "a", "-e", "PATH=/app/bin:/usr/bin:/bin", "--", "sh", "-c", program)
	await := func(script string) string {
		return c.Run("exec", "a", "--", "sh", "-c", "until "+script+"; do sleep 0.05; done 2>/dev/null")
	}
	c.Run("exec", "a", "--", "sh", "-ec", `mkdir bin; echo "$0" >bin/mv; chmod +x bin/mv`, stallingMove)
	for name, before := range map[string]func(){
		"nothing": func() {},
		"a hangup": func() {
			listed, err := c.Client().Commands(t.Context(), "a")
			must(t, err)
			for _, command := range listed {
				if strings.Contains(strings.Join(command.Args, " "), "tar -x") {
					c.Run("command", "kill", "-s", "HUP", "a", command.Id)
				}
			}
		},
		"an exit": func() {
			_, _ = c.Try("exec", "a", "--", "touch", "end") // The exit may cut it short.
			c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
		},
	} {
		await("rm seen")
		c.Run("exec", "a", "--", "sh", "-ec", "rm -rf tree moved stalled; mkdir -p tree/a tree/b; echo old | tee tree/a/f tree/b/f")
		copied := make(chan struct{})
		go func() {
			defer close(copied)
			_, _ = c.Try("cp", tree, "a:.") // The restart ends it.
		}()
		await("[ -e stalled ]")
		before()
		c.Run("restart", "a")
		if seen := await("cat seen"); seen != "tree/a/f:new\ntree/b/.g:new\ntree/b/f:new\ntree/b/new/f:new\n" {
			t.Errorf("after %s and a restart, the program began beside:\n%s", name, seen)
		}
		<-copied
	}
}

// The actor's own mv waits until the copy has answered its interrupt.
func TestAnInterruptedCopyDoesNotEndBeforeItsRenames(t *testing.T) {
	t.Parallel()
	interruptCopy(t, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) { // The copy would inherit that.
		interruptCopy(t, syscall.SIGHUP)
	}
}

func interruptCopy(t *testing.T, by os.Signal) {
	c := localtest.Start(t, "--workers=1")
	const waitingMove = `#!/bin/sh
touch /app/stalled; until [ -e /app/go ]; do sleep 0.05; done; exec /bin/mv "$@"`
	file := filepath.Join(t.TempDir(), "f")
	must(t, os.WriteFile(file, []byte("new\n"), 0o644))
	c.Run("run", "--name", "a", "-e", "PATH=/app/bin:/usr/bin:/bin", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "sh", "-ec", `mkdir bin; echo "$0" >bin/mv; chmod +x bin/mv`, waitingMove)
	copying := c.Command(t.Context(), "cp", file, "a:.")
	stderr, err := copying.StderrPipe()
	must(t, err)
	must(t, copying.Start())
	c.Run("exec", "a", "--", "sh", "-c", "until [ -e stalled ]; do sleep 0.05; done")
	must(t, copying.Process.Signal(by))
	answer, err := bufio.NewReader(stderr).ReadString('\n')
	must(t, err)
	c.Run("exec", "a", "--", "touch", "go")
	if err := copying.Wait(); err != nil {
		t.Fatalf("it has left its renames behind: %v: %s", err, answer)
	}
	if got := c.Run("exec", "a", "--", "cat", "f"); got != "new\n" {
		t.Errorf("the file has %q", got)
	}
}
