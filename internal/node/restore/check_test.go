package restore

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestOnlyThreeQuickLossesForceARepair(t *testing.T) {
	head := func(abandoned bool, ran time.Duration, losses ...time.Duration) heads.Head {
		h := heads.Head{Abandoned: abandoned, Ran: ran}
		for _, at := range losses {
			h.Losses = append(h.Losses, heads.Loss{Ran: at})
		}
		return h
	}
	const s, hour = time.Second, time.Hour
	for name, c := range map[string]struct {
		head heads.Head
		want bool
	}{
		"none":               {head(true, s), false},
		"two":                {head(true, s, s, s), false},
		"without a commit":   {head(true, hour, hour, hour, hour), true},
		"after an early one": {head(true, hour+20*s, s, hour, hour+10*s, hour+20*s), true},
		"far apart":          {head(true, 3*hour, hour, 2*hour, 3*hour), false},
		"a move after three": {head(false, hour, hour, hour, hour), false},
	} {
		if got := keepsFailing(c.head); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
