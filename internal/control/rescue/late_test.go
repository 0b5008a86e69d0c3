package rescue_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/rescue"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"

	"github.com/stet-run/stet/internal/snapshot/fsck"
)

func everything(string) bool { return true }

// saved returns a store of 24 groups with the actor "a", which has one generation.
func saved(t *testing.T) (*blobtest.Memory, *snapshot.Repo) {
	ctx, store := t.Context(), blobtest.NewMemory()
	store.Groups = 24
	repo := snapshot.NewRepo(store)
	w, _, err := repo.NewWriter(ctx, must(repo.Heads.Create(ctx, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "a", Lease: "1"})))
	must(must(w, err).Commit(ctx, must(w.Upload(ctx, snapshot.Cut{At: time.Now()})), snapshot.CommitOptions{}))
	return store, repo
}

// survivor returns a function that takes an object back to what it is now.
func survivor(ctx context.Context, store blob.Store, key string) (goBack func()) {
	data, _, err := store.Get(ctx, key)
	return func() { must(store.Put(ctx, key, must(data, err), blob.Condition{})) }
}

func objects(ctx context.Context, store blob.Store, prefix string) (n int) {
	for _, err := range store.List(ctx, prefix) {
		n += must(1, err)
	}
	return n
}

// A delayer is a network that holds back every deletion.
type delayer struct {
	blob.Store
	held []blob.Commit
}

func (d *delayer) Commit(ctx context.Context, c blob.Commit) (string, error) {
	if c.Key != "" {
		return d.Store.Commit(ctx, c)
	}
	d.held = append(d.held, c)
	return "", context.DeadlineExceeded
}

// The removal is lost. The deletions that followed it arrive after the recovery.
func TestADeletionFromBeforeARecoveryNeverLandsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		store, repo := saved(t)
		network := &delayer{Store: store}
		remover := snapshot.NewRepo(network)
		for range 2 {
			must(remover.Recovery.Last(ctx))
			goBack := survivor(ctx, store, "heads/a")
			must(0, remover.Heads.Remove(ctx, "a"))
			if remover.GC.Sweep(ctx, "a") == nil {
				t.Fatal("nothing was held back")
			}
			goBack()
			must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), everything, nil))
			for _, c := range network.held {
				_, _ = store.Commit(ctx, c)
			}
			if r := must(fsck.New(repo.Packs, nil).Check(ctx, "a")); len(r.Problems) > 0 {
				t.Fatal(r.Problems)
			}
		}
		// One that has heard of neither recovery still deletes what is garbage now.
		if err := errors.Join(repo.Heads.Remove(ctx, "a"), repo.GC.Sweep(ctx, "a")); err != nil || objects(ctx, store, "data/") > 0 {
			t.Errorf("%d objects are left: %v", objects(ctx, store, "data/"), err)
		}
	})
}

// The pin is lost, and the fork's head is written only when the recovery is over.
func TestAForkThatSpansARecoveryIsPinnedOrFails(t *testing.T) {
	for _, pinLost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			store, repo := saved(t)
			goBack := survivor(ctx, store, "heads/a")
			store.SetFault(func(op blobtest.Op, apply func() error) error {
				if op.Key == "heads/child" {
					if store.SetFault(nil); pinLost {
						goBack()
					}
					must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), everything, nil))
				}
				return apply()
			})
			_, err := repo.Heads.Fork(ctx, "a", 0, "child", spec.Actor{})
			switch h := must(repo.Heads.Get(ctx, "child")); {
			case pinLost && (err == nil || h.State != heads.Removed):
				t.Errorf("without its pin, the fork is %s: %v", h.State, err)
			case !pinLost && (err != nil || h.Recovery == ""):
				t.Errorf("with its pin, the fork has the mark %q: %v", h.Recovery, err)
			}
		})
	}
}

func TestAnActorWhosePinNamesALostManifestCanBeSweptOnceRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		store, repo := saved(t)
		must(0, store.Delete(ctx, must(repo.Heads.Fork(ctx, "a", 0, "child", spec.Actor{})).Latest().Manifest.Key))
		must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), everything, nil))
		must(store.Put(ctx, "data/a/garbage", []byte("x"), blob.Condition{}))
		if err := errors.Join(repo.Heads.Remove(ctx, "a"), repo.GC.Sweep(ctx, "a")); err != nil {
			t.Fatal(err)
		}
		if objects(ctx, store, "data/a/garbage") > 0 {
			t.Error("its garbage is left")
		}
	})
}

// A full store takes only conditional writes, and nobody can make room in one that is closed.
type full struct{ blob.Store }

func (f full) Put(ctx context.Context, key string, data []byte, c blob.Condition) (string, error) {
	if c == (blob.Condition{}) {
		return "", blob.ErrFull
	}
	return f.Store.Put(ctx, key, data, c)
}

func TestAFullStoreCanBeRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		store, repo := saved(t)
		goBack := survivor(ctx, store, "heads/a")
		must(repo.Heads.Fork(ctx, "a", 0, "child", spec.Actor{}))
		for range 2 {
			goBack()
			if _, err := rescue.Fence(ctx, full{store}, keyring.NewCluster(), new(heads.Numbers), everything, nil); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// No controller tells the second recovery of the first. The backup may itself come after a recovery.
func TestAForgottenRecoverysNumbersAreNotUsedAgain(t *testing.T) {
	for _, year := range []int{2027, 2085} {
		for earlier := range 2 {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)))
				ctx, store := t.Context(), blobtest.NewMemory()
				repo := snapshot.NewRepo(store)
				fence := func() heads.Head {
					must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), func(string) bool { return true }, nil))
					return must(repo.Heads.Get(ctx, "a"))
				}
				must(repo.Heads.Create(ctx, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "a", Lease: "1"}))
				for range earlier {
					fence()
				}
				backup, _, err := store.Get(ctx, "heads/a")
				var heads [2]heads.Head
				for i := range heads {
					time.Sleep(time.Hour)
					must(store.Put(ctx, "heads/a", must(backup, err), blob.Condition{}))
					heads[i] = fence()
				}
				// In that hour the actor can have had a takeover each second, and a commit each millisecond.
				if a, b := heads[0], heads[1]; b.Epoch < a.Epoch+3600 || b.Used < a.Used+3600_000 || b.Epoch > math.MaxInt32 {
					t.Errorf("in %d, after %d recoveries, epoch %d follows %d, and generation %d follows %d", year, earlier, b.Epoch, a.Epoch, b.Used, a.Used)
				}
			})
		}
	}
}

func TestForgottenRecoveriesOnTopOfEachOtherArePassedAfterTwelveDaysEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
		ctx, store := t.Context(), blobtest.NewMemory()
		repo := snapshot.NewRepo(store)
		fence := func() heads.Head {
			must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), func(string) bool { return true }, nil))
			return must(repo.Heads.Get(ctx, "a"))
		}
		must(repo.Heads.Create(ctx, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "a", Lease: "1"}))
		backup, _, err := store.Get(ctx, "heads/a")
		fence()
		fence()
		third := fence()
		time.Sleep(2 * 12 * 24 * time.Hour)
		must(store.Put(ctx, "heads/a", must(backup, err), blob.Condition{}))
		if h := fence(); h.Epoch <= third.Epoch || h.Used <= third.Used {
			t.Errorf("epoch %d follows %d, and generation %d follows %d", h.Epoch, third.Epoch, h.Used, third.Used)
		}
	})
}
