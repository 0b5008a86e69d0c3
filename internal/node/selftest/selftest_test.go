package selftest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"
)

const withoutTool, untilKilled = "selftest-without-a-tool", "selftest-until-killed"

func TestMain(m *testing.M) {
	reexec.Register(withoutTool, func() {
		if err := unix.Mount("/dev/null", os.Args[2], "", unix.MS_BIND, ""); err != nil {
			panic(err)
		}
		fmt.Println(Run(context.Background(), os.Args[1]))
	})
	reexec.Register(untilKilled, func() {
		dir := os.Args[1]
		lock, err := lockOwn(dir, unix.LOCK_EX)
		if err != nil {
			panic(err)
		}
		defer lock.Close()
		a := &actor{id: filepath.Base(dir), dir: filepath.Join(dir, "first")}
		if err := a.start(context.Background()); err != nil {
			panic(errors.Join(err, a.close()))
		}
		fmt.Println(a.sandbox.Pid())
		_, _ = io.Copy(io.Discard, os.Stdin)
	})
	if !reexec.Init() {
		os.Exit(m.Run())
	}
}

// shortDir is for sockets, for which the path of a test's own directory can be too long. It must end up empty.
func shortDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "stet-self-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.Remove(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

func TestAHostThatRunsTheTestsPasses(t *testing.T) {
	if err := Run(t.Context(), shortDir(t)); err != nil {
		t.Error(err)
	}
}

func TestAHostOnWhichNoActorStartsFails(t *testing.T) {
	tool, err := exec.LookPath("mke2fs")
	if err != nil {
		t.Fatal(err)
	}
	cmd := reexec.Command(withoutTool, shortDir(t), tool)
	cmd.SysProcAttr.Unshareflags = unix.CLONE_NEWNS
	if out, err := cmd.CombinedOutput(); err != nil || !strings.HasPrefix(string(out), "start an actor: ") || !strings.Contains(string(out), "mke2fs") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestTheNextRunClearsAwayAKilledOneAndNoOther(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("TMPDIR", shortDir(t))
	dir, err := os.MkdirTemp("", temporaryPrefix)
	check(err)
	cmd := reexec.Command(untilKilled, dir)
	_, err = cmd.StdinPipe()
	check(err)
	out, err := cmd.StdoutPipe()
	check(errors.Join(err, cmd.Start()))
	var pid int
	_, err = fmt.Fscan(out, &pid)
	check(err)
	runs := func() bool {
		_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
		return err == nil
	}
	if err := RunInTemp(t.Context()); err != nil || !runs() {
		t.Errorf("a run has harmed its neighbour, or failed: %v", err)
	}
	check(cmd.Process.Kill())
	_ = cmd.Wait() // It reports the kill.
	check(RunInTemp(t.Context()))
	if runs() {
		t.Error("the killed run's sandbox is left")
	}
}
