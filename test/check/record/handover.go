package record

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

// Handover notes a call that must lose nothing, and returns its error.
func (r *Recorder) Handover(ctx context.Context, h history.Handover, call func(context.Context) error) error {
	return r.handover(ctx, &h, call)
}

// handover lets call add to h.
func (r *Recorder) handover(ctx context.Context, h *history.Handover, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	start := r.Now()
	err := call(ctx)
	if err != nil {
		h.Err, h.Aborted = err.Error(), connect.CodeOf(err) == connect.CodeAborted && strings.Contains(err.Error(), " lost its instance ")
	}
	r.note(start, func(s history.Span) { h.Span = s; r.h.Handovers = append(r.h.Handovers, *h) })
	return err
}

// Move tries to move the nth actor to a worker, or with "" to any. A refusal is only noted.
func (r *Recorder) Move(ctx context.Context, n int, to string) {
	name := r.actor(n).name
	_ = r.Handover(ctx, history.Handover{Verb: "move", Actor: name, To: to}, func(ctx context.Context) error {
		_, err := r.api.Move(ctx, name, to)
		return err
	})
}

// Nap tries to suspend the nth actor, and then has it run again.
func (r *Recorder) Nap(ctx context.Context, n int) error {
	name := r.actor(n).name
	failed := r.Handover(ctx, history.Handover{Verb: "suspend", Actor: name}, func(ctx context.Context) error {
		_, err := r.api.Suspend(ctx, name)
		return err
	})
	if failed != nil { // It may rest in a generation that lacks work, which no checkpoint may vouch for.
		r.Checkpoint(ctx, n)
	}
	return r.insist(ctx, "resume "+name, func(ctx context.Context) error {
		_, err := r.api.Resume(ctx, name)
		return err
	})
}

// Drain returns nil once the worker may be switched off.
func (r *Recorder) Drain(ctx context.Context, node string, timeout time.Duration) error {
	return r.drain(ctx, &history.Handover{Verb: "drain", Node: node}, timeout)
}

// ForceDrain is a drain that stops the actors which remain at its timeout.
func (r *Recorder) ForceDrain(ctx context.Context, node string, timeout time.Duration) error {
	return r.drain(ctx, &history.Handover{Verb: "drain", Node: node, Force: true}, timeout)
}

func (r *Recorder) drain(ctx context.Context, h *history.Handover, timeout time.Duration) error {
	req := &v1.DrainRequest{Nodes: []string{h.Node}, Timeout: durationpb.New(timeout), Force: h.Force}
	return r.handover(ctx, h, func(ctx context.Context) error {
		var lost []string
		err := r.api.DrainWith(ctx, req, func(p *v1.DrainResponse) { h.Ended, lost = p.Ended, slices.Sorted(maps.Values(p.Lost)) })
		for _, loss := range lost {
			if err != nil && !strings.Contains(err.Error(), loss) { // The error has only the first few.
				err = fmt.Errorf("%w; %s", err, loss)
			}
		}
		return err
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
