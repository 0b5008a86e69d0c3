package life

import (
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAStoppingNodeTakesOnlyWhatHasBeenHandedToIt(t *testing.T) {
	for name, c := range map[string]struct {
		kind  OrderKind
		owner heads.Owner
		want  error
	}{
		"a start":    {Start, heads.Owner{}, errStopping},
		"a new move": {Prepare, heads.Owner{}, errStopping},
		"a handover": {Start, heads.Owner{Node: "w", Lease: "l"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n := New("w", 1)
			n.SetLease(0, "l", time.Hour)
			n.TurnAway()
			head := heads.Head{Epoch: 1, Owner: c.owner, Token: "t"}
			n.Submit(0, &Order{Kind: c.kind, ID: "a", Lease: "l", Epoch: 1, HeadToken: head.Token})
			ready := n.Ready(0)
			if len(ready.Steps) == 1 && ready.Steps[0].Kind == Read {
				n.Done(0, ready.Steps[0], Result{Head: head})
				ready = n.Ready(0)
			}
			var got error
			if len(ready.Replies) > 0 {
				got = ready.Replies[0].Err
			}
			if !errors.Is(got, c.want) || n.Expects() != (c.want == nil) {
				t.Errorf("got %v, want %v; it expects an actor: %v", got, c.want, n.Expects())
			}
		})
	}
}
