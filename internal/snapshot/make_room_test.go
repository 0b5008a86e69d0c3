package snapshot

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
)

const crampedPages = 16 * mib / page.Size

// crampedPair returns one whose packs are just over half live, in a store that has room for 2.5 times its size, and what it has saved.
// It has since rewritten nearly all its pages.
func crampedPair(t *testing.T) (p *pair, saved model) {
	p = newUnsavedPair(t)
	p.whole, p.largeState, p.clock = true, true, time.Now().Add(-time.Hour)
	for i, pages := range []uint64{128, 60, 28, 13} {
		for first := uint64(0); first < crampedPages; first += 128 {
			p.write("m", first, pages, 2*uint64(i)+3)
		}
		p.save(t)
	}
	p.shedAll()
	p.store.SetSize(p.base.weight.Stored * 5 / 2)
	p.store.SetFault(func(op blobtest.Op, apply func() error) error {
		err := apply()
		if op.Verb == "put" && strings.HasPrefix(op.Key, format.DataPrefix("a")) && p.store.Free(bg, 0) == 0 {
			return blob.ErrFull
		}
		return err
	})
	saved = p.now.clone()
	p.write("m", 100, crampedPages-100, 101)
	return p, saved
}

func (p *pair) shedAll() {
	time.Sleep(time.Minute)
	must(p.t, errors.Join(p.shed(bg, nil), p.Sweep(bg)))
}

// commitMakingRoom repeats an upload until its own cut is committed. Each repetition before that must hold saved, and is followed by between.
func (p *pair) commitMakingRoom(saved model, upload func() (*Upload, error), between func()) {
	before := p.Head()
	for attempt := range 8 {
		u, err := upload()
		if errors.Is(err, blob.ErrFull) {
			p.shedAll()
			continue
		}
		must(p.t, err)
		if attempt == 0 {
			p.t.Fatal("the store had room")
		}
		h, err := p.Commit(bg, u, CommitOptions{Name: "label"})
		must(p.t, err)
		if !u.Repeats() {
			headHolds(p.t, p.all, "a", p.now)
			return
		}
		if was, is := before.Latest(), h.Latest(); is.Name != "" || is.Cut != was.Cut || !is.CutAt.Equal(was.CutAt) || h.Ran != before.Ran {
			p.t.Errorf("the repetition of %+v is %+v", was, is)
		}
		p.shedAll()
		headHolds(p.t, p.all, "a", saved)
		between()
	}
	p.t.Error("an actor that does not grow stays unsaved")
}

func TestDeadBytesGiveWayToACutThatTheStoreHasRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, saved := crampedPair(t)
		p.commitMakingRoom(saved, func() (*Upload, error) {
			cut := p.cut()
			cut.MakeRoom = &MakeRoom{}
			return p.Upload(bg, cut)
		}, func() {})
	})
}

func TestCutsGoOnBesideTheRepetitionOfAGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, saved := crampedPair(t)
		p.spoolCut()
		p.commitMakingRoom(saved, func() (*Upload, error) {
			u, err := p.TakeSpooled(Taking{MakeRoom: &MakeRoom{}})(bg)
			if err == nil && u.Repeats() {
				p.borrow("n", "m", 50, 40)
				p.spoolCut()
			}
			return u, err
		}, func() {
			offer := p.spoolCut()
			p.deliver(offer)
			must(t, differs(p.all.WithCache(p.cacheDir), offer.Manifest, p.now))
			if !offer.Follows(p.Head()) {
				t.Error("its follower could not adopt the cut")
			}
		})
	})
}

func TestAGenerationWhosePacksWouldStayIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := crampedPair(t)
		p.spoolCut()
		for range 2 {
			if _, err := p.TakeSpooled(Taking{MakeRoom: &MakeRoom{Hold: []uint64{p.Head().Generation}}})(bg); !errors.Is(err, blob.ErrFull) {
				t.Fatal(err)
			}
		}
	})
}

func TestDeadBytesGiveWayAfterAWorkersRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, saved := crampedPair(t)
		p.instance = resume(t, p.all, p.Head(), saved.clone())
		p.write("m", 100, crampedPages-100, 101)
		p.commitMakingRoom(saved, func() (*Upload, error) {
			cut := p.cut()
			cut.MakeRoom = &MakeRoom{}
			return p.Upload(bg, cut)
		}, func() {})
	})
}
