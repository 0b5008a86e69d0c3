package replica

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// deliver spools a cut that rewrites so many bytes of files, and has the follower take it.
func (p *fedPair) deliver(files uint64) *snapshot.Offer {
	p.t.Helper()
	var keys []string
	cut := snapshot.Cut{At: time.Now(), Changes: []page.Change{{Space: "m"}, {Space: volume.Space, Written: page.Ranges{{End: files}}, Data: noise{}}}}
	offer, _, err := p.owner.Spool(p.t.Context(), cut, func(string) {})
	p.check(err)
	for range 2 {
		for _, key := range keys {
			f, _, err := p.owner.OpenSpooled(key)
			p.check(err)
			pack, err := io.ReadAll(f)
			p.check(errors.Join(err, f.Close(), p.follower.TakePack("a", key, pack)))
		}
		keys, err = p.follower.TakeOffer("a", offer)
		p.check(err)
	}
	if p.follower.Held()["a"].Epoch == 0 {
		p.t.Fatalf("the follower lacks %q", keys)
	}
	return offer
}

func newSpoolingPair(t *testing.T, dir string) *fedPair {
	p := newFedPair(t, dir)
	p.check(p.owner.UseSpool(t.Context(), packstore.NewSpool(filepath.Join(dir, "spool"))))
	return p
}

func (p *fedPair) bytesOnDisk() (size int64) {
	entries, err := os.ReadDir(p.follower.copyOf("a").dir)
	p.check(err)
	for _, entry := range entries {
		info, err := entry.Info()
		p.check(err)
		size += info.Size()
	}
	return size
}

// loadCut reads all of the follower's cut.
func (p *fedPair) loadCut(offer *snapshot.Offer) {
	p.t.Helper()
	g, err := p.follower.copyOf("a").Over(p.follower.Repo.Packs).Open(p.t.Context(), offer.Manifest)
	p.check(err)
	for _, name := range g.Spaces() {
		p.check(g.Space(name).Load(p.t.Context(), page.All(), func([]byte, uint64) error { return nil }))
	}
}

func TestACopyThatGivesWayKeepsItsCut(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newSpoolingPair(t, dir)
		time.Sleep(4 * followSoonest)
		stored, offer, c := p.bytesOnDisk(), p.deliver(1<<20), p.follower.copyOf("a")
		c.spill()
		if p.follower.giveWay(c); stored == 0 || p.bytesOnDisk() != int64(c.cache.Spooled()) || !c.HoldsCut() {
			t.Errorf("of %d stored bytes and a cut of %d, %d are left", stored, c.cache.Spooled(), p.bytesOnDisk())
		}
		p.loadCut(offer)
		if c.dropCuts(); c.HoldsCut() || p.bytesOnDisk() > stored {
			t.Errorf("without its cut it has %d bytes", p.bytesOnDisk())
		}
	})
}

func TestAFollowerWithNoRoomAtAllTakesNoCut(t *testing.T) {
	s := New(t.Context(), Config{Dir: t.TempDir(), Repo: snapshot.NewRepo(nil), Ledger: capacity.New("/proc", nil)})
	if err := s.TakePack("a", "data/a/1-w-s-1", make([]byte, 1)); !errors.Is(err, packstore.ErrNoRoom) {
		t.Errorf("it gives %v", err)
	}
}

func TestAMirrorTakesThePlaceOfItsPacks(t *testing.T) {
	const files = 24 << 20
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newSpoolingPair(t, dir)
		p.deliver(files)
		upload, err := p.owner.TakeSpooled(snapshot.Taking{})(t.Context())
		p.check(err)
		_, err = p.owner.Commit(t.Context(), upload, snapshot.CommitOptions{})
		p.check(err)
		p.deliver(0)
		time.Sleep(4 * followSoonest)
		c := p.follower.copyOf("a")
		if p.bytesOnDisk() < files {
			t.Fatalf("without a mirror the copy has %d bytes", p.bytesOnDisk())
		}
		c.mirror.mu.Lock()
		c.mirror.blocks, err = volume.NewMirror(c.dir + mirrorSuffix)
		c.mirror.of = &packstore.Generation{}
		c.mirror.mu.Unlock()
		p.check(errors.Join(err, p.follower.updateMirror(c)))
		reads := p.reads.packs.Load()
		if time.Sleep(fedLatest + 2*followSoonest); p.bytesOnDisk() > files/4 || p.reads.packs.Load() != reads {
			t.Errorf("beside a mirror the copy has %d bytes, and has made %d reads", p.bytesOnDisk(), p.reads.packs.Load()-reads)
		}
		p.follower.dropMirror(c)
		if time.Sleep(fedLatest + 2*followSoonest); p.bytesOnDisk() < files {
			t.Errorf("after its mirror the copy has %d bytes", p.bytesOnDisk())
		}
	})
}

func TestOnlyALargeCutMakesAnActorHot(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newSpoolingPair(t, dir)
		p.follower.SetBilledStore(false)
		for _, size := range []uint64{hotCut / 4, 2 * hotCut} {
			if p.deliver(size); p.follower.intakeOf("a").hot != (size > hotCut) {
				t.Errorf("after a cut of %d bytes it is hot: %v", size, size <= hotCut)
			}
		}
	})
}
