package snapshot

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func (p *pair) storedHead() heads.Head {
	p.t.Helper()
	h, err := p.all.Heads.Get(bg, "a")
	must(p.t, err)
	return h
}

// claim has the follower take the head, and returns its cut.
func (p *pair) claim() heads.Provisional {
	p.t.Helper()
	seen := p.storedHead()
	cut := p.follower.Provisional().On(seen)
	if !cut.Exists() {
		p.t.Fatalf("the follower's cut %+v does not follow %+v", p.follower.Provisional(), seen)
	}
	_, err := p.all.Heads.ClaimUnheard(bg, seen, successor, false)
	must(p.t, err)
	return cut
}

func (p *pair) storeCut(cut heads.Provisional) (heads.Provisional, error) {
	cut, _, err := p.follower.Store(bg, p.storedHead(), cut, blob.Direct)
	return cut, err
}

// takeOver has the follower commit its cut, with a sweep between any two steps.
func (p *pair) takeOver() heads.Head {
	p.t.Helper()
	cut := p.claim()
	must(p.t, p.all.GC.Sweep(bg, "a"))
	cut, err := p.storeCut(cut)
	must(p.t, errors.Join(err, p.all.GC.Sweep(bg, "a"), p.Sweep(bg)))
	h, err := p.all.Heads.Adopt(bg, "a", p.storedHead().Epoch, successor, cut)
	must(p.t, errors.Join(err, p.all.GC.Sweep(bg, "a")))
	if !h.Has(cut.Kept) {
		p.t.Fatalf("the head %+v lacks the cut", h)
	}
	return h
}

// streamOne has the follower hold a cut that differs from the last generation.
func (p *pair) streamOne() heads.Provisional {
	p.write("m", 0, 10, 3)
	p.deliver(p.spoolCut())
	return p.follower.Provisional()
}

// commitUnderTheCut commits a cut that is older than the follower's, and newer than that one's base.
func (p *pair) commitUnderTheCut() {
	p.write("m", 0, 200, 3)
	p.spoolCut()
	store := p.TakeSpooled(Taking{})
	p.write("m", 100, 200, 5)
	p.deliver(p.spoolCut())
	u, err := store(bg)
	must(p.t, err)
	_, err = p.Commit(bg, u, CommitOptions{})
	must(p.t, err)
}

// rewriteHead stores the head as an edit leaves it.
func (p *pair) rewriteHead(edit func(*heads.Head)) {
	_, err := p.all.Heads.Update(bg, "a", func(h *heads.Head, _ bool) error { edit(h); return nil })
	must(p.t, err)
}

func dropSequences(h *heads.Head) {
	for i := range h.Kept {
		h.Kept[i].Cut = heads.CutID{}
	}
}

func (p *pair) claimFor(owner heads.Owner) heads.Head {
	h, err := p.all.Heads.Claim(bg, p.storedHead(), owner, false)
	must(p.t, err)
	return h
}

func (p *pair) accept() {
	h := p.storedHead()
	_, err := p.all.Heads.Accept(bg, "a", h.Epoch, h.Owner)
	must(p.t, err)
}

func (p *pair) rollBack() {
	h := p.claimFor(heads.Owner{})
	_, err := p.all.Heads.Rollback(bg, h, h.Generation)
	must(p.t, err)
	p.claimFor(p.Head().Owner)
}

