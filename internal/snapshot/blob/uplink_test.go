package blob

import (
	"testing"
	"time"
)

func TestOnlyALinkThatStaysSlowIsSparedTheCopies(t *testing.T) {
	var l uplink
	now := time.Now()
	send := func(count int, rate time.Duration) {
		for range count {
			l.begin(now)
			now = now.Add(12 << 20 * time.Second / rate)
			l.end(now, 12<<20)
			now = now.Add(100 * time.Millisecond)
		}
	}
	for range 10 {
		send(1, 30e6) // A node freezes.
		if send(20, 1e9); l.narrow(now) {
			t.Fatal("a wide link counts as narrow")
		}
	}
	if send(12, 120e6); !l.narrow(now) {
		t.Fatal("a link of 1 Gbit/s counts as ample")
	}
	if l.narrow(now.Add(firstRetrial)) {
		t.Fatal("it is not tried again")
	}
}
