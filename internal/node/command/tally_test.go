package command

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// A tallyPage is a generation's tally.
type tallyPage struct {
	page.Space
	data []byte
}

func (p tallyPage) Read(_ context.Context, into []byte, _ uint64) error {
	copy(into, p.data)
	return nil
}

// restored returns the set of an epoch that begins at a cut with that tally.
func restored(t *testing.T, cut []byte, epoch uint64) *Set {
	set := sleepers(t.Context(), t, t.TempDir())
	set.config.Epoch = epoch
	if err := set.loadTally(t.Context(), tallyPage{data: cut}); err != nil {
		t.Fatal(err)
	}
	return set
}

func TestWhenACommandMayStartAgain(t *testing.T) {
	first := sleepers(t.Context(), t, t.TempDir())
	held := start(t, first, "held", false)
	cut := first.tally.encode()
	undone := start(t, first, "undone", false)
	if err := first.Remove(held); err != nil {
		t.Fatal(err)
	}
	late := start(t, first, "late", false)
	second := restored(t, cut, 3)
	if err := second.Remove(start(t, second, "other", false)); err != nil {
		t.Fatal(err)
	}
	for _, set := range []*Set{second, restored(t, second.tally.encode(), 4)} {
		for name, try := range map[string]struct {
			again Again
			want  error
		}{
			"with nothing before it lost": {Again{Seen: 1, Started: undone.Started, FailedOver: true}, nil},
			"after a lost removal":        {Again{Seen: 1, Started: late.Started, FailedOver: true}, ErrLostEarlier},
			"the same, but durable":       {Again{Seen: 1, Started: late.Started, FailedOver: true, Durable: true}, nil},
			"without its start time":      {Again{Seen: 1, FailedOver: true}, ErrLostEarlier},
			"that the cut held":           {Again{Seen: 1, Started: held.Started, FailedOver: true, Durable: true}, ErrNotUndone},
			"without a loss":              {Again{Seen: 1, Started: undone.Started, Durable: true}, ErrNotUndone},
			"after a rollback":            {Again{Seen: 1, Started: undone.Started, FailedOver: true, RolledBack: true}, ErrUndone},
			"seen in this epoch":          {Again{Seen: set.config.Epoch, Durable: true, FailedOver: true}, ErrStranger},
			"seen in a later epoch":       {Again{Seen: 5, Durable: true, FailedOver: true}, ErrStranger},
		} {
			c, err := set.Start(Spec{ID: "s", Args: []string{"x"}, Again: &try.again})
			if !errors.Is(err, try.want) {
				t.Errorf("in epoch %d, a command %s gave %v", set.config.Epoch, name, err)
			}
			if err != nil {
				continue
			}
			if _, err := set.Start(Spec{ID: "s", Args: []string{"x"}, Again: &Again{Seen: set.config.Epoch}}); err != nil {
				t.Errorf("one that is there gave %v", err)
			}
			if err := set.Remove(c); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestStartTimesRiseWhileTheClockGoesBack(t *testing.T) {
	var tl tally
	now := time.Now()
	if first, second := tl.stamp(now, true), tl.stamp(now.Add(-time.Hour), false); second <= first {
		t.Errorf("%d follows %d", second, first)
	}
}

func TestTheLargestTallyFitsItsPage(t *testing.T) {
	tl := tally{Now: standing{noCount, math.MaxInt64}}
	for epoch := range uint64(3 * keptRestores) {
		tl.begin(math.MaxInt64 + epoch)
	}
	if len(tl.encode()) != page.Size {
		t.Error("it has another size")
	}
}

func TestACutAfterAFailedOneHasTheTallyAgain(t *testing.T) {
	set := sleepers(t.Context(), t, t.TempDir())
	start(t, set, "s", false)
	for i, cut := range []struct{ written, committed bool }{{true, true}, {false, false}, {true, true}, {false, true}} {
		set.Mark(1, false)
		changes := set.Changes()
		if last := changes[len(changes)-1]; last.Space != tallySpace || len(last.Written) > 0 != cut.written {
			t.Errorf("cut %d has %+v", i, last)
		}
		set.Settle(cut.committed)
	}
}

func TestACutDuringAStartDoesNotClaimTheCommand(t *testing.T) {
	first := sleepers(t.Context(), t, t.TempDir())
	start(t, first, "held", false)
	var cut []byte
	spawn := first.config.Spawn
	first.config.Spawn = func(ctx context.Context, spec Spec) (Process, error) {
		cut = first.tally.encode()
		return spawn(ctx, spec)
	}
	undone := start(t, first, "undone", false)
	again := Again{Seen: 1, Started: undone.Started, FailedOver: true, Durable: true}
	if err := restored(t, cut, 2).tally.judge(again); err != nil {
		t.Error(err)
	}
}

func TestTheCountOfARestartedWorkerIsSavedBeforeItsFirstCommand(t *testing.T) {
	first := sleepers(t.Context(), t, t.TempDir())
	if err := first.Recover(); err != nil {
		t.Fatal(err)
	}
	second := sleepers(t.Context(), t, t.TempDir())
	second.tally.begin(2)
	if cut := first.tally.encode(); cut != nil {
		second = restored(t, cut, 2)
	}
	undone := start(t, first, "undone", false)
	if err := second.tally.judge(Again{Seen: 1, Started: undone.Started, FailedOver: true}); err != nil {
		t.Error(err)
	}
}
