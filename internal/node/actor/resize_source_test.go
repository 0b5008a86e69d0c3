package actor

import (
	"testing"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestOnlyAHeadThatARecoveryHasTakenBackHasOlderLimits(t *testing.T) {
	var s, restarted sizing
	file := t.TempDir() + "/" + sourceFile
	s.noteSource(file, heads.Head{Updates: []string{"a", "b"}})
	restarted.firstSource(file, heads.Head{Recovery: "r", Updates: []string{"a"}})
	for name, c := range map[string]struct {
		head  heads.Head
		older bool
	}{
		"taken back":                  {heads.Head{Recovery: "r", Updates: []string{"a"}}, true},
		"taken back to its start":     {heads.Head{Recovery: "r"}, true},
		"recovered whole and updated": {heads.Head{Recovery: "r", Updates: []string{"a", "b", "c"}}, false},
		"written by version 5":        {heads.Head{}, false},
	} {
		if s.newerThan(c.head) != c.older || restarted.newerThan(c.head) != c.older {
			t.Errorf("%s: want %v", name, c.older)
		}
	}
}
