//go:build known

package clustertest

import "testing"

func TestKnownADeathJustBeforeAThawIsToldAsALoss(t *testing.T) {
	if _, loss := loseWorkerBeforeThaw(t); loss != nil {
		t.Errorf("it never ran there, and has the loss %v", loss)
	}
}
