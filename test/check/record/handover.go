package record

import (
	"context"

	"github.com/stet-run/stet/test/check/history"
)

// Handover notes a call that must lose nothing, and returns its error.
func (r *Recorder) Handover(ctx context.Context, h history.Handover, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	start := r.Now()
	err := call(ctx)
	if err != nil {
		h.Err = err.Error()
	}
	r.note(start, func(s history.Span) { h.Span = s; r.h.Handovers = append(r.h.Handovers, h) })
	return err
}

// Move tries to move the nth actor. A refusal is only noted.
func (r *Recorder) Move(ctx context.Context, n int) {
	name := r.actor(n).name
	_ = r.Handover(ctx, history.Handover{Verb: "move", Actor: name}, func(ctx context.Context) error {
		_, err := r.api.Move(ctx, name, "")
		return err
	})
}

// Nap tries to suspend the nth actor, and then has it run again.
func (r *Recorder) Nap(ctx context.Context, n int) error {
	name := r.actor(n).name
	_ = r.Handover(ctx, history.Handover{Verb: "suspend", Actor: name}, func(ctx context.Context) error {
		_, err := r.api.Suspend(ctx, name)
		return err
	})
	return r.insist(ctx, "resume "+name, func(ctx context.Context) error {
		_, err := r.api.Resume(ctx, name)
		return err
	})
}

// Drain returns nil once the worker may be switched off.
func (r *Recorder) Drain(ctx context.Context, node string) error {
	return r.Handover(ctx, history.Handover{Verb: "drain", Node: node}, func(ctx context.Context) error {
		return r.api.Drain(ctx, []string{node}, nil)
	})
}

// Uncordon ends a drain.
func (r *Recorder) Uncordon(ctx context.Context, node string) error {
	return r.insist(ctx, "uncordon "+node, func(ctx context.Context) error { return r.api.Uncordon(ctx, []string{node}) })
}

// insist repeats a call until it succeeds.
func (r *Recorder) insist(ctx context.Context, what string, call func(context.Context) error) error {
	return r.Await(ctx, func() []string {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		if err := call(ctx); err != nil {
			return []string{what + ": " + err.Error()}
		}
		return nil
	})
}
