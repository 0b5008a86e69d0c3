package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A pair is an instance with a spool, and its follower.
type pair struct {
	*instance
	t                  testing.TB
	store              *blobtest.Memory
	all                *Repo // reads only the store
	spoolDir, cacheDir string
	follower           *Cache
}

var successor = heads.Owner{Node: "n2", Lease: "l2"}

func newPair(t testing.TB) *pair {
	p := &pair{t: t, spoolDir: filepath.Join(t.TempDir(), "spool"), cacheDir: t.TempDir()}
	p.store, p.all, p.instance = newActor(t)
	p.follower = p.all.NewCache("a", p.cacheDir)
	must(t, p.UseSpool(bg, packstore.NewSpool(p.spoolDir)))
	p.write("m", 0, 512, 2)
	p.save(t)
	return p
}

func (p *pair) spoolCut() *Offer {
	p.t.Helper()
	offer, _, err := p.Spool(bg, p.cut(), func(string) {})
	must(p.t, err)
	clear(p.pending)
	return offer
}

func (p *pair) send(keys []string) {
	for _, key := range keys {
		f, _, err := p.spool.Open(key)
		must(p.t, err)
		pack, err := os.ReadFile(f.Name())
		must(p.t, errors.Join(err, f.Close(), p.follower.Add(key, pack)))
	}
}

func (p *pair) deliver(offer *Offer) {
	p.t.Helper()
	missing, err := p.follower.Take(offer)
	must(p.t, err)
	p.send(missing)
	if missing, err = p.follower.Take(offer); err != nil || len(missing) > 0 {
		p.t.Fatalf("the follower still lacks %q: %v", missing, err)
	}
}

func sizeOfDir(t *testing.T, dir string) (size int64) {
	files, err := filepath.Glob(dir + "/*")
	must(t, err)
	for _, file := range files {
		info, err := os.Stat(file)
		must(t, err)
		size += info.Size()
	}
	return size
}

// Cuts go on while an earlier one is being stored, and borrow pages that this moves.
func TestProvisionalCutsBesidePromotionsLoansAndPatches(t *testing.T) {
	const size = 512
	for seed := range uint64(4) {
		p := newPair(t)
		random, names := rand.New(rand.NewPCG(seed, 1)), []string{"m", "n"}
		var promote func(context.Context) (*Upload, error)
		var promoted model
		finish := func() {
			if promote == nil {
				return
			}
			u, err := promote(bg)
			must(t, err)
			_, err = p.Commit(bg, u, CommitOptions{})
			must(t, errors.Join(err, p.shed(bg, nil), p.Sweep(bg)))
			headHolds(t, p.all, "a", promoted)
			if _, ahead := p.Backlog(); ahead && random.IntN(2) == 0 {
				offer, err := p.Respool(bg, func(string) {})
				must(t, err)
				p.deliver(offer)
				must(t, differs(p.all.WithCache(p.cacheDir), offer.Manifest, p.now))
			}
			promote = nil
		}
		for cut := range uint64(80) {
			for i, name := range names {
				for range 8 {
					p.write(name, random.Uint64N(size), 1+random.Uint64N(12), 4*cut+uint64(i)+3)
				}
				p.edit(name, random.Uint64N(size), 40, 1<<random.UintN(format.PageParts), 1)
				p.discard(name, random.Uint64N(size), 2)
			}
			to := random.IntN(2)
			p.borrow(names[to], names[1-to], random.Uint64N(size), 1+random.Uint64N(60))
			if random.IntN(25) == 0 && promote == nil {
				p.save(t)
				headHolds(t, p.all, "a", p.now)
				continue
			}
			offer := p.spoolCut()
			if !reflect.DeepEqual(p.tip.weight, format.WeightOf(p.tip.index)) {
				t.Fatal("a cut's weight is not that of its index")
			}
			p.deliver(offer)
			must(t, differs(p.all.WithCache(p.cacheDir), offer.Manifest, p.now))
			if random.IntN(3) == 0 {
				finish()
			}
			if _, ahead := p.Backlog(); ahead && promote == nil && random.IntN(4) == 0 {
				promote, promoted = p.Promote(Promotion{}), p.now.clone()
			}
		}
		finish()
		p.deliver(p.spoolCut())
		h := p.takeOver()
		headHolds(t, p.all, "a", p.now)
		if loss := h.Losses[len(h.Losses)-1]; !h.Abandoned || loss.Generation != h.Generation || !loss.CutAt.Equal(p.clock) {
			t.Errorf("generation %d was adopted, and the head tells of %+v", h.Generation, loss)
		}
	}
}

