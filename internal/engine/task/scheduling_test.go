package task

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestAPolicyThatTheHostLacksFailsNoRestore(t *testing.T) {
	sleeper := exec.Command("sleep", "600")
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = sleeper.Process.Kill(), sleeper.Wait() }()
	saved := Scheduling{Policy: 99, Nice: 19}
	if err := saved.apply(new(script.Script), &tracee.Thread{Tid: pidns.HostPID(sleeper.Process.Pid)}); err != nil {
		t.Fatal(err)
	}
	if now, err := unix.SchedGetAttr(sleeper.Process.Pid, 0); err != nil || now.Nice != saved.Nice {
		t.Errorf("it has %+v (%v)", now, err)
	}
}
