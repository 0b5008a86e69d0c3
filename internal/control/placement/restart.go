package placement

import (
	"math"
	"slices"

	"github.com/stet-run/stet/internal/base/spec"
)

// A rollback and a restart stop the actor, commit a generation again, and run that. A restart has these steps, each of which
// any leader finds from the record and the head. See journal/restart-and-update.md.
//
//  1. Record.Restart is set. The instance is stopped as for a suspension, once its worker has tried the program.
//     If either fails, the wish is dropped and the actor runs on.
//  2. One swap commits the files alone, and stores the way back: the head has a Trial. Record.Restart goes.
//  3. The actor is started. If its program cannot be run after all, Record.Undoing is set.
//  4. One swap takes the way back. The actor rests if the head then says so, and Undoing goes.

// Rollback stops an actor, even unsaved, and commits a kept generation again, which then runs.
func (s *Scheduler) Rollback(id string, generation uint64) *Request {
	return s.RollbackAs(id, generation, max(s.actors[id].RollbackID+1, uint64(s.now)), false)
}

// RollbackAs is Rollback with a given [Record.RollbackID] and [Record.IfSaved].
func (s *Scheduler) RollbackAs(id string, generation, wish uint64, ifSaved bool) *Request {
	a := s.actors[id]
	a.IfSaved = ifSaved
	return s.commitAgain(a, &Request{kind: rollback, rests: a.rests(), rest: a.Rest()}, generation, wish, nil)
}

// ForceRollback has a rollback that is under way, if any, no longer wait for its instance to be saved.
func (s *Scheduler) ForceRollback(id string) {
	a := s.actors[id]
	if a == nil || a.Rollback == 0 || a.Restart != nil || !a.IfSaved {
		return
	}
	if a.command != nil && a.command.Kind == Stop {
		s.abandon(a)
	}
	a.IfSaved, a.retryAt = false, 0
	s.save(a)
	s.touch(a)
}

// Restart saves and stops an actor, and has it run args without its processes. Wish becomes its [Record.RollbackID].
// The head tells how that has ended, and [View.FailedRestart] why.
func (s *Scheduler) Restart(id string, args []string, wish uint64) {
	a := s.actors[id]
	s.commitAgain(a, nil, math.MaxInt64, wish, &spec.Restart{Args: args, Rests: a.rests(), Rest: a.Rest()})
}

// rests reports whether an actor is suspended, or certain to be.
func (a *actor) rests() bool { return a.Phase == Suspended || a.Phase == Suspending && !a.IfIdle }

// rollsBack reports whether a user has asked for an actor's newest work to be dropped, saved or not.
func (a *actor) rollsBack() bool { return a.Rollback != 0 && a.Restart == nil && !a.IfSaved }

func (s *Scheduler) commitAgain(a *actor, r *Request, generation, wish uint64, restart *spec.Restart) *Request {
	a.Rollback, a.RollbackID, a.Restart, a.Phase, a.IfIdle = generation, wish, restart, Running, false
	a.RestartedIn, a.badCommand, a.failedRestart = 0, false, Result{}
	a.setRest(spec.Asleep)
	s.save(a)
	return s.begin(a.ID, r, Running)
}

// takeCommand gives the record the command that the head has. Each change of that is followed by a read, before the actor runs or rests.
func (s *Scheduler) takeCommand(a *actor, h *Head) {
	if !slices.Equal(a.Spec.Args, h.Spec.Args) {
		a.Spec.Args = h.Spec.Args
		s.save(a)
	}
}

// granted ends the wish for a rollback or a restart that the head has.
func (s *Scheduler) granted(a *actor) {
	if a.Restart != nil {
		a.RestartedIn = a.epoch + 1
	}
	a.Rollback, a.Restart, a.badCommand = 0, nil, false
	s.save(a)
	a.request.finish("")
}

// callOff ends the wish for a rollback or a restart that has not reached the head. An actor that was suspended stays so.
func (s *Scheduler) callOff(a *actor, failure Result) {
	restart, r := a.Restart, a.request
	a.Rollback, a.Restart, a.failedRestart = 0, nil, Result{Outcome: failure.Outcome, Error: failure.Error}
	switch {
	case restart != nil && restart.Rests:
		s.suspendAgain(a, restart.Rest)
	case r.is(rollback) && r.rests:
		s.suspendAgain(a, r.rest)
	}
	s.save(a)
	r.finish(failure.Error)
}

func (s *Scheduler) suspendAgain(a *actor, why spec.Rest) {
	a.setRest(max(why, a.Rest()))
	s.setPhase(a, Suspending)
}

// beginUndo decides that a restart's program cannot be run. That is stored first, so that a later leader knows to look at the head.
func (s *Scheduler) beginUndo(a *actor, failure Result) {
	a.Undoing, a.failedRestart = true, Result{Outcome: failure.Outcome, Error: failure.Error}
	a.RestartedIn, a.failures, a.failedStarts, a.failedOn, a.reason = 0, 0, 0, nil, ""
	s.save(a)
}

// undo takes the next step of the way back. Precondition: nobody owns the head.
func (s *Scheduler) undo(a *actor, h *Head) {
	if h.Trial {
		s.send(a, Command{Kind: UndoRestart})
		return
	}
	a.Undoing = false
	if h.Phase == Suspended && !h.Due {
		if a.request.is(move) {
			a.request.finish("it is suspended")
		}
		s.suspendAgain(a, h.Rest)
	}
	s.save(a)
	s.follow(a, h)
}
