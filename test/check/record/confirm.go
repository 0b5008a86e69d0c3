package record

import (
	"context"
	"fmt"
	"strings"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

// confirmations are the calls whose success says that an actor is saved.
var confirmations = []struct {
	name string
	call func(ctx context.Context, r *Recorder, actor string) error
}{
	{"checkpoint", func(ctx context.Context, r *Recorder, actor string) error {
		return errOf(r.api.Checkpoint(ctx, actor, ""))
	}},
	{"durable command", func(ctx context.Context, r *Recorder, actor string) error {
		return r.run(ctx, &v1.StartCommandRequest{Name: actor, Durable: true, Args: []string{"true"}})
	}},
	{"checkpoint from inside", func(ctx context.Context, r *Recorder, actor string) error {
		return r.run(ctx, &v1.StartCommandRequest{Name: actor, Args: strings.Fields("curl -fsS -X POST --unix-socket /run/stet/socket http://stet/checkpoint")})
	}},
	{"file write", func(ctx context.Context, r *Recorder, actor string) error {
		return r.api.Files(actor).Write(ctx, "written", strings.NewReader("yes"), 3)
	}},
	{"move", func(ctx context.Context, r *Recorder, actor string) error {
		return r.Handover(ctx, history.Handover{Verb: "move", Actor: actor}, func(ctx context.Context) error { return errOf(r.api.Move(ctx, actor, "")) })
	}},
}

// run returns an error unless the command succeeds.
func (r *Recorder) run(ctx context.Context, req *v1.StartCommandRequest) error {
	result, err := r.api.RunCommand(ctx, req, nil)
	if err == nil && result.ExitCode != 0 {
		return fmt.Errorf("%s ended with %d: %.200q", req.Args[0], result.ExitCode, result.Stderr)
	}
	return err
}

// Confirm makes one of those calls, counting in a circle, on the nth actor. It notes a success.
func (r *Recorder) Confirm(ctx context.Context, n, which int) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	a, c, start := r.actor(n), confirmations[which%len(confirmations)], r.Now()
	if c.call(ctx, r, a.name) == nil {
		r.note(start, func(s history.Span) {
			a.Confirmations = append(a.Confirmations, history.Confirmation{Span: s, Call: c.name})
		})
	}
}

// Start has the nth actor begin a command, and waits for nothing. It does no harm if that fails.
func (r *Recorder) Start(ctx context.Context, n int, args ...string) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, _ = r.api.StartCommand(ctx, &v1.StartCommandRequest{Name: r.actor(n).name, Args: args})
}
