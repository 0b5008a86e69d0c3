package plant

import (
	"slices"
	"testing"

	"github.com/stet-run/stet/test/check/chaos"
	"github.com/stet-run/stet/test/check/judge"
)

func TestEveryPromiseHasABugThatStillApplies(t *testing.T) {
	for p := judge.Durable; p < judge.Promises; p++ {
		if !slices.ContainsFunc(Bugs, func(b Bug) bool { return b.Breaks == p }) {
			t.Errorf("no bug breaks %q", p)
		}
	}
	for _, bug := range All {
		if _, err := bug.patched(t.Context()); err != nil {
			t.Error(err)
		}
		if err := (chaos.Plan{Stories: bug.Stories}).Validate(); err != nil {
			t.Error(err)
		}
	}
}
