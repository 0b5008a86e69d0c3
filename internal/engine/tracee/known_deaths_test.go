//go:build known

package tracee_test

import "testing"

func TestKnownAKilledServerFailsAWait(t *testing.T) {
	killServerAtEachStep(startVictim(t, "testdata/fragile.c"))
}
