//go:build known

package tunnel_test

import (
	"testing"
	"testing/synctest"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// Only their number bounds them, and that follows from a node's descriptors and ports, not from its memory.
func TestKnownManyConnectionsThatEachHoldLittleFillANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams, each = 200, 60 << 10
		places, held := &fair.Places{Total: 4}, 0
		for range streams {
			from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(tunnel.WithBacklogs(t.Context(), places, fair.Lone("greedy")))
			go from.Write(make([]byte, each)) //nolint:errcheck // It may be reset.
			go func() {
				defer to.Reset()
				_, _ = session(t.Context(), from, to, plenty, plenty)
			}()
			if synctest.Wait(); to.Context().Err() == nil {
				held += each
			}
		}
		if room := places.Total * tunnel.Window; held > room {
			t.Errorf("one actor's unread bytes take %d KiB of a node that has room for %d", held>>10, room>>10)
		}
	})
}
