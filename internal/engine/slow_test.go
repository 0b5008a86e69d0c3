package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestASlowedTreeIsCutHeldAndLetGoUnharmed(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/restless.c")
	out.Expect("running\n")
	for n := range 6 {
		release := a.Tree.Slow()
		a.Cut()
		a.Hold()
		if n%2 == 0 { // As when a handover fails.
			must(t, a.Tree.Resume())
		}
		if must(t, release()); n%2 == 1 {
			a.Failover()
		}
	}
	finishRestless(t, out)
}
