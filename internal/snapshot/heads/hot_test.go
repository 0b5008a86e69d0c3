package heads

import (
	"testing"
	"time"
)

func TestAHeadIsHotByItsBytesASecond(t *testing.T) {
	for name, c := range map[string]struct {
		rate   float64
		length time.Duration
		hot    bool
	}{
		"typical":                       {11 << 20, time.Second, false},
		"typical, and seldom committed": {11 << 20, 30 * time.Second, false},
		"hot":                           {300 << 20, time.Second, true},
		"hot, and seldom committed":     {40 << 20, 2 * time.Minute, true},
	} {
		var h Head
		now := time.Now()
		for range 10 {
			now = now.Add(c.length)
			h.AddChurn(uint64(c.rate * c.length.Seconds()))
			h.Push(Kept{Generation: h.NextGeneration(), CutAt: now})
		}
		if h.Hot(now) != c.hot {
			t.Errorf("%s: it is hot: %v", name, h.Hot(now))
		}
	}
}
