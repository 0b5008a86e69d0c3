package snapshot

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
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
