//go:build known

package engine_test

import "testing"

// The program is ended by its alarm.
func TestKnownAShutdownDoesNotEndSomeTransfers(t *testing.T) {
	runStories(t, "testdata/waiters.c", "pwritev2")
}
