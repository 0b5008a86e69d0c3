package snapshot

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func TestANewInstanceIsCutBeforeItsWriterHasReachedTheStore(t *testing.T) {
	for _, adopted := range []bool{false, true} {
		p := newPair(t)
		var h heads.Head
		var g *packstore.Generation
		var err error
		if adopted {
			p.streamOne()
			h = p.takeOver()
			g = p.follower.TakeStored(h.Latest().Manifest)
		} else {
			h, err = p.all.Heads.Claim(bg, p.Head(), successor, false)
			must(t, err)
			g, err = p.all.Packs.Open(bg, h.Latest().Manifest)
			must(t, err)
		}
		p.store.SetFault(func(op blobtest.Op, _ func() error) error {
			t.Errorf("it asks the store: %v", op)
			return blob.ErrFull
		})
		p.Writer, err = p.all.NewWriterOn(h, g)
		must(t, err)
		must(t, p.UseSpool(bg, packstore.NewSpool(filepath.Join(t.TempDir(), "spool"))))
		if !p.MaySpool() {
			t.Fatal("it may not spool")
		}
		p.write("m", 5, 10, 7)
		p.spoolCut()
		p.store.SetFault(nil)
		p.write("m", 8, 10, 9)
		p.save(t)
		headHolds(t, p.all, "a", p.now)
	}
}

func TestAWriterThatHasNotReadItsHeadIsFencedAtItsFirstCommit(t *testing.T) {
	p := newPair(t)
	h := p.Head()
	g, err := p.all.Packs.Open(bg, h.Latest().Manifest)
	must(t, err)
	_, err = p.all.Heads.Claim(bg, h, successor, false)
	must(t, err)
	p.Writer, err = p.all.NewWriterOn(h, g)
	must(t, err)
	u, err := p.upload(bg)
	must(t, err)
	if _, err := p.Commit(bg, u, CommitOptions{}); !errors.Is(err, heads.ErrFenced) {
		t.Errorf("its commit ends with %v", err)
	}
}
