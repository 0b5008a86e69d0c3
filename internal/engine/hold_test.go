package engine_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// It is not parallel, as all trees share the process that it kills.
func TestAHoldThatItsTracerDropsIsNoticedAndHarmless(t *testing.T) {
	a := enginetest.New(t)
	out := a.Start("sh", "-c", "echo running; read -r line")
	out.Expect("running\n")
	_, err := a.TryCut(engine.CutOptions{Hold: true}, false)
	must(t, errors.Join(err, a.Tree.CheckHeld()))

	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", a.Sandbox.Pid()))
	must(t, err)
	tracer, err := strconv.Atoi(string(regexp.MustCompile(`TracerPid:\s*([1-9]\d*)`).FindSubmatch(status)[1]))
	must(t, errors.Join(err, unix.Kill(tracer, unix.SIGKILL)))
	if a.Tree.CheckHeld() == nil {
		t.Error("the tree still counts as held")
	}
	must(t, a.Tree.Resume())
	a.Cut()
	out.Send("\n")
	out.Succeed()
}
