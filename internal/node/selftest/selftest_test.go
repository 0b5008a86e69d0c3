package selftest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"
)

const withoutTool = "selftest-without-a-tool"

func TestMain(m *testing.M) {
	reexec.Register(withoutTool, func() {
		if err := unix.Mount("/dev/null", os.Args[2], "", unix.MS_BIND, ""); err != nil {
			panic(err)
		}
		fmt.Println(Run(context.Background(), os.Args[1]))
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
