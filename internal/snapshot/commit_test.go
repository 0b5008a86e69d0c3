package snapshot

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

var second = heads.Owner{Node: "n2", Lease: "l2"}

// onceOnHead runs fault in place of the next write of a head.
func onceOnHead(store *blobtest.Memory, fault func(apply func() error) error) {
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb != "put" || !strings.HasPrefix(op.Key, format.HeadPrefix) {
			return apply()
		}
		store.SetFault(nil)
		return fault(apply)
	})
}

func TestACrashAtAnyStepLeavesAWholeGeneration(t *testing.T) {
	for step := int64(1); ; step++ {
		for _, lands := range []bool{false, true} {
			store, repo, a := newActor(t)
			a.write("m", 0, 10, 1)
			a.save(t)
			before := a.now.clone()
			a.write("m", 5, 5000, 3)

			ctx, crash := context.WithCancel(bg)
			var calls atomic.Int64
			store.SetFault(func(_ blobtest.Op, apply func() error) error {
				if calls.Add(1) != step {
					return apply()
				}
				if crash(); lands {
					_ = apply()
				}
				return io.EOF
			})
			_, err := a.commit(ctx, CommitOptions{})
			crash()
			store.SetFault(nil)

			h, takeoverErr := repo.Heads.Takeover(bg, "a", a.Head().Owner, second)
			must(t, errors.Join(takeoverErr, repo.GC.Sweep(bg, "a")))
			if err == nil && h.Generation != 2 {
				t.Fatalf("step %d: the acknowledged generation is lost", step)
			}
			headHolds(t, repo, "a", map[uint64]model{1: before, 2: a.now}[h.Generation])
			if calls.Load() < step {
				return
			}
		}
	}
}

func TestAFailedUploadLosesNoDirtyPage(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 2, 1)
	a.save(t)
	a.write("m", 0, 1, 3)
	store.SetFault(func(blobtest.Op, func() error) error { return io.EOF })
	if _, err := a.commit(bg, CommitOptions{}); err == nil {
		t.Fatal("acknowledged without a store")
	}
	store.SetFault(nil)
	a.write("m", 1, 1, 5)
	a.save(t)
	headHolds(t, repo, "a", a.now)
}

func TestAnOwnerRecognisesACommitWhoseReplyWasLost(t *testing.T) {
	for name, meanwhile := range map[string]func(*Repo) error{
		"alone":       func(*Repo) error { return nil },
		"under a pin": func(r *Repo) error { _, err := r.Heads.Fork(bg, "a", 0, "b", spec.Actor{}); return err },
		"under a lease": func(r *Repo) error {
			_, err := r.Heads.Reclaim(bg, "a", 1, heads.Owner{Node: "n1", Lease: "new"})
			return err
		},
	} {
		store, repo, a := newActor(t)
		onceOnHead(store, func(apply func() error) error {
			must(t, errors.Join(apply(), meanwhile(repo)))
			return io.EOF
		})
		for want := uint64(1); want <= 2; want++ {
			a.write("m", 0, 3, want)
			if got := a.save(t).Generation; got != want {
				t.Fatalf("%s: committed generation %d, want %d", name, got, want)
			}
			headHolds(t, repo, "a", a.now)
		}
	}
}

func TestADelayedSwapCannotLandAfterATakeover(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 1, 1)
	a.save(t)
	before := a.now.clone()
	a.write("m", 0, 1, 3)
	var late func() error
	onceOnHead(store, func(apply func() error) error {
		late = apply
		_, err := repo.Heads.Takeover(bg, "a", heads.Owner{Node: "n1", Lease: "l1"}, second)
		must(t, err)
		return io.EOF
	})
	if _, err := a.commit(bg, CommitOptions{}); !errors.Is(err, heads.ErrFenced) {
		t.Fatalf("got %v", err)
	}
	if late() == nil {
		t.Fatal("the old swap landed")
	}
	headHolds(t, repo, "a", before)
}

func TestAnOldOwnerCanNeitherCommitNorCollectWhatIsNeeded(t *testing.T) {
	_, repo, old := newActor(t)
	old.write("m", 0, 50, 1)
	h, err := repo.Heads.Takeover(bg, "a", old.save(t).Owner, second)
	must(t, err)
	a := resume(t, repo, h, old.now)
	for i := range uint64(30) {
		a.write("m", i, 10, i)
		u, err := a.upload(bg)
		must(t, errors.Join(err, old.Sweep(bg), a.Sweep(bg), repo.GC.Sweep(bg, "a")))
		_, err = a.Commit(bg, u, CommitOptions{})
		must(t, err)
		headHolds(t, repo, "a", a.now)
	}
	if _, err := old.commit(bg, CommitOptions{}); !errors.Is(err, heads.ErrFenced) {
		t.Fatalf("commit: %v", err)
	}
	if _, err := repo.Heads.Reclaim(bg, "a", 1, heads.Owner{Node: "n1", Lease: "new"}); !errors.Is(err, heads.ErrFenced) {
		t.Fatalf("reclaim: %v", err)
	}
}

