//go:build known

package e2e

import "testing"

func TestKnownALockedActorDoesNotLeaveAHungWorkerOnItsKernel(t *testing.T) {
	if _, _, after := hangALockedActor(t); after.State != "running" {
		t.Error(after.LastError)
	}
}
