package blob

import (
	"testing"
	"time"
)

func TestNoPutIsSentTwiceWhileTheLinkIsBusyOrSlow(t *testing.T) {
	var s spread
	start := time.Now()
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	s.begin(start)
	if s.leftBehind(start, at(60)) {
		t.Error("a put is left behind before any has ended")
	}
	s.end(5 * time.Second)
	if s.leftBehind(start, at(9)) || !s.leftBehind(start, at(11)) {
		t.Error("a put is not left behind at twice the usual time")
	}
	s.begin(at(10))
	if s.leftBehind(start, at(11)) {
		t.Error("a put is sent again while others begin")
	}
}
