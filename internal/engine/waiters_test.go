package engine_test

import "testing"

func TestTheRestOfATransferLeavesAProgramsMappingsAlone(t *testing.T) {
	runStories(t, "testdata/waiters.c", "reserved", "untouched")
}

func TestAWaitingCallDoesNotGoOnWithAnotherFile(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/waiters.c", "write", "rest", "read")
}

func TestACutShortensNoReadThatWaitsForMoreBytes(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/waiters.c", "terminal", "unix", "tcp", "between_bytes")
}

func TestACutRestartsNoTimeoutOfATerminal(t *testing.T) {
	runStories(t, "testdata/waiters.c", "timeout")
}

func TestACutMakesNoSleeperMeetItsFilter(t *testing.T) {
	runStories(t, "testdata/waiters.c", "filtered")
}
