package worker

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAnActorIsIdleOnlyAWholeIdleTimeAfterItsLastDeed(t *testing.T) {
	const after = 10 * time.Second
	rapid.Check(t, func(t *rapid.T) {
		var i idleness
		var s sign
		now := time.Unix(1e9, 0)
		deed, looks := now, 0
		for range 100 {
			now = now.Add(after / idleLooks)
			if s.used || s.Connected {
				deed, looks = now, 0 // It may have lasted until now.
			}
			s.used, s.Connected = false, false
			s.CPUTime += time.Millisecond
			kind := rapid.IntRange(0, 30).Draw(t, "deed")
			switch kind {
			case 0:
				s.writes++
			case 1:
				s.Packets++
			case 2:
				s.CPUTime += time.Minute
			case 3:
				s.used = true
			case 4:
				s.Connected = true
			}
			if looks++; kind <= 4 {
				deed, looks = now, 0
			}
			if idle := i.observe(now, s, after); idle && now.Sub(deed) < after || !idle && looks > idleLooks {
				t.Fatalf("idle is %v, %v after the last deed", idle, now.Sub(deed))
			}
		}
	})
}

func TestAJobThatBeginsWhileDozingCallsTheSleepOff(t *testing.T) {
	for _, c := range []struct {
		told, needed time.Duration
		sleeps       bool
	}{{0, 0, true}, {0, time.Minute, false}, {time.Hour, time.Minute, false}, {time.Minute, 51 * time.Second, true}, {time.Minute, 0, true}} {
		var i idleness
		now := time.Now()
		if i.ask(now, c.told); i.wakesInTime(now.Add(9*time.Second), c.needed) != c.sleeps {
			t.Errorf("%+v does not hold", c)
		}
	}
}
