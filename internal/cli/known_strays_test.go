//go:build known

package cli_test

import (
	"testing"
	"time"
)

func TestKnownALateUploadIsDeletedThoughItsWorkerDies(t *testing.T) {
	c, empty := uploadLate(t)
	c.Run("fault", "kill", "worker-1")
	c.Run("fault", "start", "worker-1")
	for giveUp := time.Now().Add(45 * time.Second); empty() != nil; time.Sleep(time.Second) {
		if time.Now().After(giveUp) {
			t.Fatal(empty())
		}
	}
}
