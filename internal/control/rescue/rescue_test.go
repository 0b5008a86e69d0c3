package rescue_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/rescue"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"

	"github.com/stet-run/stet/internal/snapshot/fsck"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The store has forgotten that node a was sealed and its actors taken over, so a's old writers hold the right tags.
func TestOnlyAnInstanceThatIsKnownToRunMayCommitAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, a := t.Context(), blobtest.NewMemory(), heads.Owner{Node: "a", Lease: "1"}
		_, _, err := lease.Update(ctx, store, "a", lease.Attempt{Way: lease.Open, Lease: "1"}.Apply)
		repo := must(snapshot.NewRepo(store), err)
		commit := func(w *snapshot.Writer) error {
			_, err := w.Commit(ctx, must(w.Upload(ctx, snapshot.Cut{At: time.Now()})), snapshot.CommitOptions{})
			return err
		}
		writers := map[string]*snapshot.Writer{}
		for _, id := range []string{"agrees", "behind", "moved", "sound", "unseen"} {
			w, _, err := repo.NewWriter(ctx, must(repo.Heads.Create(ctx, id, spec.Actor{Name: id}, a)))
			writers[id] = must(w, errors.Join(err, commit(w)))
		}
		running := map[string]rescue.Instance{
			"agrees": {Node: "a", Epoch: 1, Generation: 1},
			"behind": {Node: "a", Epoch: 1, Generation: 2},
			"moved":  {Node: "b", Epoch: 2, Generation: 1},
		}
		start := time.Now()
		outcomes := must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), func(key string) bool { return key != "heads/sound" }, running))
		want := []rescue.Outcome{
			{Name: "agrees", Generation: 1}, {Name: "behind", Fenced: true, Generation: 1},
			{Name: "moved", Fenced: true, Generation: 1}, {Name: "unseen", Fenced: true, Generation: 1},
		}
		if !slices.Equal(outcomes, want) || time.Since(start) <= lease.TTL {
			t.Errorf("got %v after %v", outcomes, time.Since(start))
		}
		if _, renewed, err := lease.Update(ctx, store, "a", lease.Attempt{Way: lease.Store, Lease: "1", Seq: 9}.Apply); renewed || err != nil {
			t.Errorf("the lease was renewed: %v", err)
		}
		for id, w := range writers {
			fenced, err := id != "agrees" && id != "sound", commit(w)
			if h := must(repo.Heads.Get(ctx, id)); errors.Is(err, heads.ErrFenced) != fenced ||
				fenced && (h.Epoch <= heads.Skipped || h.Generation <= heads.Skipped || h.Owner != a) {
				t.Errorf("%s: its commit gave %v, and left %+v", id, err, h)
			}
			if r := must(fsck.New(repo.Packs, nil).Check(ctx, id)); len(r.Problems) > 0 {
				t.Errorf("%s: %v", id, r.Problems)
			}
		}
	})
}

// Only the heads of "ahead" and "gone" are in doubt. Each actor but "whole" has lost its one pack.
func TestEveryActorThatHasLostSomethingIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), blobtest.NewMemory()
		repo, writers := snapshot.NewRepo(store), map[string]*snapshot.Writer{}
		commit := func(id string) (heads.Head, error) {
			return writers[id].Commit(ctx, must(writers[id].Upload(ctx, snapshot.Cut{At: time.Now()})), snapshot.CommitOptions{})
		}
		for _, id := range []string{"ahead", "holed", "whole"} {
			w, _, err := repo.NewWriter(ctx, must(repo.Heads.Create(ctx, id, spec.Actor{Name: id}, heads.Owner{Node: "a", Lease: "1"})))
			writers[id] = must(w, err)
			if h := must(commit(id)); id != "whole" {
				must(0, store.Delete(ctx, h.Latest().Manifest.Key))
			}
		}
		survivor, _, err := store.Get(ctx, "heads/ahead")
		must(commit("ahead"))
		must(store.Put(ctx, "heads/ahead", must(survivor, err), blob.Condition{}))

		known := map[string]rescue.Instance{"ahead": {Name: "ahead", Node: "a", Epoch: 1, Generation: 2}, "gone": {Name: "gone"}}
		var got []string
		for _, o := range must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), func(key string) bool { return key == "heads/ahead" || key == "heads/gone" }, known)) {
			got = append(got, fmt.Sprintf("%s %v %.12s", o.Name, o.Fenced, o.Lost))
		}
		if want := []string{"ahead false generation 1", "gone true all of it: t", "holed false generation 1"}; !slices.Equal(got, want) {
			t.Errorf("got %q", got)
		}
		if h, err := commit("ahead"); err != nil || h.Generation != 3 {
			t.Errorf("the instance that is the only whole copy commits generation %d: %v", h.Generation, err)
		}
		if name, err := repo.Recovery.Last(ctx); name == "" || must(repo.Heads.Get(ctx, "whole")).Recovery != name {
			t.Errorf("the recovery is announced as %q: %v", name, err)
		}
	})
}

// Of an actor that runs nowhere, the controllers know only the epoch.
// Such an instance has no writer that could find what it must save again.
func TestAnInstanceWithoutItsHeadDoesNotCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), blobtest.NewMemory()
		repo := snapshot.NewRepo(store)
		w, _, err := repo.NewWriter(ctx, must(repo.Heads.Create(ctx, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "a", Lease: "1"})))
		h := must(must(w, err).Commit(ctx, must(w.Upload(ctx, snapshot.Cut{At: time.Now()})), snapshot.CommitOptions{}))
		must(0, store.Delete(ctx, h.Latest().Manifest.Key))
		known := map[string]rescue.Instance{"a": {Name: "a", Node: "a", Epoch: 1, Generation: 2, Headless: true}}
		if got := must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), func(string) bool { return true }, known)); len(got) != 1 || !got[0].Fenced {
			t.Errorf("got %+v", got)
		}
	})
}

func TestASecondRecoveryFromOneBackupUsesNoNumberTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, all := t.Context(), blobtest.NewMemory(), func(string) bool { return true }
		repo := snapshot.NewRepo(store)
		w, _, err := repo.NewWriter(ctx, must(repo.Heads.Create(ctx, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "a", Lease: "1"})))
		must(must(w, err).Commit(ctx, must(w.Upload(ctx, snapshot.Cut{At: time.Now()})), snapshot.CommitOptions{}))
		backup, _, err := store.Get(ctx, "heads/a")
		var last heads.Head
		for range 3 {
			must(store.Put(ctx, "heads/a", must(backup, err), blob.Condition{}))
			must(rescue.Fence(ctx, store, keyring.NewCluster(), new(heads.Numbers), all, map[string]rescue.Instance{"a": {Epoch: last.Epoch}}))
			h := must(repo.Heads.Get(ctx, "a"))
			if h.Epoch < last.Epoch+heads.Skipped/2 || h.Generation < last.Generation+heads.Skipped/2 {
				t.Fatalf("epoch %d and generation %d follow %d and %d", h.Epoch, h.Generation, last.Epoch, last.Generation)
			}
			last = h
		}
	})
}
