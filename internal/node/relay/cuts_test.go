package relay

import (
	"testing"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestAPromotionCoversItsCutAfterAnyNumberOfProvisionalOnes(t *testing.T) {
	const cuts, promoted = 300, 290
	c := &conn{covered: &tunnel.Covered{}}
	for moment := range uint64(cuts) {
		c.noteLocked(noting{moment, moment, moment})
	}
	if c.committedLocked(promoted + 1); c.committed != promoted {
		t.Errorf("the commit of cut %d covers cut %d", promoted, c.committed)
	}
}