func TestTheSpoolAndItsCopyStayBoundedAndSpareTheStore(t *testing.T) {
	const size = 4096
	p, random := newPair(t), rand.New(rand.NewPCG(1, 2))
	before := keys(t, p.store, "")
	for cut := range uint64(60) {
		for range 100 {
			p.write("m", random.Uint64N(size), 4, 2*cut+5)
		}
		p.deliver(p.spoolCut())
	}
	backlog, _ := p.Backlog()
	for _, dir := range []string{p.spoolDir, p.cacheDir} {
		if held := sizeOfDir(t, dir); held > int64(backlog.StoredBytes)*7/4 {
			t.Errorf("%s has %d bytes for %d that are live", dir, held, backlog.StoredBytes)
		}
	}
	if after := keys(t, p.store, ""); !reflect.DeepEqual(before, after) {
		t.Errorf("the store had %q, and has %q", before, after)
	}
}

func TestAProvisionalCutReplacesTheLastOnlyOnceItIsWhole(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 3000, 3)
	first := p.spoolCut()
	p.deliver(first)
	whole := p.now.clone()
	p.write("m", 0, 3000, 5)
	second := p.spoolCut()
	missing, err := p.follower.Take(second)
	must(t, err)
	p.send(missing[1:])
	if left, err := p.follower.Take(second); err != nil || len(left) != 1 || len(missing) < 2 {
		t.Fatalf("of %q, the follower lacks %q: %v", missing, left, err)
	}
	_, _, err = p.follower.Follow(bg, func(uint64) uint64 { return Unlimited })
	must(t, err)
	p.takeOver()
	headHolds(t, p.all, "a", whole)
}

// spoil alters the first byte of each pack in a directory.
func spoil(t *testing.T, dir string) {
	files, err := filepath.Glob(dir + "/[0-9a-f]*")
	must(t, err)
	for _, file := range files {
		data, err := os.ReadFile(file)
		must(t, err)
		data[0]++
		must(t, os.WriteFile(file, data, 0o600))
	}
}

func TestADamagedSpoolHasItsSpacesSavedAgain(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 10, 3)
	p.spoolCut()
	spoil(t, p.spoolDir)
	if _, err := p.Promote(Promotion{})(bg); err == nil || p.MayRunAhead() {
		t.Fatalf("the writer may go on after a promotion that ended with %v", err)
	}
	_, err := p.upload(bg)
	if lost, ok := errors.AsType[*LostError](err); !ok || !reflect.DeepEqual(lost.Spaces, []string{"m"}) {
		t.Fatalf("an upload ends with %v", err)
	}
	p.change("m").Written = span(0, 512)
	p.save(t)
	headHolds(t, p.all, "a", p.now)
}

func TestTheNextWorkerBuildsOnTheSpool(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 100, 3)
	p.discard("m", 200, 10)
	p.spoolCut()
	next := resume(t, p.all, p.Head(), p.now)
	if must(t, next.UseSpool(bg, packstore.NewSpool(p.spoolDir))); next.MayRunAhead() {
		t.Error("it may run ahead before it has committed")
	}
	next.write("m", 50, 100, 5)
	next.save(t)
	headHolds(t, p.all, "a", next.now)

	// This worker dies between a promotion's commit and the next note in the spool.
	p.instance = next
	p.spoolCut()
	u, err := p.Promote(Promotion{})(bg)
	must(t, err)
	p.spoolCut()
	h, err := p.Commit(bg, u, CommitOptions{})
	must(t, err)
	if err := resume(t, p.all, h, p.now).UseSpool(bg, packstore.NewSpool(p.spoolDir)); !errors.Is(err, ErrSpoolLost) {
		t.Errorf("a spool that builds on an older generation gives %v", err)
	}
}

func TestTheNextWorkerMissesASpoolThatWasRemoved(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 100, 3)
	p.spoolCut()
	must(t, os.RemoveAll(p.spoolDir))
	spool := packstore.NewSpool(p.spoolDir)
	if err := resume(t, p.all, p.Head(), p.now).UseSpool(bg, spool); !errors.Is(err, ErrSpoolLost) {
		t.Errorf("it gives %v", err)
	}
	spool.Clear()
	must(t, resume(t, p.all, p.Head(), p.now).UseSpool(bg, spool))
}

