package snapshot

import (
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

func TestAFollowerCommitsItsCutAfterFilesAreSetAside(t *testing.T) {
	for name, stream := range map[string]func(*pair){
		"on the last generation": func(p *pair) { p.streamOne() },
		"on an earlier one":      (*pair).commitUnderTheCut,
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			stream(p)
			u, err := p.Upload(bg, Cut{Changes: []page.Change{{Space: "files"}}})
			must(t, err)
			_, err = p.Commit(bg, u, CommitOptions{Aside: true})
			must(t, err)
			must(t, p.all.GC.Sweep(bg, "a"))
			h := p.takeOver()
			headHolds(t, p.all, "a", p.now)
			if loss := h.LastLoss(); loss.Generation != h.Generation || loss.Files != u.Generation || !h.Has(u.Kept()) {
				t.Errorf("the head keeps %+v after the loss %+v", h.Kept, loss)
			}
		})
	}
}
