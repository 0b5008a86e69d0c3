package actor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/shape"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/node/life"
)

// A cut of a new shape is restored on trial before it leaves the worker, for the store or for a follower. This file decides which
// cuts are tried, and what a failure means. See journal/bugs/trial-restore.md.

const (
	// A trial that has failed is repeated after retrialAfter, and only a second failure refuses the cut.
	retrialAfter = 500 * time.Millisecond
	// A cut that somebody waits for fails after mostMistrials.
	mostMistrials = 3
	// Trials that prove nothing new take at most one part in trialShare of an instance's time.
	trialShare = 10
	// refusalRest is the longest that a refusal or a mistrial stands for routine cuts without a trial.
	refusalRest = 5 * time.Second
	// followersRest is the same for the mistrial of a follower's cut, which each further trial would delay.
	followersRest = 30 * time.Second
)

// errMistrial marks a failure of a trial that is the host's or the store's, and so says nothing of the cut.
var errMistrial = errors.New("its sandbox has a new state, whose restore could not be tried")

// The mistrials that a move does not wait out.
var (
	errHurried    = fmt.Errorf("%w: the actor must leave at once", errMistrial)
	errNoCopyRoom = fmt.Errorf("%w: the worker lacks the disk or the memory for a copy; free some, or move the actor", errMistrial)
)

// trials is what an instance knows of the restores of its cuts. Only its goroutine, or a departure, uses it.
type trials struct {
	// restored is the state that the instance began from, until its first cut.
	restored []byte
	// proven has the traits of the cuts that have been restored.
	proven shape.Shape
	// refusal is that of the last cut, or nil, and suspects has those of that cut's traits which are not proven.
	refusal  error
	suspects shape.Shape
	// Until restUntil, the last refusal or mistrial stands for further trials.
	restUntil time.Time
	mistrial  error
	// timeouts counts the trials that have run out of time.
	timeouts int
}

// A request says what a cut is for.
type request struct {
	// routine says that nobody waits for it, last that its actor stays stopped, and moves that it is part of a move.
	routine, last, moves bool
	// provisional says that it may go to the follower untried.
	provisional bool
}

// vetCut returns a [*life.CaptureError] if c cannot be restored, and an [errMistrial] if that is unknown.
func (in *saver) vetCut(ctx context.Context, c *cut, changes []page.Change, req request) error {
	if req.last && req.moves { // A move's target rebuilds it before the commit.
		return nil
	}
	return in.trials.judge(ctx, c.Shape(), req, func() error {
		began := time.Now()
		err := in.tryRestore(ctx, c, changes, req)
		slog.Info("tried a restore", "actor", in.record.Spec.Name, "took", round(time.Since(began)), "error", err)
		return err
	})
}

// judge calls try as often as it takes to decide about a cut of that shape.
func (t *trials) judge(ctx context.Context, traits shape.Shape, req request, try func() error) error {
	if t.proven == nil {
		if t.proven = (shape.Shape{}); len(traits) > 0 && t.restored != nil {
			first, _ := engine.ShapeOf(t.restored) // It has been decoded before.
			maps.Copy(t.proven, first)
		}
		t.restored = nil
	}
	began, untried := time.Now(), traits.Beyond(t.proven)
	suspect, rests := t.refusal != nil && len(t.suspects.Beyond(traits)) == 0, began.Before(t.restUntil)
	switch {
	case len(traits) == 0:
		t.acquit()
		return nil
	case suspect && rests && req.routine:
		return t.refusal
	case t.refusal != nil: // Its cause may be in no trait, so only a trial lifts it.
	case len(untried) == 0:
		return nil
	case rests && req.routine:
		return t.mistrial
	}
	err := try()
	for tries := 1; tries < mostMistrials && !req.routine && !suspect; tries++ {
		if !errors.Is(err, errMistrial) || errors.Is(err, errHurried) || timers.Sleep(ctx, retrialAfter) != nil {
			break
		}
		err = try()
	}
	if err != nil && !errors.Is(err, errMistrial) && !suspect && timers.Sleep(ctx, retrialAfter) == nil {
		err = try()
	}
	if err == nil {
		maps.Copy(t.proven, untried)
		t.acquit()
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	rest := refusalRest
	if req.provisional && !suspect && errors.Is(err, errMistrial) {
		rest = followersRest
	}
	t.restUntil = time.Now().Add(min((trialShare-1)*time.Since(began), rest))
	if !errors.Is(err, errMistrial) {
		t.refusal, t.suspects = &life.CaptureError{Err: tracee.Unsupported("a state whose restore fails: %v", err)}, untried
	} else if !suspect || req.moves { // A move's target can decide.
		t.mistrial = err
		return err
	}
	return t.refusal
}

func (t *trials) acquit() { t.refusal, t.suspects, t.restUntil = nil, nil, time.Time{} }
