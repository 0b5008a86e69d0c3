package snapshot

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

// A hot actor's cut has all pages of its open regions, changed or not.
func TestAHotCutEmptiesSparsePacksWithoutReadingThem(t *testing.T) {
	const size = 2048
	p, random := newPair(t), rand.New(rand.NewPCG(1, 2))
	p.whole = true
	p.write("m", 0, size, 3)
	p.deliver(p.spoolCut())
	for cut := range uint64(12) {
		files, err := filepath.Glob(p.spoolDir + "/*")
		must(t, err)
		for _, file := range files {
			must(t, os.Truncate(file, 0))
		}
		for _, i := range random.Perm(size)[:size/3] {
			p.write("m", uint64(i), 1, 2*cut+5)
		}
		p.change("m").Written = span(0, size)
		offer, stats, err := p.Spool(bg, p.cut(), func(string) {})
		must(t, err)
		clear(p.pending)
		p.deliver(offer)
		must(t, differs(p.all.WithCache(p.cacheDir), offer.Manifest, p.now))
		if stats.ChangedBytes != size/3*page.Size {
			t.Errorf("cut %d counts %d pages as changed, of %d", cut, stats.ChangedBytes/page.Size, size/3)
		}
		if backlog, _ := p.Backlog(); offer.size() > 5*backlog.StoredBytes/2 {
			t.Errorf("cut %d has %d bytes for %d that are live", cut, offer.size(), backlog.StoredBytes)
		}
	}
}

// Cuts that come late replace nearly everything, so their packs are sparse long before they are old.
func TestASpoolOfCutsThatReplaceMostPagesStaysSmall(t *testing.T) {
	const size = 2048
	p, random := newPair(t), rand.New(rand.NewPCG(1, 2))
	p.whole = true
	for cut := range uint64(8) {
		for _, i := range random.Perm(size)[:size*3/4] {
			p.write("m", uint64(i), 1, 2*cut+5)
		}
		offer := p.spoolCut()
		if backlog, _ := p.Backlog(); offer.size() > 3*backlog.StoredBytes {
			t.Errorf("cut %d has %d bytes for %d that are live", cut, offer.size(), backlog.StoredBytes)
		}
	}
}

func TestANewFollowerIsSentFewDeadPages(t *testing.T) {
	const size = 2048
	sent := map[bool]uint64{}
	for _, replaced := range []bool{false, true} {
		p, random := newPair(t), rand.New(rand.NewPCG(1, 2))
		p.whole = true
		var offer *Offer
		for n := range uint64(5) {
			for _, i := range random.Perm(size)[:size*2/5] {
				p.write("m", uint64(i), 1, 2*n+5)
			}
			cut := p.cut()
			cut.NewFollower = replaced && n == 4
			var err error
			offer, _, err = p.Spool(bg, cut, func(string) {})
			must(t, err)
			clear(p.pending)
		}
		p.deliver(offer)
		must(t, differs(p.all.WithCache(p.cacheDir), offer.Manifest, p.now))
		sent[replaced] = offer.size()
	}
	if sent[true] > sent[false]*3/4 {
		t.Errorf("a new follower is sent %d bytes, of the %d that the old one would hold", sent[true], sent[false])
	}
}
