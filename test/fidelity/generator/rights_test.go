package generator

import (
	_ "embed"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

//go:embed testdata/rights.py
var rights string

// documentedHolds matches the refusals that the manual gives for what those families do. That type is a POSIX queue's.
var documentedHolds = regexp.MustCompile("IPC namespace|type 0x19800202|debugger|restricts such sockets|no order of forks")

// A family that is saved once must come back as it was, and be saved again. No trial stands in for that here.
func TestWhatIsHeldOutlastsTheRightsThatMadeIt(t *testing.T) {
	eachNestingSeed(t, func(t *testing.T, a *enginetest.Actor, seed uint64) {
		family := a.Start("python3", "-c", rights, fmt.Sprint(seed))
		family.Expect("ok\n")
		ask(family, "\n", "ok\n")
		t.Log(family)
		_, err := a.TryCut(engine.CutOptions{}, true)
		if refusal, ok := errors.AsType[*tracee.UnsupportedError](err); ok && documentedHolds.MatchString(refusal.What) {
			t.Skip(refusal)
		} else if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			a.Failover()
			ask(family, "\n", "ok\n")
			a.Cut()
		}
		if strings.Contains(family.String(), "FAIL") {
			t.Error(family)
		}
	})
}
