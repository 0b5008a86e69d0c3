package snapshot

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

var source, target = heads.Owner{Node: "source", Lease: "1"}, heads.Owner{Node: "target", Lease: "1"}

// lastCut returns an actor's repo, its writer, and a generation that is uploaded and not committed.
func lastCut(t *testing.T) (*Repo, *Writer, *Upload) {
	repo := NewRepo(blobtest.NewMemory())
	h, err := repo.Heads.Create(bg, "a", spec.Actor{}, source)
	must(t, err)
	w, _, err := repo.NewWriter(bg, h)
	must(t, err)
	u, err := w.Upload(bg, Cut{State: []byte("last"), At: time.Now()})
	must(t, err)
	return repo, w, u
}

func TestAnotherCanFinishAHandover(t *testing.T) {
	repo, w, u := lastCut(t)
	for range 2 {
		must(t, repo.Heads.Finish(bg, "a", 1, source, heads.LastCut{Kept: u.Kept()}, target))
	}
	h, err := w.Commit(bg, u, CommitOptions{Handover: &target})
	if err != nil || h.Generation != 1 || h.Epoch != 2 || h.Owner != target || len(h.Losses) > 0 {
		t.Errorf("got %+v, %v", h, err)
	}

	for _, accepts := range []bool{false, true} { // Only such a target is known not to have run it.
		repo, _, u = lastCut(t)
		must(t, repo.Heads.Finish(bg, "a", 1, source, heads.LastCut{Kept: u.Kept(), Accepts: accepts}, target))
		if h, err := repo.Heads.Takeover(bg, "a", target, heads.Owner{}); err != nil || accepts != (len(h.Losses) == 0) {
			t.Errorf("after the death of a target that accepts (%v): %+v, %v", accepts, h.Losses, err)
		}
	}

	// The next process of the source's worker lets the instance run on.
	repo, _, u = lastCut(t)
	_, err = repo.Heads.Reclaim(bg, "a", 1, heads.Owner{Node: source.Node, Lease: "2"})
	must(t, err)
	if err := repo.Heads.Finish(bg, "a", 1, source, heads.LastCut{Kept: u.Kept()}, target); !errors.Is(err, heads.ErrFenced) {
		t.Errorf("after a reclaim: %v", err)
	}
}

func TestOnlyASuspensionSaysThatAnActorShouldRest(t *testing.T) {
	repo, w, u := lastCut(t)
	expect := func(due bool) func(heads.Head, error) heads.Head {
		return func(h heads.Head, err error) heads.Head {
			t.Helper()
			if err != nil || h.State != heads.Suspended || h.Due != due {
				t.Fatalf("got %+v, %v", h, err)
			}
			return h
		}
	}
	expect(true)(w.Commit(bg, u, CommitOptions{Handover: &heads.Owner{}}))
	h := expect(false)(repo.Heads.Suspend(bg, "a", spec.Paused, nil))
	expect(true)(repo.Heads.Rollback(bg, h, 1))
	expect(true)(repo.Heads.Fork(bg, "a", 0, "b", spec.Actor{}))
}

func TestChangesAsideMakeNoTakeoverStale(t *testing.T) {
	repo, w, u := lastCut(t)
	seen, err := w.Commit(bg, u, CommitOptions{Handover: &heads.Owner{}})
	must(t, err)
	aside := func() {
		_, err := repo.Heads.Respec(bg, "a", func(h heads.Head) (spec.Actor, error) { return h.Spec, nil })
		must(t, err)
		_, err = repo.Heads.Fork(bg, "a", 0, format.NewID(), spec.Actor{})
		must(t, err)
		_, _, err = repo.Heads.PrepareRollback(bg, "a", 1)
		must(t, err)
	}
	aside()
	seen, err = repo.Heads.Rollback(bg, seen, 1)
	must(t, err)
	suspended, err := repo.Heads.Suspend(bg, "a", spec.Paused, nil)
	must(t, err)
	aside()
	if _, err := repo.Heads.Claim(bg, seen, target, false); !errors.Is(err, heads.ErrFenced) {
		t.Errorf("a claim from before a suspension: %v", err)
	}
	_, err = repo.Heads.Claim(bg, suspended, target, false)
	must(t, err)
}

