package snapshot

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A tally is an allowance of so many more bytes.
type tally struct{ memory, disk int64 }

func take(left *int64, bytes int64) bool {
	if bytes > *left {
		return false
	}
	*left -= bytes
	return true
}

func (a *tally) AddMemory(bytes int64) bool { return take(&a.memory, bytes) }
func (a *tally) AddDisk(bytes int64) bool   { return take(&a.disk, bytes) }

const burstPages = 5000

// commitToFollower commits the newest cut, and returns how many bytes that has sent the follower.
func (p *pair) commitToFollower() (sent int) {
	var mu sync.Mutex
	u, err := p.TakeSpooled(Taking{Fed: true, Beside: func(_ context.Context, key string, pack []byte) {
		mu.Lock()
		defer mu.Unlock()
		sent += len(pack)
		_ = p.follower.Add(key, pack) // The test reads it.
	}})(bg)
	must(p.t, err)
	_, err = p.Commit(bg, u, CommitOptions{})
	must(p.t, err)
	return sent
}

func (p *pair) follow() (fetched uint64) {
	_, fetched, err := p.follower.Follow(bg, func(uint64) uint64 { return Unlimited })
	must(p.t, err)
	return fetched
}

func TestABurstGoesToTheFollowerOnce(t *testing.T) {
	for _, cutsGoOn := range []bool{false, true} {
		p, all := newPair(t), tally{memory: 1 << 30, disk: 1 << 30}
		left := all
		p.follower = p.all.NewCache("a", p.cacheDir, &left)
		p.follow()
		before := sizeOfDir(t, p.cacheDir)
		p.write("files", 0, burstPages, 3)
		p.deliver(p.spoolCut())
		burst := all.memory - left.memory
		if grown := sizeOfDir(t, p.cacheDir) - before; grown != 0 || burst < 2*blob.UsualPack {
			t.Fatalf("the cut has %d bytes on the disk, and %d in memory", grown, burst)
		}
		if sent := p.commitToFollower(); int64(sent) > burst/8 {
			t.Errorf("of %d bytes, %d were sent again", burst, sent)
		}
		if cutsGoOn {
			p.streamOne()
		}
		if fetched, held := p.follow(), sizeOfDir(t, p.cacheDir)-before; fetched > 0 || held > burst*9/8 || all.memory-left.memory > burst/8 {
			t.Errorf("the follower has fetched %d bytes, and has %d of %d on its disk; %+v is left", fetched, held, burst, left)
		}
		offline := NewRepo(blobtest.NewMemory()).WithRing(p.Head().Ring)
		if cutsGoOn {
			must(t, differs(p.follower.Over(offline), p.follower.Provisional().Manifest, p.now))
			p.takeOver()
		} else {
			must(t, differs(p.follower.Over(offline), p.Head().Latest().Manifest, p.now))
		}
		headHolds(t, p.all, "a", p.now)
		if p.follower.DropCuts(); left != all {
			t.Errorf("without cuts, %+v is left of %+v", left, all)
		}
	}
}

// The deletion of a key could land after its second upload.
func TestAPackOfTheSpoolIsStoredUnderItsKeyOnlyOnce(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		p := newPair(t)
		p.write("files", 0, burstPages, 3)
		p.spoolCut()
		first, err := p.TakeSpooled(Taking{})(bg)
		must(t, err)
		if restarts {
			must(t, p.restart(p.all))
		}
		p.streamOne()
		p.commitToFollower()
		for _, key := range slices.DeleteFunc(first.next.manifest.Reads(first.ref), func(key string) bool { return !format.IsSpooled(key) }) {
			must(t, p.store.Delete(bg, key))
			first = nil
		}
		if headHolds(t, p.all, "a", p.now); first != nil {
			t.Error("no pack was stored as it is")
		}
	}
}

func TestACutOverflowsFromMemoryToTheDisk(t *testing.T) {
	p, left := newPair(t), tally{memory: 2 * blob.UsualPack, disk: 2 * burstPages * page.Size}
	p.follower = p.all.NewCache("a", p.cacheDir, &left)
	p.write("files", 0, burstPages, 3)
	p.deliver(p.spoolCut())
	onDisk := sizeOfDir(t, p.cacheDir)
	must(t, p.follower.Packs().Spill())
	if all := sizeOfDir(t, p.cacheDir); onDisk == 0 || onDisk == all || all != int64(p.follower.Spooled()) || left.memory != 2*blob.UsualPack {
		t.Errorf("the disk had %d bytes, and then %d of %d; %+v is left", onDisk, all, p.follower.Spooled(), left)
	}
	left = tally{}
	if err := p.follower.Add("data/a/1-w-s-1", []byte{1}); !errors.Is(err, packstore.ErrNoRoom) {
		t.Errorf("a pack that fits nowhere gives %v", err)
	}
	p.takeOver()
	headHolds(t, p.all, "a", p.now)
}

// A billedLink asks for the largest packs.
type billedLink struct{ blob.Link }

func (billedLink) PackSize() int { return blob.LargestPack }

func TestPacksAreAsLargeAsTheirLinkAsks(t *testing.T) {
	p := newPair(t)
	p.repo = p.repo.WithLinks(billedLink{blob.Direct}, blob.Direct)
	before := len(keys(t, p.store, format.DataRoot))
	p.write("files", 0, 3*blob.LargestPack/2/page.Size, 3)
	p.save(t)
	if made := len(keys(t, p.store, format.DataRoot)) - before; made > 3 {
		t.Errorf("it has made %d packs", made)
	}
	headHolds(t, p.all, "a", p.now)
}
