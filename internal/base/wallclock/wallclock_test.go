package wallclock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAPromptAnswerThatDiffersCorrectsTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := func(d time.Duration) int64 { return time.Now().Add(d).UnixMilli() }
		for i, step := range []struct {
			presentMs  int64
			took, want time.Duration
		}{
			{in(time.Second), 0, 0},
			{in(-time.Minute), time.Minute, 0},
			{in(time.Hour), time.Millisecond, time.Hour},
			{0, 0, time.Hour},
			{in(-time.Hour), 0, -time.Hour},
			{in(0), 0, 0},
		} {
			if Agree(step.presentMs, time.Now().Add(-step.took)); time.Until(Now()) != step.want {
				t.Errorf("after step %d it is %v ahead, want %v", i, time.Until(Now()), step.want)
			}
		}
	})
}
