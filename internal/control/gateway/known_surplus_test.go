//go:build known

package gateway

import "testing"

func TestKnownALateSurplusReachesAnotherClient(t *testing.T) {
	if got := afterOthers(t, "GET", "\r\n", countedReply("first"), countedReply("another's")); got != "200 its own" {
		t.Error("the next client got ", got)
	}
}
