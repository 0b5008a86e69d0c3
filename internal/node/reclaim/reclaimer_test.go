package reclaim

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/host/cgroup"
)

// A grower has 100 MiB more at each look.
type grower struct {
	size                  int64
	swaps, braked, spared bool
	reclaim               func(bytes int64)
}

func (g *grower) Resident() (cgroup.Resident, error) {
	g.size += 100 * mib
	return cgroup.Resident{Private: g.size}, nil
}
func (*grower) CPUTime() (time.Duration, error) { return 0, nil }
func (*grower) CutAt() time.Time                { return time.Time{} }
func (g *grower) AllowSwap(on bool) error       { g.swaps = on; return nil }
func (g *grower) Reclaim(bytes int64) error     { g.reclaim(bytes); return nil }
func (g *grower) Brake(on bool)                 { g.braked = on }
func (g *grower) Spare(on bool)                 { g.spared = on }

func TestAShortagesMeasuresEndWithItOrWithTheInstance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, critical := New(None), Host{Pressure: Critical, Swaps: true, SwapRoom: 1 << 40}
		r.host = critical
		var taken int64
		g := &grower{reclaim: func(bytes int64) { taken, r.host.Pressure = taken+bytes, Ample }}
		ctx, end := context.WithCancel(t.Context())
		defer end()
		if err := r.Add(ctx, g); err != nil || !g.swaps {
			t.Fatal("its swap is closed:", err)
		}
		for m := range r.members {
			g.size = 1 << 30
			for range 2 {
				r.step(t.Context(), critical, m)
				time.Sleep(glance)
				synctest.Wait()
			}
			if !g.braked || !g.spared || taken != piece {
				t.Errorf("%d bytes were taken from %+v", taken, g)
			}
			end()
			synctest.Wait()
			if r.step(t.Context(), critical, m); g.braked || g.spared {
				t.Errorf("after its end it is %+v", g)
			}
		}
	})
}
