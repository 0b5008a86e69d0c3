package leader

import (
	"context"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestALeaderIsDeposedOnlyIfItGivesNoGrantsAndTheStoreWantsThem(t *testing.T) {
	var deposed []string
	s := Succession{Store: blobtest.NewMemory(), Depose: func(_ context.Context, address string) error {
		deposed = append(deposed, address)
		return nil
	}}
	s.Heard(t.Context(), "during an upgrade", version.Of(0))
	if _, err := s.Store.Put(t.Context(), heads.ConfinedKey, []byte("true"), blob.Condition{}); err != nil {
		t.Fatal(err)
	}
	s.Heard(t.Context(), "upgraded", version.Current)
	s.Heard(t.Context(), "downgraded", version.Of(0))
	if !slices.Equal(deposed, []string{"downgraded"}) {
		t.Errorf("deposed %q", deposed)
	}
}
