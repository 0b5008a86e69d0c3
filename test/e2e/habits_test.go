package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// awaitScript runs a script in an actor until it prints want.
func awaitScript(c *localtest.Cluster, name, script, want string) {
	c.Eventually(func() error {
		if got, err := c.Try("exec", name, "--", "sh", "-c", script); err != nil || strings.Join(strings.Fields(got), " ") != want {
			return errors.Join(fmt.Errorf("%s printed %q, not %q", script, got, want), err)
		}
		return nil
	})
}

// limitsSeen prints the MiB that Java, Node and free take for the machine's, and the processors by nproc, Python, Node and Java.
const limitsSeen = `java -XshowSettings:system -version 2>java.txt
sed -n 's/.* Memory Limit: \([0-9]*\).00M/\1/p' java.txt; node -p 'process.constrainedMemory() >> 20'; free -m | awk '/Mem/ {print $2}'
nproc; python3 -c 'import os; print(os.cpu_count())'; node -p 'os.cpus().length'; sed -n 's/.*Effective CPU Count: //p' java.txt`

// A Go program keeps its limit on processors open, and reads it again now and then.
const goProcessors = `package main
import ("fmt"; "os"; "runtime"; "time")
func main() { for range time.Tick(20 * time.Millisecond) { os.WriteFile("procs", fmt.Append(nil, runtime.GOMAXPROCS(0)), 0o644) } }`

func TestRuntimesFindTheActorsLimits(t *testing.T) {
	t.Parallel()
	c, dir := localtest.Start(t, "--workers", "2"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(goProcessors), 0o600))
	must(t, exec.CommandContext(t.Context(), "go", "build", "-C", dir, "main.go").Run())
	c.Run("run", "--name", "a", "--memory", "512MiB", "--cpus", "1", "--copy", dir, "--", "./main")
	awaitScript(c, "a", "cat procs", "1")
	c.Run("move", "a")
	awaitScript(c, "a", limitsSeen, "512 512 512 1 1 1 1")
	if runtime.NumCPU() > 2 { // An actor that has all of its worker's processors sees the whole host.
		c.Run("update", "a", "--memory", "700MiB", "--cpus", "2")
		awaitScript(c, "a", limitsSeen+"; cat procs", "700 700 700 2 2 2 2 2")
	}
}

func TestAServerThatACommandLeavesBehindWorks(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	// Each answer follows more output than its pipes hold.
	c.Run("exec", "a", "--", "sh", "-c", `mkfifo ask answer
		nohup sh -ec 'while read line <ask; do head -c 200000 /dev/zero; head -c 200000 /dev/zero >&2; echo $line >answer; done' &`)
	for _, step := range []func(){
		func() {},
		func() { c.Run("move", "a") },
		func() { c.Checkpoint("a"); failOver(c, "a") },
	} {
		step()
		if got := c.Run("exec", "a", "--", "timeout", "60", "sh", "-c", "echo hello >ask; cat answer"); got != "hello\n" {
			t.Fatalf("it answered %q", got)
		}
	}
}

func TestCommandsRunOnceTheirDirectoryIsGone(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "rmdir", "/app")
	if got := c.Run("exec", "a", "--", "sh", "-c", "pwd; rmdir /root"); got != "/root\n" {
		t.Errorf("without /app it ran in %q", got)
	}
	if _, err := c.Try("exec", "-w", "/app", "a", "--", "true"); err == nil {
		t.Error("a command that named the directory ran in another")
	}
	if err := c.Client().Files("a").MakeDir(t.Context(), "relative"); err == nil {
		t.Error("a relative path came to mean another file")
	}
	c.Run("exec", "a", "--", "mkdir", "/app")
	awaitScript(c, "a", "pwd", "/app")
}

func TestACommandHasAHeadStartOnlyInASaturatedActor(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--cpus", "0.2", "--", "sleep", "infinity")
	usual := strings.TrimSpace(c.Run("exec", "a", "--", "nice"))
	if strings.HasPrefix(usual, "-") {
		t.Fatalf("in a quiet actor a command has the nice value %s", usual)
	}
	c.Run("exec", "a", "--", "sh", "-c", "for i in $(seq 16); do (while :; do :; done) & done")
	awaitScript(c, "a", "nice", "-20")
	c.Run("exec", "a", "--", "sh", "-c", "setsid sleep infinity & echo $! >pid")
	c.Run("move", "a")
	awaitScript(c, "a", `cut -d' ' -f19 /proc/$(cat pid)/stat`, usual)
}
