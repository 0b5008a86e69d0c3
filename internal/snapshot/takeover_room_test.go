package snapshot

import (
	"context"
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// The owner has died with a commit's packs stored. An ordinary sweep spares those, as it does the follower's own.
func TestATakeoverMakesRoomOfWhatItsOwnerHasLeft(t *testing.T) {
	const pages = 8 * mib / page.Size
	p := newPair(t)
	must(t, p.grow(59))
	p.store.SetSize(100 * mib)
	rewrite := func(seed uint64) {
		p.write("m", 1024, pages, 1)
		for i := uint64(1024); i < 1024+pages; i++ {
			p.now["m"][i*page.Size] = seed<<24 + 2*i + 1 // It does not compress.
		}
		p.deliver(p.spoolCut())
	}
	rewrite(1)
	_, err := p.TakeSpooled(Taking{})(bg)
	must(t, err)
	rewrite(2)
	cut := p.claim()
	_, err = p.storeCut(cut) // It stands for one that has failed at its last pack.
	must(t, errors.Join(err, p.all.GC.Sweep(bg, "a")))
	before := p.store.Free(bg, 0)
	must(t, p.follower.MakeRoom(bg, p.storedHead(), cut))
	if freed := p.store.Free(bg, 0) - before; freed < 16*mib {
		t.Errorf("it has freed %d bytes of two uploads of 8 MiB", freed)
	}
	cut, err = p.storeCut(cut)
	must(t, err)
	_, err = p.all.Heads.Adopt(bg, "a", p.storedHead().Epoch, successor, cut)
	must(t, err)
	headHolds(t, p.all, "a", p.now)
}

// The follower has sent the swap that commits its cut, and has restarted. Its next upload of that cut finds the store full.
func TestMakingRoomLeavesNoLateAdoptionWithoutItsPacks(t *testing.T) {
	for _, landsFirst := range []bool{true, false} {
		p := newPair(t)
		want := p.now.clone()
		p.streamOne()
		cut := p.claim()
		claimed := p.storedHead()
		stored, err := p.storeCut(cut)
		must(t, err)
		var late func() error
		ctx, cancel := context.WithCancel(bg)
		p.store.SetFault(func(op blobtest.Op, apply func() error) error {
			if op.Verb != "put" {
				return apply()
			}
			late = apply
			cancel()
			return context.Canceled
		})
		_, err = p.all.Heads.Adopt(ctx, "a", claimed.Epoch, successor, stored)
		cancel()
		if err == nil {
			t.Fatal("a swap without an answer counts as made")
		}
		p.store.SetFault(nil)

		if landsFirst {
			must(t, late())
		}
		must(t, p.follower.MakeRoom(bg, claimed, cut))
		if landsFirst || late() == nil {
			want = p.now
		}
		headHolds(t, p.all, "a", want)

		if !landsFirst {
			stored, err = p.storeCut(cut)
			must(t, err)
			_, err = p.all.Heads.Adopt(bg, "a", claimed.Epoch, successor, stored)
			must(t, err)
			headHolds(t, p.all, "a", p.now)
		}
	}
}
