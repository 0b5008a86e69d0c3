package replica

import (
	"context"
	"crypto/rand"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A counted is the follower's way to the store.
type counted struct {
	blob.Store
	heads, packs atomic.Int32
}

func (c *counted) Get(ctx context.Context, key string) ([]byte, string, error) {
	if strings.HasPrefix(key, "heads/") {
		c.heads.Add(1)
	}
	return c.Store.Get(ctx, key)
}

func (c *counted) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	c.packs.Add(1)
	return c.Store.ReadAt(ctx, key, p, off)
}

// A fedPair is an owner's writer, and its follower on a billed store.
type fedPair struct {
	t        *testing.T
	owner    *snapshot.Writer
	follower *Set
	reads    *counted
	sequence uint64
}

func (p *fedPair) check(err error) {
	if p.t.Helper(); err != nil {
		p.t.Fatal(err)
	}
}

func newFedPair(t *testing.T, dir string) *fedPair {
	store := blobtest.NewMemory()
	p, repo := &fedPair{t: t, reads: &counted{Store: store}}, snapshot.NewRepo(store)
	h, err := repo.Heads.Create(t.Context(), "a", spec.Actor{Name: "a"}, heads.Owner{Node: "owner", Lease: "lease"})
	p.check(err)
	p.owner, _, err = repo.NewWriter(t.Context(), h)
	p.check(err)
	p.commit(false)
	p.follower = New(t.Context(), Config{Dir: dir, Repo: snapshot.NewRepo(p.reads), Ledger: capacity.New(dir, nil), Wave: restore.NewWave()})
	p.follower.Ledger.Look()
	p.follower.SetBilledStore(true)
	p.follower.Follow([]string{"a"})
	go p.follower.Run()
	return p
}

type noise struct{}

func (noise) ReadAt(p []byte, _ int64) (int, error) { return rand.Read(p) }

// commit replaces all of the actor's pages.
func (p *fedPair) commit(send bool) {
	p.sequence++
	cut := snapshot.Cut{At: time.Now(), Sequence: p.sequence, Changes: []page.Change{{Space: "m", Reset: true, Written: page.Ranges{{End: 16 * page.Size}}, Data: noise{}}}}
	if send {
		cut.Beside = func(_ context.Context, key string, pack []byte) { p.check(p.follower.TakePack("a", key, pack)) }
	}
	upload, err := p.owner.Upload(p.t.Context(), cut)
	p.check(err)
	_, err = p.owner.Commit(p.t.Context(), upload, snapshot.CommitOptions{})
	p.check(err)
}

// offerFor offers a cut that has changed nothing, each second for a time.
func (p *fedPair) offerFor(seconds int) {
	for range seconds {
		p.sequence++
		h := p.owner.Head()
		cut := heads.Provisional{Kept: h.Latest(), Node: "owner", Epoch: h.Epoch, Base: h.Latest().Manifest}
		cut.Cut = heads.CutID{Epoch: h.Epoch, Sequence: p.sequence}
		_, err := p.follower.TakeOffer("a", &snapshot.Offer{Provisional: cut})
		p.check(err)
		time.Sleep(time.Second)
	}
}

// wantCopy fails unless the follower has the newest generation's one pack, and no other.
func (p *fedPair) wantCopy() {
	p.t.Helper()
	dir := p.follower.copyOf("a").dir
	if files, _ := os.ReadDir(dir); len(files) != 1 {
		p.t.Errorf("the copy has %d packs", len(files))
	}
	_, err := snapshot.NewRepo(blobtest.NewMemory()).WithCache(dir).Packs.Open(p.t.Context(), p.owner.Head().Latest().Manifest)
	p.check(err)
}

func TestAFedFollowerLeavesABilledStoreAlone(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newFedPair(t, dir)
		p.commit(true)
		p.offerFor(30)
		heads, packs := p.reads.heads.Load(), p.reads.packs.Load()
		for range 16 {
			p.commit(true)
			p.offerFor(30)
		}
		if p.wantCopy(); p.reads.heads.Load() != heads || p.reads.packs.Load() != packs {
			t.Errorf("in 16 commits it read %d heads and %d packs", p.reads.heads.Load()-heads, p.reads.packs.Load()-packs)
		}

		p.offerFor(60) // A pack that has been sent is kept for so long.
		p.commit(false)
		p.offerFor(30)
		p.wantCopy() // It has fetched what it missed.

		p.commit(true)
		time.Sleep(followLatest + 2*quietOffers)
		p.wantCopy() // No offer has told of that one.
		heads = p.reads.heads.Load()
		if time.Sleep(time.Hour); p.reads.heads.Load()-heads > int32(time.Hour/fedLatest) {
			t.Errorf("it read the head of an idle actor %d times in an hour", p.reads.heads.Load()-heads)
		}
	})
}

func TestAFollowerThatIsNotFedKeepsUpWithABilledStore(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newFedPair(t, dir)
		for range 3 {
			p.commit(false)
			time.Sleep(fedLatest + 2*followSoonest)
			p.wantCopy()
		}
	})
}
