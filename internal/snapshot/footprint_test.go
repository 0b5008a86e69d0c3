package snapshot

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAHeadHasTheFootprintOfItsNewestGeneration(t *testing.T) {
	repo, w, _ := lastCut(t)
	small, large := format.Footprint{Memory: 1, Disk: 2}, format.Footprint{Memory: 3, Disk: 4}
	expect := func(want format.Footprint) func(heads.Head, error) heads.Head {
		return func(h heads.Head, err error) heads.Head {
			t.Helper()
			if err != nil || h.Footprint != want {
				t.Fatalf("the footprint is %+v, not %+v: %v", h.Footprint, want, err)
			}
			return h
		}
	}
	u, err := w.Upload(bg, Cut{At: time.Now(), Footprint: small})
	must(t, err)
	expect(small)(w.Commit(bg, u, CommitOptions{}))
	u, err = w.Upload(bg, Cut{At: time.Now(), Footprint: large})
	must(t, err)
	must(t, repo.Heads.Finish(bg, "a", 1, source, heads.LastCut{Kept: u.Kept()}, heads.Owner{}))
	expect(small)(repo.Heads.Fork(bg, "a", 1, "b", spec.Actor{Name: "b"}))
	expect(small)(repo.Heads.Rollback(bg, expect(large)(repo.Heads.Get(bg, "a")), 1))
}
