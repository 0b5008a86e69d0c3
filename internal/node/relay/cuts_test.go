package relay

import (
	"testing"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestACommitCoversItsCutAfterAnyNumberOfProvisionalOnes(t *testing.T) {
	const cuts, committed = 300, 290
	c := &conn{covered: &tunnel.Covered{}}
	for moment := range uint64(cuts) {
		c.noteLocked(noting{moment, moment, moment})
	}
	if c.committedLocked(committed + 1); c.committed != committed {
		t.Errorf("the commit of cut %d covers cut %d", committed, c.committed)
	}
}
