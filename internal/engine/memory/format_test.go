package memory_test

import (
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

func needsFormat4(cut *engine.Cut) bool { return slices.Contains(cut.Needs.VDSO, "stet_format_4") }

// A worker of the release before cuts each attachment from its whole segment, at spare addresses.
func TestOnlyAGrownOrVastAttachmentNeedsFormat4(t *testing.T) {
	for what, want := range map[string]bool{"plain": false, "grown": true, "vast": true} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.StartC("testdata/attached.c", what).Expect("ready\n")
			if needs := needsFormat4(a.Cut()); needs != want {
				t.Errorf("the need for format 4 is %t", needs)
			}
		})
	}
}
