package cli_test

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/creack/pty"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func exitCode(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	return 0
}

func TestReports(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	for _, verb := range []string{"ls", "events", "fsck"} {
		if got := c.Run(verb, "-o", "json"); got != "[]\n" {
			t.Errorf("%s of nothing: %q", verb, got)
		}
	}
	c.Run("run", "--name", "a", "--interval", "0", "--memory", "512MiB", "--env", "K=a,b=c", "--", "sh", "-c", `echo "$K"; echo warning >&2; exit 3`)
	c.Await("a", func(a localtest.Actor) bool { return a.ExitCode != nil && *a.ExitCode == 3 })

	var got map[string]any
	c.JSON(&got, "inspect", "a")
	for key, want := range map[string]any{
		"name": "", "state": "", "node": "", "epoch": 0.0, "generation": 0.0, "restored_from": 0.0,
		"checkpoint_age_ms": 0.0, "last_error": "", "urls": map[string]any{}, "origins": map[string]any{},
	} {
		if fmt.Sprintf("%T", got[key]) != fmt.Sprintf("%T", want) {
			t.Errorf("%s is %#v, want a %T", key, got[key], want)
		}
	}
	if got["memory_bytes"] != float64(512<<20) || got["interval_ms"] != 0.0 {
		t.Errorf("the limits are lost: %v", got)
	}
	if out := c.Run("logs", "a"); out != "a,b=c\n" {
		t.Errorf("logs: %q", out)
	}
	if out := c.Run("ls"); !strings.Contains(out, "exited (3)") {
		t.Errorf("ls: %q", out)
	}
	if out, err := c.Try("rm", "nobody", "a"); out != "a\n" || err == nil || !strings.Contains(err.Error(), "nobody") {
		t.Errorf("rm: %q, %v", out, err)
	}
}

func TestSavedStates(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	note := func(name, want string) {
		t.Helper()
		if got := c.Run("exec", name, "cat", "note"); got != want+"\n" {
			t.Errorf("%s reads %q, want %q", name, got, want)
		}
	}
	c.Run("run", "--name=a", "--node=worker-1", "--interval=0", "sleep", "infinity")
	c.Run("exec", "a", "sh", "-c", "echo one > note")
	c.Run("checkpoint", "a", "--label=first")
	c.Run("exec", "a", "sh", "-c", "echo two > note")
	var a localtest.Actor
	if c.JSON(&a, "move", "a", "--to=worker-2"); a.Node != "worker-2" {
		t.Errorf("after a move: %+v", a)
	}
	if c.JSON(&a, "suspend", "a"); a.State != "suspended" {
		t.Errorf("after suspend: %+v", a)
	}
	c.Run("resume", "a")
	c.Run("node", "drain", "worker-1")
	note("a", "two")
	c.Run("node", "uncordon", "worker-1")
	c.Run("fork", "a", "b", "--generation=first")
	note("b", "one")
	c.Run("rollback", "a", "first")
	note("a", "one")
	if out := c.Run("history", "a"); !strings.Contains(out, "first") {
		t.Errorf("history: %q", out)
	}
	if out := c.Run("fsck"); strings.Count(out, "whole") != 2 {
		t.Errorf("fsck: %q", out)
	}
	if out, err := c.Try("fsck", ""); err == nil {
		t.Errorf("fsck of an empty name: %q", out)
	}
}

func TestExec(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name=a", "--interval=0", "--env=A=1", "sleep", "infinity")

	input := make([]byte, 8<<20)
	_, _ = rand.Read(input)
	var stderr bytes.Buffer
	cmd := c.Command(t.Context(), "exec", "a", "-i", "-e", "B=2", "--", "sh", "-c", "cat; echo $A $B $PWD >&2; exit 42")
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &stderr
	if out, err := cmd.Output(); exitCode(err) != 42 || !bytes.Equal(out, input) || stderr.String() != "1 2 /app\n" {
		t.Errorf("%d bytes, %q, %v", len(out), &stderr, err)
	}
	if out := c.Run("exec", "a", "--", "printf", "%s|", "-o", "--", ""); out != "-o|--||" {
		t.Errorf("arguments arrived as %q", out)
	}

	cmd = c.Command(t.Context(), "exec", "a", "sh", "-c", "trap 'exit 7' TERM; echo ready; while sleep 0.05; do :; done")
	out, err := cmd.StdoutPipe()
	must(t, errors.Join(err, cmd.Start()))
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, errors.Join(err, cmd.Process.Signal(syscall.SIGTERM)))
	if err := cmd.Wait(); exitCode(err) != 7 {
		t.Errorf("after SIGTERM: %v", err)
	}

	cmd = c.Command(t.Context(), "exec", "-it", "a", "--", "sh", "-c", `stty size; until [ "$(stty size)" = "40 100" ]; do sleep 0.05; done; echo resized; read x; echo "got $x"`)
	screen, err := pty.StartWithSize(cmd, &pty.Winsize{Rows: 30, Cols: 90})
	must(t, err)
	defer screen.Close()
	lines := bufio.NewReader(screen)
	expect := func(want string) {
		t.Helper()
		if line, err := lines.ReadString('\n'); line != want+"\r\n" {
			t.Fatalf("read %q, %v; want %q", line, err, want)
		}
	}
	expect("30 90")
	must(t, pty.Setsize(screen, &pty.Winsize{Rows: 40, Cols: 100}))
	expect("resized")
	_, err = io.WriteString(screen, "hello\r")
	must(t, err)
	expect("hello")
	expect("got hello")
	must(t, cmd.Wait())
}