func TestWhatVoidsAProvisionalCut(t *testing.T) {
	for name, event := range map[string]func(p *pair){
		"a later commit": func(p *pair) { p.save(p.t) },
		"a later commit whose sequence is dropped": func(p *pair) {
			p.save(p.t)
			p.rewriteHead(dropSequences)
		},
		"a recovery": func(p *pair) {
			_, err := p.all.Heads.Mark(bg, "a", "r1")
			must(t, err)
		},
		"a run after an expulsion": func(p *pair) {
			must(t, p.all.Heads.Depose(bg, "a", 1, "n1"))
			p.accept()
		},
		"another epoch on the same worker": func(p *pair) { p.claimFor(p.Head().Owner) },
		"a run elsewhere, and its loss": func(p *pair) {
			p.claimFor(successor)
			p.claimFor(heads.Owner{})
		},
		"a run in place of its adoption": func(p *pair) {
			p.claim()
			p.accept()
		},
		"its adoption": func(p *pair) {
			p.takeOver()
			_, err := p.all.Heads.Claim(bg, p.storedHead(), heads.Owner{}, true)
			must(t, err)
		},
		"a rollback to its base": (*pair).rollBack,
		"a suspension": func(p *pair) {
			p.claimFor(heads.Owner{})
			_, err := p.all.Heads.Suspend(bg, "a", spec.Asleep, nil)
			must(t, err)
		},
	} {
		p := newPair(t)
		cut := p.streamOne()
		forged := cut
		if forged.Node = "n3"; !cut.Follows(p.Head()) || forged.Follows(p.Head()) {
			t.Fatal("it is not the owner's cut alone that follows its head")
		}
		if event(p); cut.Follows(p.storedHead()) {
			t.Errorf("it still follows the head after %s", name)
		}
	}
}

func TestWhatAProvisionalCutOutlasts(t *testing.T) {
	for name, event := range map[string]func(p *pair){
		"a commit of an earlier cut": (*pair).commitUnderTheCut,
		"a dropped sequence":         func(p *pair) { p.rewriteHead(dropSequences) },
		"an expulsion":               func(p *pair) { must(t, p.all.Heads.Depose(bg, "a", 1, "n1")) },
		"a release":                  func(p *pair) { p.claimFor(heads.Owner{}) },
		"an adoption that is cut short": func(p *pair) {
			_, err := p.storeCut(p.claim())
			must(t, err)
			p.claimFor(heads.Owner{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.streamOne()
			event(p)
			h := p.takeOver()
			headHolds(t, p.all, "a", p.now)
			if loss := h.LastLoss(); len(h.Losses) != 1 || !h.Abandoned || h.Unrun || loss.Generation != h.Generation || !loss.CutAt.Equal(p.clock) {
				t.Errorf("generation %d was adopted, and the head tells of %+v", h.Generation, h.Losses)
			}
		})
	}
}

func TestATakeoverStoresDeadPagesOnlyInFramesThatAreMostlyLive(t *testing.T) {
	for _, c := range []struct {
		deadQuarters uint64
		room         blob.Room
		merged       bool
	}{{1, blob.Short, true}, {3, 0, true}, {2, 0, true}, {1, 0, false}} {
		p := newPair(t)
		p.whole = true
		p.write("m", 0, 400, 3)
		p.spoolCut()
		for i := range uint64(100) {
			p.write("m", 4*i, c.deadQuarters, 5)
		}
		p.deliver(p.spoolCut())
		p.store.SetRoom(c.room)
		backlog, _ := p.Backlog()
		cut := p.claim()
		_, stats, err := p.follower.Store(bg, p.storedHead(), cut, blob.Direct)
		if must(t, err); stats.StoredBytes <= backlog.StoredBytes*11/10 != c.merged {
			t.Errorf("%+v: it stores %d bytes, and %d are live", c, stats.StoredBytes, backlog.StoredBytes)
		}
	}
}

// A later generation than its base has left packs that the cut reads, and the store has deleted them.
func TestACutKeepsWhatOnlyItsBaseReads(t *testing.T) {
	p := newPair(t)
	follow := func() {
		_, _, err := p.follower.Follow(bg, func(uint64) uint64 { return Unlimited })
		must(t, err)
	}
	follow()
	cut, want := p.streamOne(), p.now.clone()
	p.write("m", 0, 512, 7)
	p.save(t)
	p.rewriteHead(func(h *heads.Head) {
		h.Kept = h.Kept[len(h.Kept)-1:]
		h.Kept[0].Cut.Sequence = cut.Cut.Sequence - 1
	})
	must(t, p.store.Delete(bg, cut.Base.Key))
	follow()
	p.takeOver()
	headHolds(t, p.all, "a", want)
}

func TestAnAdoptionThatIsLateCannotLandAfterItIsForgone(t *testing.T) {
	p := newPair(t)
	committed := p.now.clone()
	p.streamOne()
	cut, err := p.storeCut(p.claim())
	must(t, err)
	var late func() error
	ctx, cancel := context.WithCancel(bg)
	defer cancel()
	p.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb != "put" {
			return apply()
		}
		late = apply
		cancel()
		return context.Canceled
	})
	if _, err := p.all.Heads.Adopt(ctx, "a", cut.Epoch+1, successor, cut); err == nil {
		t.Fatal("a swap without an answer counts as made")
	}
	p.store.SetFault(nil)
	_, err = p.all.Heads.Forgo(bg, "a", cut.Epoch+1, successor, cut)
	if must(t, err); late() == nil {
		t.Error("the late swap has landed")
	}
	if h, err := p.all.Heads.Adopt(bg, "a", cut.Epoch+1, successor, cut); err != nil || h.Has(cut.Kept) || h.NextGeneration() <= cut.Generation {
		t.Errorf("another attempt leaves %+v: %v", h, err)
	}
	headHolds(t, p.all, "a", committed)
}

