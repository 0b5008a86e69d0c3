//go:build known

package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
)

// The cut is a minute old, and its worker's clock was two minutes ahead of that of the worker that takes over.
func TestKnownALossIsNotTimedByTwoClocks(t *testing.T) {
	h := snapshot.Head{Epoch: 1, Owner: snapshot.Owner{Node: "w1", Lease: "1"}, Kept: []snapshot.Kept{{Generation: 1, CutAt: time.Now().Add(time.Minute)}}}
	if said := describeLoss("a", h.Loss()); strings.Contains(said, "up to 0s") {
		t.Error(said)
	}
}
