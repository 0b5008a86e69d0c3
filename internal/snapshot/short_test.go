package snapshot

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// wastefulPair returns one on a store that is short of room, whose first packs are nine tenths dead and have settled.
func wastefulPair(t *testing.T) *pair {
	p := newPair(t)
	p.whole = true
	p.write("m", 0, 2000, 3)
	p.save(t)
	for first := uint64(0); first < 2000; first += 10 {
		p.discard("m", first, 9)
	}
	p.store.SetRoom(blob.Short)
	must(t, p.collector().collect(bg))
	for range settle {
		p.spoolCut()
		p.commitToFollower()
	}
	return p
}

func TestAnActorThatSpoolsIsCompactedWhileTheStoreIsShortOfRoom(t *testing.T) {
	p := wastefulPair(t)
	p.spoolCut()
	p.compact()
	p.commitToFollower()
	var held uint64
	for _, pack := range p.base.manifest.Packs {
		held += pack.Size
	}
	if live := uint64(p.base.weight.Stored); held > 2*live {
		t.Errorf("its packs have %d bytes, of which %d are live", held, live)
	}
	headHolds(t, p.all, "a", p.now)
}

// compact does what a worker does after a commit, and returns the bytes that it has stored.
func (p *pair) compact() (stored uint64) {
	if p.Wasteful() {
		var err error
		stored, err = p.Compact(bg)
		must(p.t, err)
	}
	return stored
}

func TestACommitThatHasNoRoomToCompactIsMadeWithout(t *testing.T) {
	p := wastefulPair(t)
	p.spoolCut()
	p.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "put" {
			return blob.ErrFull
		}
		return apply()
	})
	if _, err := p.Compact(bg); !errors.Is(err, blob.ErrFull) {
		t.Fatalf("a full store gives %v", err)
	}
	p.store.SetFault(nil)
	bare := p.commitToFollower()
	p.spoolCut()
	if next := p.compact(); bare > 64<<10 || next < 256<<10 {
		t.Errorf("after a refusal its commit stores %d bytes, and its compaction %d", bare, next)
	}
	p.commitToFollower()
	headHolds(t, p.all, "a", p.now)
}