func TestAStopNoteLapses(t *testing.T) {
	for life, stands := range map[time.Duration]bool{time.Hour: true, -time.Second: false} {
		repo, _, _ := lastCut(t)
		must(t, repo.Heads.NoteStop(bg, "a", 1, true, life))
		if h, err := repo.Heads.Reclaim(bg, "a", 1, heads.Owner{Node: source.Node, Lease: "2"}); err != nil || (h.StopNote != nil) != stands {
			t.Errorf("one for %v: got %+v, %v", life, h.StopNote, err)
		}
	}
}

func TestAHandoverIsLostOnlyIfItsTargetMayHaveRunIt(t *testing.T) {
	nothing := func(*Repo) (heads.Head, error) { return heads.Head{}, nil }
	for name, c := range map[string]struct {
		accepts bool
		then    func(*Repo) (heads.Head, error)
		losses  int
	}{
		"not accepted":          {true, nothing, 0},
		"accepted":              {true, func(r *Repo) (heads.Head, error) { return r.Heads.Accept(bg, "a", 2, target) }, 1},
		"an older target":       {false, nothing, 1},
		"a recovery in between": {true, func(r *Repo) (heads.Head, error) { return r.Heads.Mark(bg, "a", "r") }, 1},
		"a later owner":         {true, func(r *Repo) (heads.Head, error) { return r.Heads.Takeover(bg, "a", target, source) }, 1},
	} {
		repo, w, u := lastCut(t)
		_, err := w.Commit(bg, u, CommitOptions{Handover: &target, Accepts: c.accepts})
		must(t, err)
		_, err = c.then(repo)
		must(t, err)
		h, err := repo.Heads.Get(bg, "a")
		must(t, err)
		if h, err = repo.Heads.Claim(bg, h, heads.Owner{}, false); err != nil || len(h.Losses) != c.losses || h.Abandoned != (c.losses > 0) {
			t.Errorf("%s: got %+v, %v", name, h, err)
		}
		if _, err := repo.Heads.Accept(bg, "a", 2, target); !errors.Is(err, heads.ErrFenced) {
			t.Errorf("%s: a late acceptance: %v", name, err)
		}
	}
}

func TestAStopNoteCanBeTakenBack(t *testing.T) {
	repo, _, _ := lastCut(t)
	must(t, repo.Heads.NoteStop(bg, "a", 1, true, time.Hour))
	for epoch, stands := range []bool{true, false} {
		must(t, repo.Heads.WithdrawStop(bg, "a", uint64(epoch)))
		if h, err := repo.Heads.Reclaim(bg, "a", 1, source); err != nil || (h.StopNote != nil) != stands {
			t.Errorf("epoch %d: got %+v, %v", epoch, h.StopNote, err)
		}
	}
}

// The instance runs on after ErrVoid, so no leader may hand its head to another, whatever the store has by then.
func TestALastCommitThatARecoveryRefusesIsVoidForGood(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"a pack that lands again", "a host file"} {
		store, repo, a := newActor(t)
		a.save(t)
		a.write("m", 0, 1000, 1)
		u, err := a.upload(bg)
		must(t, err)
		landAgain, to := survivor(t, store, format.DataRoot), heads.Owner{Node: "n2", Lease: "l2"}
		opts := CommitOptions{Handover: &to}
		if lost == "a host file" {
			opts.Again = func(context.Context) error { return blob.ErrFull }
		} else {
			must(t, store.Delete(bg, u.ref.Key))
		}
		mark(t, repo, "a")
		if _, err := a.Commit(bg, u, opts); !errors.Is(err, ErrVoid) {
			t.Errorf("without %s, the commit gives %v", lost, err)
		}
		landAgain()
		if err := repo.Heads.Finish(bg, "a", 1, heads.Owner{Node: "n1", Lease: "l1"}, heads.LastCut{Kept: u.Kept()}, to); !errors.Is(err, heads.ErrNotFound) {
			t.Fatalf("without %s, the leader's swap gives %v", lost, err)
		}
		_, err = a.Audit(bg)
		must(t, err)
		a.saveAgain(t)
		headHolds(t, repo, "a", a.now)
	}
}
