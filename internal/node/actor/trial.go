package actor

import (
	"context"
	"errors"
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
	// Trials that prove nothing new take at most one part in trialShare of an instance's time.
	trialShare = 10
	// refusalRest is the longest that a refusal stands for routine cuts without a trial.
	refusalRest = 5 * time.Second
)

// errMistrial marks a failure of a trial that is the host's or the store's, and so says nothing of the cut.
var errMistrial = errors.New("the restore could not be tried")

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
}

// vetCut returns a [*life.CaptureError] if c cannot be restored.
func (in *saver) vetCut(ctx context.Context, c *cut, changes []page.Change, req request) error {
	if req.handover != nil && req.beside != nil { // A move's target rebuilds it before the commit.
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
	case len(untried) == 0, rests && req.handover == nil:
		return nil
	}
	err := try()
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
	t.restUntil = began.Add(trialShare * time.Since(began))
	if !errors.Is(err, errMistrial) {
		t.refusal, t.suspects = &life.CaptureError{Err: tracee.Unsupported("a state whose restore fails: %v", err)}, untried
	} else if !suspect {
		t.refusal = nil
	}
	if t.refusal != nil {
		t.restUntil = time.Now().Add(min(time.Until(t.restUntil), refusalRest))
	}
	return t.refusal
}

func (t *trials) acquit() { t.refusal, t.suspects, t.restUntil = nil, nil, time.Time{} }

// noteUnsaved ends the rest after a mistrial. Its cause may be what has kept a cut from being saved, and be gone once one is.
func (t *trials) noteUnsaved() {
	if t.refusal == nil {
		t.restUntil = time.Time{}
	}
}
