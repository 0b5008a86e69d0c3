package doctor

import (
	"os"
	"strings"
	"testing"

	"github.com/moby/sys/reexec"
)

func TestMain(m *testing.M) {
	if !reexec.Init() {
		os.Exit(m.Run())
	}
}

func TestAHostThatRunsTheTestsLacksNothing(t *testing.T) {
	for _, r := range Run() {
		if !r.OK && !r.Optional {
			t.Errorf("%s: %s; %s", r.Name, r.Problem, r.Remedy)
		}
	}
}

func TestWhatIsMissingIsNamed(t *testing.T) {
	for name, try := range map[string]func() error{
		"no-such-tool": tools("no-such-tool"),
		"no-such-fs":   fileSystems("no-such-fs"),
		"/dev/no-such": opens("/dev/no-such"),
		"/proc":        idmappedMounts("/proc"),
	} {
		if err := try(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
