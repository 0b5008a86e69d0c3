package restart

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestTagNeverEndsAWaitEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		duration := func(name string, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(most)).Draw(t, name))
		}
		now, timeout := duration("now", 1e5*time.Hour), duration("timeout", 2000*time.Hour)
		later := duration("later", timeout+time.Hour)
		mark := timedTag(now, timeout)
		if late := mark.left(now+later) - (timeout - later); mark == 0 || late < 0 || late >= mark.unit() {
			t.Fatalf("tag %#x is late by %v", mark, late)
		}
	})
}
