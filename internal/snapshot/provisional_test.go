package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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
	p := newUnsavedPair(t)
	p.save(t)
	return p
}

func newUnsavedPair(t testing.TB) *pair {
	p := &pair{t: t, spoolDir: filepath.Join(t.TempDir(), "spool"), cacheDir: t.TempDir()}
	p.store, p.all, p.instance = newActor(t)
	p.follower = p.all.NewCache("a", p.cacheDir, packstore.OnDisk)
	must(t, p.UseSpool(bg, packstore.NewSpool(p.spoolDir)))
	p.write("m", 0, 512, 2)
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
func TestProvisionalCutsBesideCommitsLoansAndPatches(t *testing.T) {
	const size = 512
	compactions := 0
	for seed := range uint64(4) {
		p := newPair(t)
		random, names := rand.New(rand.NewPCG(seed, 1)), []string{"m", "n"}
		var store func(context.Context) (*Upload, error)
		var taken model
		finish := func() {
			if store == nil {
				return
			}
			u, err := store(bg)
			must(t, err)
			_, err = p.Commit(bg, u, CommitOptions{})
			must(t, errors.Join(err, p.Sweep(bg), differs(p.all.WithCache(p.cacheDir), p.follower.Provisional().Manifest, p.now)))
			must(t, errors.Join(p.shed(bg, nil), p.Sweep(bg)))
			headHolds(t, p.all, "a", taken)
			store = nil
			if u.compaction != nil && p.tip != nil {
				compactions++
			}
			p.compact()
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
			if random.IntN(25) == 0 && store == nil {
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
			if _, ahead := p.Backlog(); ahead && store == nil && random.IntN(4) == 0 {
				store, taken = p.TakeSpooled(Taking{}), p.now.clone()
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
	if compactions < 3 {
		t.Errorf("only %d compactions were taken up beside later cuts", compactions)
	}
}

func TestTheCommitOfAProvisionalCutFetchesNothing(t *testing.T) {
	p, random := newPair(t), rand.New(rand.NewPCG(1, 2))
	compactions := 0
	for cut := range uint64(60) {
		for range 20 {
			p.write("m", random.Uint64N(512), 4, cut+3)
		}
		p.spoolCut()
		p.store.SetFault(func(op blobtest.Op, apply func() error) error {
			if (op.Verb == "get" || op.Verb == "read") && strings.HasPrefix(op.Key, format.DataPrefix("a")) {
				t.Errorf("the commit of cut %d fetches %s", cut, op.Key)
			}
			return apply()
		})
		u, err := p.TakeSpooled(Taking{})(bg)
		must(t, err)
		_, err = p.Commit(bg, u, CommitOptions{})
		must(t, err)
		p.store.SetFault(nil)
		if u.compaction != nil {
			compactions++
		}
		p.spoolCut()
		if cut%3 == 0 { // The commits between find packs that are due.
			p.compact()
		}
	}
	headHolds(t, p.all, "a", p.now)
	if compactions == 0 {
		t.Error("an actor whose cuts are all spooled is never compacted")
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
	if _, err := p.TakeSpooled(Taking{})(bg); err == nil || p.MaySpool() {
		t.Fatalf("the writer may go on after an upload that ended with %v", err)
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
	must(t, p.reopen())
	p.write("m", 50, 100, 5)
	p.save(t)
	headHolds(t, p.all, "a", p.now)

	// This worker dies between a commit and the next note in the spool.
	p.commitUnderTheCut()
	if must(t, p.reopen()); !p.MaySpool() {
		t.Error("the next worker may not spool before it has committed")
	}
	p.save(t)
	headHolds(t, p.all, "a", p.now)

	// Nothing then shows that the spool's cut is the newer one.
	p.commitUnderTheCut()
	p.rewriteHead(dropSequences)
	if err := p.reopen(); !errors.Is(err, ErrSpoolLost) {
		t.Errorf("a spool on an older generation that has no sequence gives %v", err)
	}
}

// The worker has died between a commit's swap and the removal of its note.
func TestTheNextWorkerDropsASpoolThatIsCommitted(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 100, 3)
	p.spoolCut()
	p.write("m", 50, 100, 5)
	u, err := p.upload(bg)
	must(t, err)
	p.Swap(bg, u, CommitOptions{})
	clear(p.pending)
	must(t, p.reopen())
	p.save(t)
	headHolds(t, p.all, "a", p.now)
}

func TestSequencesRiseWithoutAClock(t *testing.T) {
	p := newPair(t)
	last := p.Head().Latest().Cut.Sequence
	for i := range 4 {
		must(t, p.reopen())
		p.clock = time.Unix(0, 0)
		now := p.spoolCut().Cut
		if i%2 == 0 {
			p.save(t)
			now = p.Head().Latest().Cut
		}
		if now.Sequence <= last {
			t.Fatalf("%d follows %d", now.Sequence, last)
		}
		last = now.Sequence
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
	before := p.MaySpool()
	if p.save(t); before || !p.MaySpool() {
		t.Errorf("it may before the commit: %t, and after: %t", before, p.MaySpool())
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

func TestASpoolOfManySmallCutsHasFewPacks(t *testing.T) {
	p := newPair(t)
	for i := range uint64(3 * mostSmallSpooled) {
		p.write("m", i, 1, 3)
		if n := len(p.spoolCut().Packs); n > mostSmallSpooled+2 {
			t.Fatalf("cut %d has %d packs", i, n)
		}
	}
	p.save(t)
	headHolds(t, p.all, "a", p.now)
}

func (o *Offer) size() (bytes uint64) {
	for _, whole := range o.Packs {
		bytes += whole.Length
	}
	return bytes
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

// restart carries the pair's writer on as its next worker would without the store, and reopen as it would with that.
func (p *pair) restart(r *Repo) error {
	w, err := r.ResumeWriter(bg, nil, packstore.NewSpool(p.spoolDir), p.Head().Generation)
	if err == nil {
		p.Writer = w
	}
	return err
}

func (p *pair) reopen() (err error) {
	if p.Writer, _, err = p.all.NewWriter(bg, p.Head()); err != nil {
		return err
	}
	return p.UseSpool(bg, packstore.NewSpool(p.spoolDir))
}

// storeDown returns a repo that has nothing of the pair's.
func (p *pair) storeDown() *Repo { return NewRepo(blobtest.NewMemory()).WithVersion(p.repo.cluster) }

func TestARestartJustAfterACommitLeavesTheFollowerItsCuts(t *testing.T) {
	for name, commit := range map[string]func(*pair){
		"of the newest cut": func(p *pair) {
			p.streamOne()
			u, err := p.TakeSpooled(Taking{})(bg)
			must(t, err)
			_, err = p.Commit(bg, u, CommitOptions{})
			must(t, err)
		},
		"of an earlier cut": (*pair).commitUnderTheCut,
		"of a fresh cut": func(p *pair) {
			p.streamOne()
			p.save(t)
		},
		"that the worker remembers as it stops": func(p *pair) {
			p.save(t)
			must(t, p.Remember())
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.store.Groups = 24
			commit(p)
			if must(t, p.restart(p.storeDown())); !p.MaySpool() {
				t.Fatal("the next worker may not spool")
			}
			p.write("m", 20, 300, 9)
			p.deliver(p.spoolCut())
			must(t, p.restart(p.all))
			p.takeOver()
			headHolds(t, p.all, "a", p.now)
		})
	}
}

func TestCopiesOfRecordsDoNotPileUp(t *testing.T) {
	p := newPair(t)
	p.store.Groups = 24
	for i := range uint64(20) {
		p.write("m", i, 1, i+3)
		p.save(t)
		must(t, p.Remember())
	}
	if files, _ := filepath.Glob(p.spoolDir + "-records/*"); len(files) != len(p.base.layers)+2 {
		t.Errorf("it keeps %d files for %d layers", len(files), len(p.base.layers))
	}
}

func TestNoWriterResumesFromAGenerationThatIsOutdated(t *testing.T) {
	p := newPair(t)
	must(t, p.Remember())
	p.Writer = resume(t, p.all, p.Head(), p.now).Writer // It knows nothing of the spool, as an earlier release would not.
	p.save(t)
	if p.restart(p.all) == nil {
		t.Error("it has resumed")
	}
}

func TestTheNextWorkerRunsAheadWithoutTheStore(t *testing.T) {
	p := newPair(t)
	for cut := range uint64(4) {
		p.write("m", 100*cut, 150, cut+3)
		p.discard("m", 500-cut, 1)
		p.deliver(p.spoolCut())
		must(t, p.restart(p.storeDown()))
		if !p.MaySpool() {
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
			u, err := p.TakeSpooled(Taking{})(bg)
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

// A commit takes a fresh cut or a spooled one. Its swap lands or not, while cuts go on and workers restart. The last one dies, or commits on.
func TestCutsGoOnWhileASwapIsInDoubt(t *testing.T) {
	carried, whole := 0, 0
	defer func() {
		if carried == 0 || whole == 0 {
			t.Errorf("%d swaps in doubt have carried their packs, and %d have named packs of the spool", carried, whole)
		}
	}()
	for seed := range uint64(96) {
		p, random, fill := newPair(t), rand.New(rand.NewPCG(seed, 2)), uint64(2)
		lands, dies, fresh, restarts := seed&1 != 0, seed&2 != 0, seed&4 != 0, seed&8 != 0
		p.largeState, p.store.Groups = true, 24*int(seed>>5&1) // With groups, a swap carries a small pack.
		if seed >= 80 {
			p.follower = p.all.NewCache("a", p.cacheDir, &tally{memory: 4 << 20, disk: 1 << 40})
		}
		change := func() {
			if seed >= 64 && random.IntN(2) == 0 { // It leaves a dense pack.
				p.write("files", 600*random.Uint64N(4), 600, 2*fill+1)
			}
			for range 6 {
				fill++
				p.write("m", random.Uint64N(512), 1+random.Uint64N([]uint64{8, 300}[seed>>4&1]), fill)
			}
			p.edit("m", random.Uint64N(512), 40, 1<<random.UintN(format.PageParts), 1)
			p.discard("m", random.Uint64N(512), 2)
			p.borrow("n", "m", random.Uint64N(512), 1+random.Uint64N(60))
		}
		stream := func(cuts int) {
			for range cuts {
				change()
				p.deliver(p.spoolCut())
			}
		}
		upload := func() *Upload {
			stream(random.IntN(3))
			if fresh {
				change()
				u, err := p.upload(bg)
				must(t, err)
				return u
			}
			stream(1)
			u, err := p.TakeSpooled(Taking{Hasty: random.IntN(3) == 0})(bg)
			must(t, err)
			return u
		}
		sweep := func() { must(t, errors.Join(p.Sweep(bg), p.all.GC.Sweep(bg, "a"))) }
		commit := func(u *Upload, want model) {
			_, err := p.Commit(bg, u, CommitOptions{})
			must(t, errors.Join(err, p.shed(bg, nil)))
			sweep()
			headHolds(t, p.all, "a", want)
		}
		for range random.IntN(6) { // So that the next also empties packs of its base.
			u := upload()
			commit(u, p.now)
			clear(p.pending)
		}

		u, uploaded := upload(), p.now.clone()
		if slices.ContainsFunc(u.next.manifest.Reads(u.ref), format.IsSpooled) {
			whole++
		}
		ctx, cancel := context.WithCancel(bg)
		if !lands {
			cancel()
		}
		p.Swap(ctx, u, CommitOptions{})
		if cancel(); fresh {
			offer, err := p.SpoolUpload(bg, u, func(string) {})
			must(t, err)
			clear(p.pending)
			p.deliver(offer)
			carried += min(len(u.deferred.Pack), 1)
		}
		stream(1)
		for i := 0; restarts && i <= random.IntN(3); i++ {
			if must(t, p.restart(p.storeDown())); !p.MaySpool() {
				t.Fatalf("seed %d: the next worker may not spool", seed)
			}
			stream(random.IntN(3))
			must(t, p.restart(p.all))
			sweep()
		}
		if !dies && !restarts {
			commit(u, uploaded)
		}
		if !dies {
			u := upload()
			commit(u, p.now)
			clear(p.pending)
			stream(1)
		}
		p.takeOver()
		headHolds(t, p.all, "a", p.now)
	}
}

func TestADeadWorkersSwapCannotLandUnderItsSuccessorsUpload(t *testing.T) {
	p := newPair(t)
	p.streamOne()
	u, err := p.TakeSpooled(Taking{})(bg)
	must(t, err)
	var late func() error
	ctx, cancel := context.WithCancel(bg)
	defer cancel()
	p.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key != format.HeadPrefix+"a" || op.Verb == "get" {
			return apply()
		}
		late = apply
		cancel()
		return context.Canceled
	})
	p.Swap(ctx, u, CommitOptions{})
	p.store.SetFault(nil)
	must(t, p.restart(p.all))
	p.write("m", 5, 10, 5)
	u, err = p.upload(bg)
	if must(t, err); late() == nil {
		t.Error("it has landed")
	}
	_, err = p.Commit(bg, u, CommitOptions{})
	must(t, err)
	headHolds(t, p.all, "a", p.now)
}

func TestAnInstanceThatHasNotCommittedYetHasItsCutAdopted(t *testing.T) {
	p := newPair(t)
	h, err := p.all.Heads.Claim(bg, p.Head(), heads.Owner{Node: "n3", Lease: "l3"}, false)
	must(t, err)
	p.Writer, _, err = p.all.NewWriter(bg, h)
	if must(t, errors.Join(err, p.UseSpool(bg, packstore.NewSpool(p.spoolDir)))); !p.MaySpool() {
		t.Fatal("it may not spool")
	}
	p.streamOne()
	must(t, p.restart(p.all))
	p.write("m", 5, 10, 5)
	p.deliver(p.spoolCut())
	p.takeOver()
	headHolds(t, p.all, "a", p.now)
}

func TestAnActorWithoutAGenerationHasAStream(t *testing.T) {
	for name, end := range map[string]func(*pair){
		"a takeover": func(p *pair) { p.takeOver() },
		"a commit":   func(p *pair) { p.save(t) },
		"a takeover after the first commit": func(p *pair) {
			p.commitUnderTheCut()
			p.takeOver()
		},
		"a restart and a commit": func(p *pair) {
			must(t, p.reopen())
			p.save(t)
		},
	} {
		p := newUnsavedPair(t)
		if !p.MaySpool() {
			t.Fatalf("before %s it may not spool", name)
		}
		p.deliver(p.spoolCut())
		p.streamOne()
		end(p)
		headHolds(t, p.all, "a", p.now)
	}
}

func TestAWriterResumesAfterTwoWorkersHaveEachLeftASwapUnbooked(t *testing.T) {
	p := newPair(t)
	booked := p.Head().Generation
	for i := range uint64(2) {
		p.write("m", 10*i, 100, 2*i+3)
		p.spoolCut()
		u, err := p.TakeSpooled(Taking{})(bg)
		must(t, err)
		p.Swap(bg, u, CommitOptions{})
		p.spoolCut()
		p.Writer, err = p.all.ResumeWriter(bg, nil, packstore.NewSpool(p.spoolDir), booked)
		must(t, err)
	}
	p.write("m", 5, 10, 9)
	p.save(t)
	headHolds(t, p.all, "a", p.now)
}
