//go:build known

package tracee_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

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

// Nothing tells the shield that an errand is still putting a queue back.
func TestKnownASlowErrandOutlastsTheShield(t *testing.T) {
	const errand = 10 * time.Second
	v := startVictim(t, "testdata/victim.c")
	began := time.Now()
	runShielder(t, v, 0)
	if v.check("after the shield"); time.Since(began) < errand {
		t.Errorf("the program ran again after %v, beside an errand of %v", time.Since(began), errand)
	}
}
