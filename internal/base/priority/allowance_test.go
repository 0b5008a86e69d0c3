package priority

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRushesLeaveHalfOfTheTimeHoweverTheyFollowEachOther(t *testing.T) {
	const whole, lateness = 10 * time.Second, 5 * time.Millisecond
	for _, c := range []struct{ length, gap, least time.Duration }{
		{whole, 0, whole * 45 / 100},
		{30 * time.Millisecond, time.Microsecond, whole * 45 / 100},
		{5 * time.Millisecond, 15 * time.Millisecond, whole / 4}, // These are never cut short.
	} {
		var a allowance
		var favoured time.Duration
		random, began := rand.New(rand.NewPCG(1, 2)), time.Now()
		for now := began; now.Sub(began) < whole; now = now.Add(c.gap) {
			for end := now.Add(c.length); now.Before(end); {
				on, lasts := a.next(now, true)
				if lasts <= 0 || on && lasts > spurt {
					t.Fatalf("the answer %v lasts %v", on, lasts)
				}
				lasts = min(lasts+time.Duration(random.Int64N(int64(lateness))), end.Sub(now))
				if now = now.Add(lasts); on {
					favoured += lasts
				}
			}
			if on, _ := a.next(now, false); on {
				t.Fatal("a spurt outlasts its rush")
			}
		}
		if favoured < c.least || favoured > whole/2+2*spurt {
			t.Errorf("rushes of %v with gaps of %v are real-time for %v of %v", c.length, c.gap, favoured, whole)
		}
	}
}
