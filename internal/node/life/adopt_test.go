package life

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAnAdoptionCommitsTheCutThatItsUploadHasStored(t *testing.T) {
	n := New("follower", 1)
	n.SetLease(0, "l", time.Hour)
	seen := heads.Head{ID: "a", State: heads.Active, Owner: heads.Owner{Node: "owner", Lease: "l"}, Epoch: 1, Token: "seen"}
	claimed := heads.Head{ID: "a", State: heads.Active, Owner: n.self, Epoch: 2}
	newest := heads.Provisional{Kept: heads.Kept{Generation: 1}, Node: "owner", Epoch: 1}
	earlier := newest
	newest.Manifest.Key, earlier.Manifest.Key = "newest", "earlier"

	n.Submit(0, &Order{Kind: Salvage, ID: "a", Lease: "l", HeadToken: seen.Token})
	for _, r := range []Result{{Head: seen, Provisional: newest}, {Head: claimed}, {Provisional: earlier}} {
		n.Done(0, n.Ready(0).Steps[0], r)
	}
	if s := n.Ready(0).Steps[0]; s.Kind != Adopt || s.Cut.Manifest != earlier.Manifest {
		t.Errorf("the next step is to %s %q", s.Kind, s.Cut.Manifest.Key)
	}
}
