package snapshot

import (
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
)

func forkMany(t *testing.T, repo *Repo, n int) (forks []Head) {
	for range n {
		h, err := repo.Fork(bg, "a", 0, NewID(), spec.Actor{})
		must(t, err)
		forks = append(forks, h)
	}
	return forks
}

func discardActor(t *testing.T, repo *Repo, id string) {
	must(t, errors.Join(repo.Remove(bg, id), repo.Sweep(bg, id)))
}

func storesNothing(t *testing.T, repo *Repo) {
	for id, err := range repo.Holders(bg) {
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
	head, _, err := store.Get(bg, headPrefix+"a")
	if must(t, err); len(head)*many/made >= blob.MaxCarried {
		t.Errorf("%d forks make a head of %d bytes, so %d make one that a full store refuses", made, len(head), many)
	}
}

func TestRelayedForksOutliveTheirTemplateAndThenFreeIt(t *testing.T) {
	t.Parallel()
	_, repo, a := newActor(t)
	a.write("m", 0, 10, 1)
	a.save(t)
	forks := forkMany(t, repo, directPins+2)

	// The first relay loses its last child, and must get no other.
	closed := forks[directPins].Parent
	must(t, repo.unpin(bg, closed, forks[directPins]))
	must(t, repo.unpin(bg, closed, forks[directPins+1]))
	forks = append(forks, forkMany(t, repo, 2)...)
	last := forks[len(forks)-1]
	if !isRelay(closed) || !isRelay(last.Parent) || last.Parent == closed {
		t.Fatalf("the relays are %s and %s", closed, last.Parent)
	}
	again, err := repo.Fork(bg, "a", 0, last.ID, spec.Actor{})
	if must(t, err); again.Token != last.Token {
		t.Error("a repetition has made another head")
	}

	discardActor(t, repo, "a")
	for _, h := range forks[:len(forks)-1] {
		discardActor(t, repo, h.ID)
	}
	headHolds(t, repo, last.ID, a.now)
	report, err := repo.Survey(bg, last.ID)
	if must(t, err); len(report.Problems) > 0 {
		t.Error(report.Problems)
	}
	discardActor(t, repo, last.ID)
	storesNothing(t, repo)
}

func TestAFullRelayIsFollowedByAnother(t *testing.T) {
	t.Parallel()
	_, repo, a := newActor(t)
	a.save(t)
	relay := forkMany(t, repo, directPins+1)[directPins].Parent
	_, err := repo.update(bg, relay, func(h *Head, _ bool) error {
		h.Pins = slices.Repeat(h.Pins, relayPins)
		return nil
	})
	must(t, err)
	if next := forkMany(t, repo, 2); next[0].Parent == relay || next[0].Parent != next[1].Parent || !isRelay(next[0].Parent) {
		t.Errorf("after %s come %s and %s", relay, next[0].Parent, next[1].Parent)
	}
}

func TestAForkThatNeverCameLeavesItsRelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, repo, a := newActor(t)
		a.save(t)
		forks := forkMany(t, repo, directPins)
		cur, err := repo.existing(bg, "a")
		must(t, err)
		_, _, _, err = repo.pinFor(bg, cur, 0, "never")
		must(t, err)
		for _, h := range forks {
			discardActor(t, repo, h.ID)
		}
		time.Sleep(2 * abandonedFork)
		discardActor(t, repo, "a")
		for range 2 {
			must(t, repo.Sweep(bg, "a"))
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
		relay := forkMany(t, repo, directPins+1)[directPins].Parent
		store.SetFault(func(op blobtest.Op, apply func() error) error {
			if op == (blobtest.Op{Verb: "put", Key: headPrefix + "late"}) {
				store.SetFault(nil)
				if from, ok := map[string][2]string{"the fork's pin": {relay, "late"}, "the relay's pin": {"a", relay}}[lost]; ok {
					must(t, repo.unpin(bg, from[0], Head{ID: from[1]}))
				}
				_, err := repo.Mark(bg, "a", "r")
				must(t, err)
			}
			return apply()
		})
		h, err := repo.Fork(bg, "a", 0, "late", spec.Actor{})
		if got, want := fmt.Sprint(h.Recovery == "r", errors.Is(err, ErrNotFound)), fmt.Sprint(lost == "nothing", lost != "nothing"); got != want {
			t.Errorf("with %s lost, it has the mark %q: %v", lost, h.Recovery, err)
		}
	}
}

func TestAHeadStaysSmallEnoughForAFullStoreHoweverManyGenerationsAreForked(t *testing.T) {
	t.Parallel()
	store, repo, a := newActor(t)
	manifest := a.save(t).Latest().Manifest
	_, err := repo.update(bg, "a", func(h *Head, _ bool) error {
		for len(h.Pins) < maxPins-1 {
			other := manifest
			other.Key += fmt.Sprint("-", 1<<40+len(h.Pins))
			h.Pins = append(h.Pins, Pin{Child: NewID(), Manifest: other, At: time.Now()})
		}
		return nil
	})
	must(t, err)
	last := forkMany(t, repo, 1)[0]
	if _, err := repo.Fork(bg, "a", 0, last.ID, spec.Actor{}); err != nil {
		t.Errorf("a repetition of the last fork: %v", err)
	}
	if _, err := repo.Fork(bg, "a", 0, NewID(), spec.Actor{}); !errors.Is(err, ErrTooManyForks) {
		t.Errorf("one more fork: %v", err)
	}
	if head, _, err := store.Get(bg, headPrefix+"a"); err != nil || len(head) > 8<<20 {
		t.Errorf("the head has %d bytes: %v", len(head), err)
	}
}

// A fork owns nothing, and a check reads all that it shares.
func TestACheckSaysHowMuchItHasRead(t *testing.T) {
	t.Parallel()
	const size = 256 * page.Size
	repo, _ := rewritten(t, size/page.Size)
	report, err := repo.Check(bg, forkMany(t, repo, 1)[0].ID)
	if err != nil || report.ReadBytes < size || report.ReadBytes > size*11/10 {
		t.Errorf("it says that it read %d bytes of %d: %v", report.ReadBytes, size, err)
	}
}
