package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"

	"github.com/stet-run/stet/internal/snapshot/fsck"
)

func forkMany(t *testing.T, repo *Repo, n int) (forks []heads.Head) {
	for range n {
		h, err := repo.Heads.Fork(bg, "a", 0, format.NewID(), spec.Actor{})
		must(t, err)
		forks = append(forks, h)
	}
	return forks
}

func discardActor(t *testing.T, repo *Repo, id string) {
	must(t, errors.Join(repo.Heads.Remove(bg, id), repo.GC.Sweep(bg, id)))
}

func storesNothing(t *testing.T, repo *Repo) {
	for id, err := range repo.GC.Holders(bg, "") {
		t.Fatalf("%s still has objects: %v", id, err)
	}
}

// A full store swaps only the heads that travel in a commit stream.
func TestATemplatesHeadStaysSmallHoweverManyForksItHas(t *testing.T) {
	t.Parallel()
	const made, many = 200, 10_000
	store, repo, a := newActor(t)
	a.save(t)
	forkMany(t, repo, made)
	head, _, err := store.Get(bg, format.HeadPrefix+"a")
	if must(t, err); len(head)*many/made >= blob.MaxCarried {
		t.Errorf("%d forks make a head of %d bytes, so %d make one that a full store refuses", made, len(head), many)
	}
}

func TestRelayedForksOutliveTheirTemplateAndThenFreeIt(t *testing.T) {
	t.Parallel()
	_, repo, a := newActor(t)
	a.write("m", 0, 10, 1)
	a.save(t)
	forks := forkMany(t, repo, heads.DirectPins+2)

	// The first relay loses its last child, and must get no other.
	closed := forks[heads.DirectPins].Parent
	must(t, repo.GC.Unpin(bg, closed, forks[heads.DirectPins]))
	must(t, repo.GC.Unpin(bg, closed, forks[heads.DirectPins+1]))
	forks = append(forks, forkMany(t, repo, 2)...)
	last := forks[len(forks)-1]
	if !heads.IsRelay(closed) || !heads.IsRelay(last.Parent) || last.Parent == closed {
		t.Fatalf("the relays are %s and %s", closed, last.Parent)
	}
	again, err := repo.Heads.Fork(bg, "a", 0, last.ID, spec.Actor{})
	if must(t, err); again.Token != last.Token {
		t.Error("a repetition has made another head")
	}

	discardActor(t, repo, "a")
	for _, h := range forks[:len(forks)-1] {
		discardActor(t, repo, h.ID)
	}
	headHolds(t, repo, last.ID, a.now)
	report, err := fsck.New(repo.Packs, nil).Survey(bg, last.ID)
	if must(t, err); len(report.Problems) > 0 {
		t.Error(report.Problems)
	}
	discardActor(t, repo, last.ID)
	storesNothing(t, repo)
}

func TestForksThatArePinnedTogetherOutliveTheirTemplateAndThenFreeIt(t *testing.T) {
	t.Parallel()
	_, repo, a := newActor(t)
	a.write("m", 0, 10, 1)
	a.save(t)
	var kept []string
	var holders []string
	for _, count := range []int{3, heads.DirectPins, 2} { // In the head, in a new relay, and in that again.
		ids := make([]string, count)
		for i := range ids {
			ids[i] = format.NewID()
		}
		pinned, err := repo.Heads.PinForForks(bg, "a", 0, ids)
		must(t, err)
		var last heads.Head
		for _, id := range ids {
			last, err = repo.Heads.ForkPinned(bg, pinned, id, spec.Actor{})
			must(t, err)
		}
		for _, id := range ids[:count-1] {
			discardActor(t, repo, id)
		}
		kept, holders = append(kept, last.ID), append(holders, last.Parent)
	}
	if holders[0] != "a" || !heads.IsRelay(holders[1]) || holders[2] != holders[1] {
		t.Errorf("the pins are in %v", holders)
	}
	discardActor(t, repo, "a")
	for _, id := range kept {
		headHolds(t, repo, id, a.now)
		discardActor(t, repo, id)
	}
	storesNothing(t, repo)
}

func TestAFullRelayIsFollowedByAnother(t *testing.T) {
	t.Parallel()
	_, repo, a := newActor(t)
	a.save(t)
	relay := forkMany(t, repo, heads.DirectPins+1)[heads.DirectPins].Parent
	_, err := repo.Heads.Update(bg, relay, func(h *heads.Head, _ bool) error {
		h.Pins = slices.Repeat(h.Pins, heads.RelayPins)
		return nil
	})
	must(t, err)
	if next := forkMany(t, repo, 2); next[0].Parent == relay || next[0].Parent != next[1].Parent || !heads.IsRelay(next[0].Parent) {
		t.Errorf("after %s come %s and %s", relay, next[0].Parent, next[1].Parent)
	}
}

func TestAForkThatNeverCameLeavesItsRelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, repo, a := newActor(t)
		a.save(t)
		forks := forkMany(t, repo, heads.DirectPins)
		ctx, crash := context.WithCancel(bg)
		store.SetFault(func(op blobtest.Op, apply func() error) error {
			if op == (blobtest.Op{Verb: "put", Key: format.HeadPrefix + "never"}) {
				crash()
				return ctx.Err()
			}
			return apply()
		})
		_, err := repo.Heads.Fork(ctx, "a", 0, "never", spec.Actor{})
		store.SetFault(nil)
		h, _ := repo.Heads.Get(bg, "a")
		if err == nil || !slices.ContainsFunc(h.Pins, heads.Pin.Relayed) {
			t.Fatalf("the fork should have ended after its relay's pin: %v", err)
		}
		for _, h := range forks {
			discardActor(t, repo, h.ID)
		}
		time.Sleep(2 * gc.AbandonedFork)
		discardActor(t, repo, "a")
		for range 2 {
			must(t, repo.GC.Sweep(bg, "a"))
		}
		storesNothing(t, repo)
	})
}

// The recovery passes between the fork's pin and its head.
func TestARecoveryMarksOrUndoesARelayedFork(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"nothing", "the fork's pin", "the relay's pin"} {
		store, repo, a := newActor(t)
		a.save(t)
		relay := forkMany(t, repo, heads.DirectPins+1)[heads.DirectPins].Parent
		store.SetFault(func(op blobtest.Op, apply func() error) error {
			if op == (blobtest.Op{Verb: "put", Key: format.HeadPrefix + "late"}) {
				store.SetFault(nil)
				if from, ok := map[string][2]string{"the fork's pin": {relay, "late"}, "the relay's pin": {"a", relay}}[lost]; ok {
					must(t, repo.GC.Unpin(bg, from[0], heads.Head{ID: from[1]}))
				}
				_, err := repo.Heads.Mark(bg, "a", "r")
				must(t, err)
			}
			return apply()
		})
		h, err := repo.Heads.Fork(bg, "a", 0, "late", spec.Actor{})
		if got, want := fmt.Sprint(h.Recovery == "r", errors.Is(err, heads.ErrNotFound)), fmt.Sprint(lost == "nothing", lost != "nothing"); got != want {
			t.Errorf("with %s lost, it has the mark %q: %v", lost, h.Recovery, err)
		}
	}
}

func TestAHeadStaysSmallEnoughForAFullStoreHoweverManyGenerationsAreForked(t *testing.T) {
	t.Parallel()
	store, repo, a := newActor(t)
	manifest := a.save(t).Latest().Manifest
	_, err := repo.Heads.Update(bg, "a", func(h *heads.Head, _ bool) error {
		for len(h.Pins) < heads.MaxPins-1 {
			other := manifest
			other.Key += fmt.Sprint("-", 1<<40+len(h.Pins))
			h.Pins = append(h.Pins, heads.Pin{Child: format.NewID(), Manifest: other, At: time.Now()})
		}
		return nil
	})
	must(t, err)
	last := forkMany(t, repo, 1)[0]
	if _, err := repo.Heads.Fork(bg, "a", 0, last.ID, spec.Actor{}); err != nil {
		t.Errorf("a repetition of the last fork: %v", err)
	}
	if _, err := repo.Heads.Fork(bg, "a", 0, format.NewID(), spec.Actor{}); !errors.Is(err, heads.ErrTooManyForks) {
		t.Errorf("one more fork: %v", err)
	}
	if head, _, err := store.Get(bg, format.HeadPrefix+"a"); err != nil || len(head) > 8<<20 {
		t.Errorf("the head has %d bytes: %v", len(head), err)
	}
}

// A fork owns nothing, and a check reads all that it shares.
func TestACheckSaysHowMuchItHasRead(t *testing.T) {
	t.Parallel()
	const size = 256 * page.Size
	repo, _ := rewritten(t, size/page.Size)
	report, err := fsck.New(repo.Packs, nil).Check(bg, forkMany(t, repo, 1)[0].ID)
	if err != nil || report.ReadBytes < size || report.ReadBytes > size*11/10 {
		t.Errorf("it says that it read %d bytes of %d: %v", report.ReadBytes, size, err)
	}
}
