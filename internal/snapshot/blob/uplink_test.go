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

func TestNodesCodeOnlyForAClientThatGainsByIt(t *testing.T) {
	for name, c := range map[string]struct {
		own, offloaded time.Duration // bytes a second
		least, most    int           // of 2,000
	}{
		"a wide link":   {1e9, 2e9, 0, 0},
		"a narrow link": {10e6, 18e6, 1900, 2000},
		"a slow store":  {20e6, 19e6, 8, 100},
	} {
		var o offload
		now, offloaded := time.Now(), 0
		for range 2000 {
			on, rate := o.begin(now), c.own
			if on {
				rate, offloaded = c.offloaded, offloaded+1
			}
			now = now.Add(4 << 20 * time.Second / rate)
			o.end(now, on, 4<<20)
		}
		if offloaded < c.least || offloaded > c.most {
			t.Errorf("with %s, nodes coded %d uploads", name, offloaded)
		}
	}
}
