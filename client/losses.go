package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
)

// A call that is over within prompt has not waited through a failover. A loss is dated to within slack.
const prompt, slack = 250 * time.Millisecond, 50 * time.Millisecond

// lossless makes a call that must fail if an actor is rolled back meanwhile. The cluster cannot tell for how
// long a request was on its way, so after a slow one it is asked for the losses, which are held against this clock.
func lossless[Res any](ctx context.Context, c *Client, about *v1.LossesRequest, rollbacks bool, do func() (Res, error)) (res Res, _ error) {
	began := time.Now()
	made, err := do()
	if err != nil || time.Since(began) < prompt {
		return made, err
	}
	losses, err := call(ctx, c, c.api.Losses, about)
	switch connect.CodeOf(err) {
	case connect.CodeUnimplemented, connect.CodePermissionDenied, connect.CodeNotFound:
		return made, nil // The controllers are of the last release, or another call has removed the actor.
	}
	if err != nil {
		return res, fmt.Errorf("the call is done, but whether work was lost during it is not known: %w", err)
	}
	var during []string
	for _, l := range losses.Losses {
		if l.Age.AsDuration()+slack < time.Since(began) && (rollbacks || !l.Requested) {
			during = append(during, l.Text)
		}
	}
	if len(during) > 0 {
		return res, plainError{rpc.Errorf(connect.CodeAborted, "%s: check the state, and redo what is missing", strings.Join(during, "; "))}
	}
	return made, nil
}
