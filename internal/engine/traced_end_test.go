package engine_test

import "testing"

func TestAChildThatHasEndedUnderItsParentsTraceIsSaved(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/traced_end.c", "exit", "signal")
}
