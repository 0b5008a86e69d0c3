package life

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// The actor stands still through each of these steps.
func TestTheTargetOfAMoveIsToldWhatSparesItTwoReadsOfTheHead(t *testing.T) {
	n, cut := New("w", 1), heads.Kept{Generation: 5}
	n.SetLease(0, "l", time.Hour)
	take := func(kind StepKind, r Result) *Step {
		t.Helper()
		steps := n.Ready(0).Steps
		if len(steps) != 1 || steps[0].Kind != kind {
			t.Fatalf("got %+v, want one %s", steps, kind)
		}
		n.Done(0, steps[0], r)
		return steps[0]
	}
	n.Submit(0, &Order{Kind: Prepare, ID: "a", Lease: "l", Epoch: 1, Cut: cut})
	if read := take(Read, Result{Head: heads.Head{Epoch: 1, State: heads.Active}}); read.Epoch != 1 || read.Cut.Generation != 5 {
		t.Errorf("the read before the rebuild is %+v", read)
	}
	take(Rebuild, Result{})
	n.Submit(0, &Order{Kind: Start, ID: "a", Lease: "l", Epoch: 2, HeadToken: "t", Handed: true})
	handed := heads.Head{Epoch: 2, State: heads.Active, Token: "t", Owner: heads.Owner{Node: "w", Lease: "l"}, Unrun: true, Generation: 5, Kept: []heads.Kept{cut}}
	if read := take(Read, Result{Head: handed, Tag: "tag"}); read.Cut.Generation != 0 {
		t.Errorf("the read before the thaw need not ask the store: %+v", read)
	}
	if accept := take(Accept, Result{Head: handed}); accept.Tag != "tag" || accept.Head.Token != "t" {
		t.Errorf("the acceptance is %+v", accept)
	}
}
