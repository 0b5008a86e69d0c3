package snapshot

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// borrow must be the last change to either space before a cut.
func (a *instance) borrow(name, from string, first, n uint64) {
	a.discard(name, first, n)
	c := a.change(name)
	c.Borrowed = append(c.Borrowed, page.Loan{From: from, Pages: span(first, n)})
	for i := first; i < first+n; i++ {
		if seed, ok := a.now[from][i*page.Size]; ok {
			a.now[name][i*page.Size] = seed
		}
	}
}

func TestBorrowedPagesAreStoredOnceAndOutliveTheirLender(t *testing.T) {
	_, repo, a := newActor(t)
	a.write("parent", 0, 500, 1)
	a.save(t)
	a.write("parent", 400, 8, 3)
	a.borrow("child", "parent", 0, 600)
	u, err := a.upload(bg)
	if must(t, err); u.ChangedBytes != 8*page.Size {
		t.Errorf("%d bytes were stored", u.ChangedBytes)
	}
	a.save(t)
	delete(a.now, "parent")
	a.save(t)
	must(t, errors.Join(a.shed(bg, nil), a.collector().collect(bg), a.Sweep(bg)))
	headHolds(t, repo, "a", a.now)
}

// Each compaction has made its copies when the next cut borrows over some of those pages.
func TestLoansBesidePatchesAndCompaction(t *testing.T) {
	const size = 512
	for seed := range uint64(3) {
		_, repo, a := newActor(t)
		random, names := rand.New(rand.NewPCG(seed, 0)), []string{"m", "n"}
		var adopted int
		for generation := range uint64(150) {
			for i, name := range names {
				a.write(name, random.Uint64N(size), 1+random.Uint64N(60), 4*generation+2*uint64(i)+3)
				a.edit(name, random.Uint64N(size), 40, 1<<random.UintN(format.PageParts), 1)
				a.discard(name, random.Uint64N(size), 2)
			}
			if a.Compacted() {
				adopted++
			}
			to := random.IntN(2)
			a.borrow(names[to], names[1-to], random.Uint64N(size), 1+random.Uint64N(60))
			a.save(t)
			must(t, errors.Join(a.shed(bg, nil), a.collector().collect(bg)))
			headHolds(t, repo, "a", a.now)
		}
		if adopted < 3 {
			t.Errorf("seed %d: only %d compactions", seed, adopted)
		}
	}
}
