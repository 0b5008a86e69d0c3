package doctor

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
)

func TestMain(m *testing.M) {
	if !reexec.Init() {
		os.Exit(m.Run())
	}
}

func TestAHostThatRunsTheTestsLacksNothing(t *testing.T) {
	results := RunWithActor(t.Context())
	if len(results) != len(checks)+1 {
		t.Error("no actor was tried")
	}
	for _, r := range results {
		if r.Fails() {
			t.Errorf("%s: %s; %s", r.Name, r.Problem, r.Remedy)
		}
	}
}

func TestWhatIsMissingIsNamed(t *testing.T) {
	for name, try := range map[string]func() error{
		"no-such-tool": tools("no-such-tool"),
		"no-such-fs":   fileSystems("no-such-fs"),
		"/dev/no-such": opens("/dev/no-such"),
		"/proc":        idmappedMounts(func() []string { return []string{"/proc"} }),
	} {
		if err := try(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

const onOverlay = "doctor-on-an-overlay"

func init() {
	reexec.Register(onOverlay, func() {
		if err := devnum.Guard(func() error { return unix.Mount("overlay", "/etc", "overlay", 0, "lowerdir="+os.Args[1]+":/etc") }); err != nil {
			panic(err)
		}
		for _, r := range Run() {
			fmt.Println(r.Problem)
		}
	})
}

// A container's directories are overlays. Some kernels can map their owners, but none stacks two more on them.
func TestASystemDirectoryOnAnOverlayIsNamed(t *testing.T) {
	cmd := reexec.Command(onOverlay, t.TempDir())
	cmd.SysProcAttr.Unshareflags = unix.CLONE_NEWNS
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "stack two overlays on /etc") {
		t.Errorf("%v: %s", err, out)
	}
}
