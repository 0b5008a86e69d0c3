package leader

import (
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/engine/task"
)

func TestAnActorIsNotTakenToNeedSandboxesBecauseItsWorkerOffersThem(t *testing.T) {
	offered := string(task.Features{Flags: []string{"avx2"}, VDSO: []string{"nested_sandboxes"}}.JSON())
	if got := missingFeatures()(usualNeeds()(offered), string(task.Features{}.JSON())); !slices.Equal(got, []string{"avx2"}) {
		t.Errorf("a worker without features lacks %q, want only avx2", got)
	}
}
