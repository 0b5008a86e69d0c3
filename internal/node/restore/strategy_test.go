package restore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// The last generations of one that ticks span 40 s, and hold more change than an idle one's.
func TestAnActorIsJudgedIdleByItsLatestCadence(t *testing.T) {
	for _, c := range []struct {
		gapsMs []time.Duration
		want   uint64
	}{
		{[]time.Duration{0, 4700}, 1},
		{[]time.Duration{0, 700, 4700, 4700, 4700}, 4},
		{[]time.Duration{0, 4700, 4700, 4700, 700}, 1},
		{[]time.Duration{0, 60000, 60000, 60000}, 5},
		{[]time.Duration{0, 4700, -60000, 4700}, 1},
	} {
		var h heads.Head
		for _, gap := range c.gapsMs {
			h.Push(heads.Kept{CutAt: h.Latest().CutAt.Add(gap * time.Millisecond)})
		}
		if got := cadence(h); got != c.want {
			t.Errorf("cuts %d ms apart have a cadence of %d s, want %d", c.gapsMs, got, c.want)
		}
	}
}

func TestWhatAnActorWroteBeforeItRestedIsNotRecent(t *testing.T) {
	began, index := time.Now(), format.Index{}
	g := &packstore.Generation{Manifest: format.Manifest{Generation: 3, Packs: map[string]format.PackInfo{}}, Index: index}
	var kept []heads.Kept
	for i, size := range []uint64{1 << 30, 8192, 4096} {
		key, generation := fmt.Sprint(i), uint64(i+1)
		frame := &format.Frame{Ref: format.Ref{Key: key, Length: 1}}
		index["mem/"+key], g.Manifest.Packs[key] = format.Extents{{Range: page.Range{End: size}, Frame: frame}}, format.PackInfo{Generation: generation}
		index[volume.Space] = append(index[volume.Space], format.Extent{Range: page.Range{Start: generation << 32, End: generation<<32 + size}, Frame: frame})
		kept = append(kept, heads.Kept{Generation: generation, CutAt: began.Add(time.Duration(i) * 10 * time.Second)})
	}
	for after, want := range map[time.Duration]uint64{25 * time.Second: 1<<30 + 12288, 35 * time.Second: 12288, time.Hour: 4096} {
		g.Manifest.CutAt = began.Add(after)
		if got := ProfileOf(g, kept[:2]); got.RecentMemory != want || got.RecentFiles != want {
			t.Errorf("%v after its burst %d bytes of memory and %d of files are recent, want %d", after, got.RecentMemory, got.RecentFiles, want)
		}
	}
}

func TestOnlyAnActorsOwnConnectionsOutlastItsRestore(t *testing.T) {
	own := heads.Head{ID: "a", Generation: 1, Kept: []heads.Kept{{Generation: 1, Manifest: format.Ref{Key: format.DataPrefix("a") + "1-x"}}}}
	with := func(change func(*heads.Head)) heads.Head {
		h := own
		change(&h)
		return h
	}
	durable, rolledBack := with(func(h *heads.Head) { h.Spec.DurableConnections = true }), with(func(h *heads.Head) { h.RollbackID = 1 })
	committed, next := own.Latest(), heads.Kept{Generation: 2}
	for name, c := range map[string]struct {
		plan life.Plan
		want Connections
	}{
		"a failover":                {life.Plan{Why: life.Recovery, Head: own, From: committed}, Replayed},
		"a move":                    {life.Plan{Why: life.Move, Head: own, From: next}, Carried},
		"a resumption":              {life.Plan{Why: life.Resume, Head: durable, From: committed}, Ended},
		"a drain without a target":  {life.Plan{Why: life.Resume, Head: durable, From: committed, Due: true}, Replayed},
		"a rollback":                {life.Plan{Why: life.Recovery, Head: rolledBack, From: committed}, Foreign},
		"a move after the rollback": {life.Plan{Why: life.Move, Head: rolledBack, From: next}, Carried},
	} {
		if got := Choose(c.plan, Profile{}, time.Time{}).Connections; got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyAnIdleActorFailsOverBeforeItsMemoryIsIn(t *testing.T) {
	failover := life.Plan{Why: life.Recovery, From: heads.Kept{Generation: 1}}
	idle, busy := Choose(failover, Profile{RecentMemory: idleChange - 1}, time.Time{}), Choose(failover, Profile{RecentMemory: idleChange}, time.Time{})
	w := NewWave()
	if w.Demand("a", idle) == nil || w.Demand("b", busy) != nil {
		t.Errorf("the idle one has the memory %d, and the busy one %d", idle.Memory, busy.Memory)
	}
	w.NoteFailure("a")
	if w.Demand("a", idle) != nil || w.Demand("a", idle) == nil {
		t.Error("a failure does not make just the next restore eager")
	}
}
