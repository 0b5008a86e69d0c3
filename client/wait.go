package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

// ErrUnsent means that an actor has exited with [v1.Actor.Unsent] set.
var ErrUnsent = errors.New("the last bytes of connections that it had closed may not have arrived")

// Wait returns an actor once its program has exited, with any code. It waits through moves, failovers and suspensions.
// With [ErrUnsent] it returns the actor too. It fails with [connect.CodeNotFound] if the actor is removed, also if another has taken the name.
func (c *Client) Wait(ctx context.Context, name string) (*v1.Actor, error) {
	var id string
	ctx = inSeries(ctx)
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		a, err := c.Inspect(ctx, name)
		switch {
		case err != nil:
			return nil, err
		case id != "" && a.Id != id:
			return nil, rpc.Errorf(connect.CodeNotFound, "%s was removed, and another actor has the name now", name)
		case a.Unsent:
			return a, fmt.Errorf("%s has exited with code %d, but %w: its events name their far ends", name, a.GetExitCode(), ErrUnsent)
		case a.ExitCode != nil:
			return a, nil
		}
		id = a.Id
		if err := timers.Sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
}