func TestADamagedProvisionalCutIsNotUploaded(t *testing.T) {
	p := newPair(t)
	p.streamOne()
	spoil(t, p.cacheDir)
	if _, err := p.storeCut(p.claim()); !heads.IsDamage(err) {
		t.Errorf("its upload ends with %v", err)
	}
}

func TestOnlyACutThatGrowsIsHeldToTheMargin(t *testing.T) {
	const pages = 8 * mib / page.Size
	for first, want := range map[uint64]error{1024: nil, 1 << 20: ErrMargin} {
		p := newPair(t)
		must(t, p.grow(59))
		p.store.SetSize(70 * mib)
		p.store.SetRoom(blob.Scarce)
		must(t, p.all.SetCharges(bg, map[string]int64{"a": 59 * mib}))
		p.write("m", first, pages, 1)
		for i := first; i < first+pages; i++ {
			p.now["m"][i*page.Size] = 1<<24 + 2*i + 1 // It does not compress.
		}
		p.deliver(p.spoolCut())
		if _, err := p.storeCut(p.claim()); !errors.Is(err, want) {
			t.Errorf("the upload of a cut from page %d gives %v", first, err)
		}
	}
}

func TestAFollowerRefusesACutThatIsOlderOrHasNoSequence(t *testing.T) {
	p := newPair(t)
	older := *p.spoolCut()
	newest := p.streamOne()
	unnumbered := older
	unnumbered.Cut = heads.CutID{}
	for _, o := range []Offer{older, unnumbered} {
		if _, err := p.follower.Take(&o); err == nil || p.follower.Provisional().Manifest != newest.Manifest {
			t.Errorf("it takes the cut %+v after %+v", o.Cut, newest.Cut)
		}
	}
}

// The cache is dropped in the middle of a load.
func TestAnAdoptedInstanceReadsOnFromItsCommit(t *testing.T) {
	const pages = 4000
	p := newPair(t)
	p.write("m", 0, pages, 3)
	p.deliver(p.spoolCut())
	g, err := p.all.Packs.WithCache(p.cacheDir).Open(bg, p.follower.Provisional().Manifest)
	must(t, err)
	twin := g.AwaitCommit()
	space := g.Space("m")
	stored := p.takeOver().Latest().Manifest
	twin.Committed(stored)
	want, err := p.all.Packs.Open(bg, stored)
	must(t, err)

	var dropping sync.Once
	seen := map[uint64]int{}
	must(t, space.Load(page.WithWidth(bg, 1), page.All(), func(got []byte, off uint64) error {
		dropping.Do(func() { must(t, os.RemoveAll(p.cacheDir)) })
		right := make([]byte, len(got))
		if err := want.Space("m").Read(bg, right, off); err != nil || string(got) != string(right) {
			t.Errorf("the pages at %d differ: %v", off, err)
		}
		for i := range uint64(len(got) / page.Size) {
			seen[off+i*page.Size]++
		}
		return nil
	}))
	for i := range uint64(pages) {
		if n := seen[i*page.Size]; n != 1 {
			t.Fatalf("page %d is loaded %d times", i, n)
		}
	}
	must(t, space.Read(bg, make([]byte, page.Size), 0))
}