func TestAnyUserCanHaveATerminal(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name=a", "--interval=0", "sleep", "infinity")
	if got := strings.TrimSpace(c.Run("exec", "-t", "-u", "1000", "a", "--", "sh", "-c", `stat -c %u:%g "$(tty)"`)); got != "1000:5" {
		t.Errorf("the terminal belongs to %s", got)
	}
}

func TestCopy(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	src, dest := filepath.Join(t.TempDir(), "src"), t.TempDir()
	const odd = `-a $(b) \n*é`
	must(t, errors.Join(os.MkdirAll(src+"/sub", 0o750), os.WriteFile(src+"/sub/"+odd, []byte("data"), 0o741), os.Symlink("sub/"+odd, src+"/link")))
	c.Run("run", "--name=a", "--interval=0", "--copy", src, "sleep", "infinity")
	wantTree := func(dir string) {
		t.Helper()
		data, err := os.ReadFile(dir + "/link")
		must(t, err)
		link, _ := os.Lstat(dir + "/link")
		if file, _ := os.Stat(dir + "/link"); string(data) != "data" || file.Mode() != 0o741 || link.Mode().IsRegular() {
			t.Errorf("%s: %q with mode %v, behind %v", dir, data, file.Mode(), link.Mode())
		}
	}
	c.Run("cp", "a:/app", dest)
	wantTree(dest + "/app")
	c.Run("cp", "a:.", dest+"/contents")
	wantTree(dest + "/contents")
	c.Run("exec", "a", "--", "ln", "-s", "/app", "/tmp/latest")
	c.Run("cp", "a:/tmp/latest/", dest)
	wantTree(dest + "/latest")
	c.Run("cp", "a:/app/", dest+"/slash")
	wantTree(dest + "/slash")
	c.Run("cp", src, "a:/tmp")
	c.Run("cp", src, "a:/tmp/renamed")
	c.Run("cp", src+"/.", "a:/tmp/src")
	for _, name := range []string{"src", "renamed"} {
		c.Run("cp", "a:/tmp/"+name, dest+"/out-"+name)
		wantTree(dest + "/out-" + name)
	}
	c.Run("cp", src+"/sub/"+odd, "a:"+odd)
	c.Run("cp", "a:"+odd, dest)
	if data, err := os.ReadFile(dest + "/" + odd); string(data) != "data" {
		t.Errorf("one file: %q, %v", data, err)
	}
	for _, bad := range [][2]string{{"a:missing", dest}, {src + "/missing", "a:"}, {src + "/link", "a:/missing/"}, {src, "a:/missing/x"}, {"a:" + odd, dest + "/missing/"}} {
		if _, err := c.Try("cp", bad[0], bad[1]); err == nil || !strings.Contains(err.Error()[strings.Index(err.Error(), "exit status"):], "missing") {
			t.Errorf("cp %q: %v", bad, err)
		}
	}
}

func TestACopyOfAFileThatGrowsIsKeptUnlessItWouldReplaceOne(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name=a", "--interval=0", "--env=PATH=/tmp:/usr/bin:/bin", "sleep", "infinity")
	c.Run("exec", "a", "--", "sh", "-c", `echo one >/tmp/log; printf '#!/bin/sh\nPATH=/usr/bin:/bin tar "$@"; echo "$0: ./log: file changed as we read it" >&2; echo more >>log; exit 1' >/tmp/tar; chmod +x /tmp/tar`)
	dest := t.TempDir() + "/log"
	for _, why := range []string{"the copy is kept", "copy to a new place"} {
		_, err := c.Try("cp", "a:/tmp/log", dest)
		if got, _ := os.ReadFile(dest); err == nil || !strings.Contains(err.Error(), why) || string(got) != "one\n" {
			t.Errorf("want %q, got %v and %q", why, err, got)
		}
	}
}

func TestCopyingInHarmsNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name=a", "--interval=0", "--disk=64MiB", "sleep", "infinity")
	c.Run("exec", "a", "--", "sh", "-c", "mkdir -m 751 to to/sub; echo old >to/sub/data; echo old >to/file; ln -s sub to/link")
	describe := func() string {
		return c.Run("exec", "a", "--", "sh", "-c", "cd to; find . -printf '%p %y %m\\n' | sort; cat file sub/data")
	}
	tree := func(files map[string]int) string {
		dir := t.TempDir()
		for name, size := range files {
			must(t, errors.Join(os.MkdirAll(filepath.Dir(dir+"/"+name), 0o700), os.WriteFile(dir+"/"+name, bytes.Repeat([]byte("n"), size), 0o600)))
		}
		return dir + "/."
	}
	before := describe()
	for why, files := range map[string]map[string]int{
		"in the way: a directory does not replace a file": {"file/a": 1},
		"in the way: a directory does not replace a link": {"link/a": 1},
		"in the way: a file does not replace a directory": {"sub": 1},
		"copy failed": {"file": 1, "new/a": 1, "sub/data": 80 << 20},
	} {
		if _, err := c.Try("cp", tree(files), "a:to"); err == nil || !strings.Contains(err.Error(), why) || describe() != before {
			t.Fatalf("want %q, got %v and:\n%s", why, err, describe())
		}
	}
	c.Run("cp", tree(map[string]int{"file": 1, "it's/new": 1, "sub/data": 2}), "a:to")
	const want = ". d 751\n./file f 600\n./it's d 700\n./it's/new f 600\n./link l 777\n./sub d 751\n./sub/data f 600\nnnn"
	if got := describe(); got != want {
		t.Errorf("got:\n%s", got)
	}
}
