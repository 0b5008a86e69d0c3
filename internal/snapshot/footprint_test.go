package snapshot

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
)

func TestAHeadHasTheFootprintOfItsNewestGeneration(t *testing.T) {
	repo, w, _ := lastCut(t)
	small, large := Footprint{Memory: 1, Disk: 2}, Footprint{Memory: 3, Disk: 4}
	expect := func(want Footprint) func(Head, error) Head {
		return func(h Head, err error) Head {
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
	must(t, repo.Finish(bg, "a", 1, source, LastCut{Kept: u.Kept()}, Owner{}))
	expect(small)(repo.Fork(bg, "a", 1, "b", spec.Actor{Name: "b"}))
	expect(small)(repo.Rollback(bg, expect(large)(repo.Head(bg, "a")), 1))
}
