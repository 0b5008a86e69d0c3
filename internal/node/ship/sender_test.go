package ship

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyANarrowLinkEndsTheSendingOfPacksToATarget(t *testing.T) {
	for name, c := range map[string]struct {
		send, between time.Duration
		want          int
	}{
		"a narrow link": {time.Second, 0, 3},
		"a slow store":  {time.Millisecond, 10 * time.Second, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			var pace sendPace
			sent := 0
			for ; sent < 100 && pace.begin(); sent++ {
				time.Sleep(c.send)
				pace.end(1 << 20)
				time.Sleep(c.between)
			}
			if sent != c.want {
				t.Errorf("%s: %d packs were sent, want %d", name, sent, c.want)
			}
		})
	}
}