func TestAfterARecoveryAWriterCommitsBeforeItRunsAhead(t *testing.T) {
	p := newPair(t)
	_, err := p.all.Heads.Mark(bg, "a", "r1")
	must(t, err)
	_, err = p.Audit(bg)
	must(t, err)
	before := p.MayRunAhead()
	if p.save(t); before || !p.MayRunAhead() {
		t.Errorf("it may before the commit: %t, and after: %t", before, p.MayRunAhead())
	}
}

// BenchmarkCommitOfABacklog times a requested checkpoint after 40 provisional cuts, each of a fortieth of the actor's chunks.
func BenchmarkCommitOfABacklog(b *testing.B) {
	const chunks = 8192
	random := rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		b.StopTimer()
		p := newPair(b)
		for cut := range uint64(40) {
			for range chunks / 40 {
				p.write("m", 4*random.Uint64N(chunks), 4, 2*cut+4)
			}
			p.spoolCut()
		}
		b.StartTimer()
		u, err := p.Upload(bg, p.cut())
		must(b, err)
		b.ReportMetric(float64(u.StoredBytes)/1e6, "MB")
	}
}

func TestAMovesTargetIsStockedWhileItTakesProvisionalCuts(t *testing.T) {
	p := newPair(t)
	var taking sync.WaitGroup
	ctx, stop := context.WithCancel(bg)
	taking.Go(func() {
		for ctx.Err() == nil {
			for i := range 100 {
				_ = p.follower.Add(fmt.Sprint(heads.ProvisionalPrefix("a", 1), i), []byte("pack"))
			}
			_, _ = p.follower.Take(&Offer{Provisional: heads.Provisional{Kept: heads.Kept{Cut: heads.CutID{Epoch: 1, Sequence: 1}}, Epoch: 1}}) // It reads none of those.
		}
	})
	defer taking.Wait()
	defer stop()
	for range 300 {
		_, _, err := p.follower.StockAll(bg)
		must(t, err)
	}
}

func TestAFollowerHasTheNewestCutOnBothSidesOfAPromotionsCommit(t *testing.T) {
	for _, lands := range []bool{false, true} {
		p := newPair(t)
		p.write("m", 0, 200, 3)
		p.spoolCut()
		promote := p.Promote(Promotion{})
		p.write("m", 100, 200, 5)
		p.deliver(p.spoolCut())
		u, err := promote(bg)
		must(t, err)
		early, err := p.OfferEarly(bg, u, func(string) {})
		must(t, err)
		if p.deliver(early); lands {
			_, err = p.Commit(bg, u, CommitOptions{})
			must(t, errors.Join(err, p.shed(bg, nil)))
		}
		_, _, err = p.follower.Follow(bg, func(uint64) uint64 { return Unlimited })
		must(t, err)
		p.takeOver()
		headHolds(t, p.all, "a", p.now)
	}
}

func TestACutHasFewDeadPagesWhileTheStoreIsShortOfRoom(t *testing.T) {
	p := newPair(t)
	p.store.SetRoom(blob.Scarce)
	must(t, p.collector().collect(bg))
	p.write("m", 0, 1000, 3)
	live := p.spoolCut().size()
	for first := uint64(0); first < 1000; first += 100 {
		p.write("m", first, 95, 5)
	}
	if size := p.spoolCut().size(); size > live+live/4 {
		t.Errorf("a follower would upload %d bytes for %d", size, live)
	}
}

// restart carries the pair's writer on as its next worker would.
func (p *pair) restart(r *Repo) error {
	w, err := r.ResumeWriter(bg, nil, packstore.NewSpool(p.spoolDir), nil)
	if err == nil {
		p.Writer = w
	}
	return err
}

func TestTheNextWorkerRunsAheadWithoutTheStore(t *testing.T) {
	p := newPair(t)
	for cut := range uint64(4) {
		p.write("m", 100*cut, 150, cut+3)
		p.discard("m", 500-cut, 1)
		p.deliver(p.spoolCut())
		must(t, p.restart(NewRepo(blobtest.NewMemory()).WithVersion(p.repo.cluster)))
		if !p.MayRunAhead() {
			t.Fatal("it may not run ahead")
		}
	}
	must(t, p.restart(p.all))
	p.takeOver()
	headHolds(t, p.all, "a", p.now)
}

