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
	"github.com/stet-run/stet/internal/snapshot/heads"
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
	cut := before.Latest().Cut
	if cut.Epoch != before.Epoch {
		cut = heads.CutID{Epoch: before.Epoch}
	}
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
		if was, is := before.Latest(), h.Latest(); is.Name != "" || is.Cut != cut || !is.CutAt.Equal(was.CutAt) || h.Ran != before.Ran {
			p.t.Errorf("the repetition of %+v is %+v", was, is)
		}
		if h.Abandoned != before.Abandoned || h.RollbackID != before.RollbackID || h.Latest().Afresh != before.Latest().Afresh {
			p.t.Errorf("a repetition has made %+v of %+v", h, before)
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

func TestAnEarlierInstancesDeadBytesGiveWay(t *testing.T) {
	for name, leave := range map[string]func(*heads.Head){
		"move":     func(*heads.Head) {},
		"failover": func(h *heads.Head) { h.Abandoned = true },
		"rollback": func(h *heads.Head) {
			h.Push(heads.Kept{CutAt: h.Latest().CutAt, Manifest: h.Latest().Manifest})
			h.RollbackID = 7
		},
		"restart": func(h *heads.Head) { h.Kept[len(h.Kept)-1].Afresh, h.RollbackID = true, 7 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, saved := crampedPair(t)
				h, err := p.all.Heads.Update(bg, "a", func(h *heads.Head, _ bool) error {
					h.HandOver(successor)
					leave(h)
					return nil
				})
				must(t, err)
				p.instance = resume(t, p.all, h, saved.clone())
				p.write("m", 0, crampedPages, 101)
				early := heads.Provisional{Node: successor.Node, Epoch: h.Epoch, Base: h.Latest().Manifest, Kept: h.Latest()}
				early.Cut = heads.CutID{Epoch: h.Epoch, Sequence: 1}
				p.commitMakingRoom(saved, func() (*Upload, error) {
					cut := p.cut()
					cut.MakeRoom = &MakeRoom{}
					return p.Upload(bg, cut)
				}, func() {
					if !early.Follows(p.Head()) {
						t.Error("a follower could no longer adopt the instance's first cut")
					}
				})
			})
		})
	}
}
