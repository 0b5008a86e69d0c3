package peer

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/store/roster"
)

func TestPingsDoNotGrowWithTheStoreAndStillFindTheDead(t *testing.T) {
	for _, size := range []int{12, 400} {
		synctest.Test(t, func(t *testing.T) {
			const near, far = 2, 10
			var mu sync.Mutex
			var m *Mesh
			pings, dead := 0, map[roster.NodeID]bool{}
			m = NewMesh(t.Context(), Config{Node: 1, Stamp: func() uint64 { return 0 }, Lag: func() time.Duration { return 0 }, Ping: func(_ context.Context, to roster.NodeID) {
				mu.Lock()
				defer mu.Unlock()
				pings++
				if m.link(to).expect(); !dead[to] {
					m.answered(m.link(to))
				}
			}})
			defer m.Close()
			during := func(d time.Duration, down bool) int {
				mu.Lock()
				pings, dead[near], dead[far] = 0, down, down
				mu.Unlock()
				time.Sleep(d)
				mu.Lock()
				defer mu.Unlock()
				return pings
			}
			var members []roster.Member
			for id := range size {
				members = append(members, roster.Member{ID: roster.NodeID(id + 1)})
			}
			m.Connect(members)
			m.SetNear([]roster.NodeID{2, 3, 4, 5, 6})
			during(time.Second, false)
			if n := during(100*time.Second, false); n > (5+1)*501 || !m.Steady(far) {
				t.Errorf("%d nodes: %d pings in 100 s, after which one is silent for %v", size, n, m.Silent(far))
			}
			if during(time.Second, true); m.Alive(near) {
				t.Error("a near node's death is not noticed")
			}
			ctx, unwatch := m.Watch(t.Context(), far)
			defer unwatch()
			if during(3*silence, true); ctx.Err() == nil || m.Alive(far) {
				t.Error("a call still waits for a far node that is dead")
			}
			during(time.Hour, true)
			if during(slowestRetry+time.Second, false); !m.Alive(far) {
				t.Error("its return is not noticed")
			}
			if during(time.Duration(2*size)*pingEvery, true); m.Alive(far) {
				t.Error("its death is not noticed without a call")
			}
		})
	}
}
