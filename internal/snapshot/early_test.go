package snapshot

import (
	"errors"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// uploadEarly has the follower upload a new cut while the head still names its owner, which has committed in its epoch.
func (p *pair) uploadEarly() *EarlyUpload {
	p.t.Helper()
	p.streamOne()
	e := p.follower.NewEarlyUpload(p.storedHead(), successor.Node)
	must(p.t, e.Run(bg, blob.Direct))
	if len(p.earlyKeys()) == 0 {
		p.t.Fatal("the store has no pack of the early upload")
	}
	return e
}

func (p *pair) earlyKeys() []string {
	return slices.DeleteFunc(keys(p.t, p.store, format.DataPrefix("a")), func(key string) bool { return !heads.IsEarly(key) })
}

func TestAnEarlyUploadOutlastsEverySweepAndIsCommitted(t *testing.T) {
	p := newPair(t)
	e := p.uploadEarly()
	must(t, errors.Join(p.Sweep(bg), p.all.GC.Sweep(bg, "a")))
	cut := p.claim()
	must(t, errors.Join(p.Sweep(bg), p.all.GC.Sweep(bg, "a")))
	cut, _, taken := e.Take(p.storedHead(), cut)
	if !taken || p.follower.TakeStored(cut.Manifest) == nil {
		t.Fatal("the upload does not serve its own cut")
	}
	h, err := p.all.Heads.Adopt(bg, "a", p.storedHead().Epoch, successor, cut)
	must(t, errors.Join(err, p.Sweep(bg), p.all.GC.Sweep(bg, "a")))
	if !h.Has(cut.Kept) {
		t.Fatalf("the head %+v lacks the cut", h)
	}
	headHolds(t, p.all, "a", p.now)
}

func TestANeedlessEarlyUploadIsCollected(t *testing.T) {
	for name, collect := range map[string]func(*pair, *EarlyUpload){
		"by its follower": func(p *pair, e *EarlyUpload) {
			must(p.t, e.Discard(bg))
			p.save(p.t)
		},
		"by its owner, once that has committed": func(p *pair, _ *EarlyUpload) {
			p.save(p.t)
			must(p.t, p.Sweep(bg))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			collect(p, p.uploadEarly())
			if left := p.earlyKeys(); len(left) > 0 {
				t.Errorf("the store still has %q", left)
			}
			headHolds(t, p.all, "a", p.now)
		})
	}
}

func TestAnEarlyUploadServesOnlyItsOwnCutAndHead(t *testing.T) {
	for name, change := range map[string]func(*pair){
		"a later cut": func(p *pair) {
			p.write("m", 20, 10, 7)
			p.deliver(p.spoolCut())
		},
		"a used number": func(p *pair) { p.rewriteHead(func(h *heads.Head) { h.Used = h.NextGeneration() }) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			e := p.uploadEarly()
			change(p)
			cut := p.claim()
			if _, _, taken := e.Take(p.storedHead(), cut); taken {
				t.Error("it has been taken")
			}
		})
	}
}

// The owner's commit was on its way when it fell silent, and has left packs that the early upload shares with the generation before.
func TestACommitUnderTheCutVoidsItsEarlyUpload(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 200, 3)
	p.spoolCut()
	store := p.TakeSpooled(Taking{})
	e := p.uploadEarly()
	u, err := store(bg)
	must(t, err)
	_, err = p.Commit(bg, u, CommitOptions{})
	must(t, err)
	cut := p.claim()
	if _, _, taken := e.Take(p.storedHead(), cut); taken {
		t.Error("it has been taken")
	}
}

func TestNoUploadBeginsEarlyWhereItCouldDoHarm(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 10, 3)
	offer := p.spoolCut()
	offer.SparesEarly = false
	p.deliver(offer)
	if p.follower.NewEarlyUpload(p.storedHead(), successor.Node) != nil {
		t.Error("it begins beside an owner of an earlier release, which would collect its packs")
	}
	p.streamOne()
	p.store.SetRoom(blob.Short)
	err := p.follower.NewEarlyUpload(p.storedHead(), successor.Node).Run(bg, blob.Direct)
	if !errors.Is(err, blob.ErrFull) || len(p.earlyKeys()) > 0 {
		t.Errorf("it takes room that the owner may need: %v", err)
	}
}

// Another worker with a cut of that instance has claimed the head, has deleted the early packs to make room for its own, and has given up.
func TestAnEarlyUploadDoesNotOutlastAnotherClaim(t *testing.T) {
	p := newPair(t)
	e := p.uploadEarly()
	_, err := p.all.Heads.ClaimUnheard(bg, p.storedHead(), heads.Owner{Node: "other", Lease: "lease"}, false)
	must(t, err)
	if p.follower.NewEarlyUpload(p.storedHead(), successor.Node) != nil {
		t.Error("an upload begins beside another takeover")
	}
	must(t, p.follower.MakeRoom(bg, p.storedHead(), p.follower.Provisional().On(p.storedHead())))
	cut := p.claim()
	if _, _, taken := e.Take(p.storedHead(), cut); taken {
		t.Errorf("it has been taken, and the store has %q of it", p.earlyKeys())
	}
}