func TestAResumedWriterCommitsOnTheHeadAsItIsNow(t *testing.T) {
	p := newPair(t)
	for cut := range uint64(6) {
		p.write("m", 50*cut, 100, 2*cut+3)
		p.spoolCut()
		must(t, p.restart(p.all))
		owner := heads.Owner{Node: "n1", Lease: fmt.Sprint("next", cut)}
		_, err := p.all.Heads.Reclaim(bg, "a", 1, owner)
		must(t, errors.Join(err, p.Sweep(bg)))
		if p.write("m", 50*cut, 10, 2*cut+4); cut%2 == 0 {
			p.save(t)
		} else {
			p.spoolCut()
			u, err := p.Promote(Promotion{})(bg)
			must(t, errors.Join(err, p.shed(bg, nil)))
			_, err = p.Commit(bg, u, CommitOptions{})
			must(t, err)
		}
		if must(t, p.Sweep(bg)); p.Head().Owner != owner {
			t.Errorf("the head names %v", p.Head().Owner)
		}
		headHolds(t, p.all, "a", p.now)
	}
}

func TestCutsGoOnWhileASwapIsInDoubt(t *testing.T) {
	for _, lands := range []bool{false, true} {
		p := newPair(t)
		p.write("m", 0, 200, 3)
		p.spoolCut()
		u, err := p.Promote(Promotion{})(bg)
		must(t, err)
		ctx, cancel := context.WithCancel(bg)
		if !lands {
			cancel()
		}
		p.Swap(ctx, u, CommitOptions{})
		cancel()
		for cut := range uint64(3) {
			p.write("m", 100+50*cut, 100, cut+5)
			offer := p.spoolCut()
			early, err := p.OfferEarly(bg, u, func(string) {})
			must(t, err)
			p.deliver(early)
			p.deliver(offer)
		}
		if h, _ := p.all.Heads.Get(bg, "a"); h.Has(u.Kept()) != lands {
			t.Fatalf("the head has generation %d", h.Generation)
		}
		must(t, p.restart(p.all))
		if left, _ := p.Unfinished(); left == nil || left.ref != u.ref {
			t.Fatal("a writer has resumed, and does not know that its base is in doubt")
		}
		p.takeOver()
		headHolds(t, p.all, "a", p.now)
	}
}

// The swap lands before the restarts or after them, and the last worker dies before it knows, or commits on.
func TestTheNextWorkerFinishesASwapThatIsInDoubt(t *testing.T) {
	for seed := range uint64(24) {
		p, random, fill := newPair(t), rand.New(rand.NewPCG(seed, 2)), uint64(2)
		lands, dies := seed&1 != 0, seed&2 != 0
		change := func() {
			for range 6 {
				fill++
				p.write("m", random.Uint64N(512), 1+random.Uint64N(80), fill)
			}
			p.edit("m", random.Uint64N(512), 40, 1<<random.UintN(format.PageParts), 1)
			p.discard("m", random.Uint64N(512), 2)
		}
		promote := func() *Upload {
			for range 2 {
				change()
				p.spoolCut()
			}
			u, err := p.Promote(Promotion{Hasty: random.IntN(3) == 0})(bg)
			must(t, err)
			return u
		}
		commit := func(u *Upload, want model) {
			_, err := p.Commit(bg, u, CommitOptions{})
			must(t, errors.Join(err, p.shed(bg, nil), p.Sweep(bg), p.all.GC.Sweep(bg, "a")))
			headHolds(t, p.all, "a", want)
		}
		cutOnBothBases := func(u *Upload) {
			change()
			offer := p.spoolCut()
			early, err := p.OfferEarly(bg, u, func(string) {})
			must(t, err)
			p.deliver(early)
			p.deliver(offer)
		}
		for range random.IntN(4) { // So that the next also empties packs of its base.
			commit(promote(), p.now)
		}

		u, promoted := promote(), p.now.clone()
		ctx, cancel := context.WithCancel(bg)
		if !lands {
			cancel()
		}
		p.Swap(ctx, u, CommitOptions{Memo: []byte("memo")})
		cancel()
		cutOnBothBases(u)
		for range 1 + random.IntN(3) {
			must(t, p.restart(p.all))
			var memo []byte
			if u, memo = p.Unfinished(); u == nil || string(memo) != "memo" || !p.MayRunAhead() {
				t.Fatalf("seed %d: it inherits %v with %q, or may not run ahead", seed, u, memo)
			}
			p.Swap(ctx, u, CommitOptions{Memo: memo})
			must(t, errors.Join(p.Sweep(bg), p.all.GC.Sweep(bg, "a")))
			for range random.IntN(3) {
				cutOnBothBases(u)
			}
		}
		if !dies {
			commit(u, promoted)
			commit(promote(), p.now)
			change()
			p.deliver(p.spoolCut())
		}
		p.takeOver()
		headHolds(t, p.all, "a", p.now)
	}
}
