//go:build known

package tracee_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/moby/sys/reexec"
)

func TestKnownAKilledDeputyFailsAWait(t *testing.T) {
	v := startVictim(t, "testdata/fragile.c")
	for step := 1; step < 30; step++ {
		cmd := reexec.Command("doomed-tracer", strconv.Itoa(v.pid), strconv.Itoa(step), "both")
		cmd.SysProcAttr = nil
		_ = cmd.Run() // It kills its deputy and itself.
		v.awaitUntraced()
		v.check(fmt.Sprint("after request ", step))
	}
}

func TestKnownAnActorOutlivesAllItsHelpers(t *testing.T) {
	if killInAJob(t, "all") {
		t.Error("the program runs on without what the keeper had taken")
	}
}