func TestOneOfManyTakeoversWins(t *testing.T) {
	_, repo, a := newActor(t)
	var wins atomic.Int64
	var wg sync.WaitGroup
	for range 32 {
		wg.Go(func() {
			if _, err := repo.Heads.Takeover(bg, "a", a.Head().Owner, heads.Owner{Node: "n", Lease: format.NewID()}); err == nil {
				wins.Add(1)
			}
		})
	}
	wg.Wait()
	if h := headHolds(t, repo, "a", nil); wins.Load() != 1 || h.Epoch != 2 {
		t.Fatalf("%d winners, epoch %d", wins.Load(), h.Epoch)
	}
}

func TestARemovedActorStaysRemovedAndHoldsNoStorage(t *testing.T) {
	store, repo, a := newActor(t)
	must(t, repo.Packs.PutSeed(bg, "a", strings.NewReader("files")))
	a.write("m", 0, 5, 1)
	a.save(t)
	must(t, repo.Heads.Remove(bg, "a"))
	_, commitErr := a.commit(bg, CommitOptions{})
	_, takeoverErr := repo.Heads.Takeover(bg, "a", heads.Owner{}, second)
	_, createErr := repo.Heads.Create(bg, "a", spec.Actor{}, second)
	if !errors.Is(commitErr, heads.ErrFenced) || !errors.Is(takeoverErr, heads.ErrFenced) || !errors.Is(createErr, heads.ErrExists) {
		t.Fatal(commitErr, takeoverErr, createErr)
	}
	must(t, repo.GC.Sweep(bg, "a"))
	if left := keys(t, store, "data/"); len(left) > 0 {
		t.Fatalf("left behind: %v", left)
	}
}

func TestCommitsFinishWhileDeletesFail(t *testing.T) {
	store, repo, a := newActor(t)
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "delete" {
			return io.EOF
		}
		return apply()
	})
	var sweeps sync.WaitGroup
	ctx, stop := context.WithCancel(bg)
	for i := range uint64(40) {
		a.write("m", 0, 5, i)
		a.save(t)
		sweeps.Go(func() { _ = a.Sweep(ctx) })
	}
	h, err := a.commit(bg, CommitOptions{Handover: &heads.Owner{}})
	stop()
	sweeps.Wait()
	if err != nil || h.State != heads.Suspended {
		t.Fatal(h.State, err)
	}
	headHolds(t, repo, "a", a.now)
}

func TestHeldAndNamedGenerationsOutliveCollection(t *testing.T) {
	_, repo, a := newActor(t)
	want := map[uint64]model{}
	var h heads.Head
	for i := uint64(1); i <= 40; i++ {
		a.write("m", 0, 300, 2*i+1)
		var err error
		h, err = a.commit(bg, CommitOptions{Name: map[uint64]string{2: "kept", 3: "moved", 4: "moved"}[i], Hold: []uint64{1}})
		must(t, errors.Join(err, a.Sweep(bg)))
		if i <= 2 || i == 4 || i >= 28 {
			want[i] = a.now.clone()
		}
	}
	if len(h.Kept) != len(want) {
		t.Fatalf("kept %+v", h.Kept)
	}
	for _, k := range h.Kept {
		must(t, differs(repo, k.Manifest, want[k.Generation]))
	}
}

func TestForksOutliveTheirAncestorsAndThenFreeThem(t *testing.T) {
	store, repo, a := newActor(t)
	parent := "a"
	for i, id := range []string{"b", "c"} {
		a.write("m", uint64(i)*20, 20, 1)
		a.save(t)
		_, err := repo.Heads.Fork(bg, parent, 0, id, spec.Actor{})
		must(t, errors.Join(err, repo.Heads.Remove(bg, parent), repo.GC.Sweep(bg, parent), repo.GC.Sweep(bg, "a")))
		h, err := repo.Heads.Takeover(bg, id, heads.Owner{}, second)
		must(t, err)
		headHolds(t, repo, id, a.now)
		a, parent = resume(t, repo, h, a.now), id
	}
	must(t, errors.Join(repo.Heads.Remove(bg, "c"), repo.GC.Sweep(bg, "c")))
	if left := keys(t, store, "data/"); len(left) > 0 {
		t.Fatalf("left behind: %v", left)
	}
}

// A restore may read its generation for as long as it commits nothing, or holds that generation.
func TestARestoreThatIsHeldOpenOutlastsCompactionAndCollection(t *testing.T) {
	store, repo, a := newActor(t)
	for i := range uint64(4) {
		a.write("m", i*100, 400, 2*i+1)
		a.save(t)
	}
	want, old := a.now.clone(), keys(t, store, "data/")
	_, err := repo.Heads.Fork(bg, "a", 0, "b", spec.Actor{})
	must(t, err)
	h, err := repo.Heads.Takeover(bg, "b", heads.Owner{}, second)
	must(t, err)
	b, from := resume(t, repo, h, want), h.Latest()
	churn := func(in *instance, opts CommitOptions) {
		for i := range uint64(30) {
			in.write("m", i%7*100, 90, 2*i+11)
			_, err := in.commit(bg, opts)
			must(t, errors.Join(err, in.Sweep(bg), repo.GC.Sweep(bg, "b")))
			must(t, differs(repo, from.Manifest, want))
		}
	}
	churn(a, CommitOptions{})
	must(t, errors.Join(repo.Heads.Remove(bg, "a"), repo.GC.Sweep(bg, "a")))
	churn(b, CommitOptions{Hold: []uint64{from.Generation}})
	if now := keys(t, store, "data/a/"); len(now) > len(old) {
		t.Fatalf("nothing was collected: %d objects, and %d before", len(now), len(old))
	}
}
