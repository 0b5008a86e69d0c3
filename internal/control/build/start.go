package build

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
)

const (
	// startID is that of the command which a template's actor starts with.
	startID = "template-start"
	// readyLimit bounds the wait for it.
	readyLimit = 5 * time.Minute
)

var errNotReady = errors.New("it is not ready")

// passingCodes are those of an outage of the store, or of a failover. Neither is a reason to give an actor up.
var passingCodes = []connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeAborted}

// viewOf returns that of one of the caller's actors, or the zero value if there is none.
func (s *Service) viewOf(ctx context.Context, actor string) (v placement.View) {
	s.config.Term.Read(func(state leader.State) { v, _ = state.Named(spec.Qualify(caller.Tenant(ctx), actor)) })
	return v
}

// Start runs a template's start command in a new actor, as the caller, and returns once that is ready and saved. It may be repeated.
//
// Each actor runs the command afresh. Copies of one that had run it would share its random numbers. See journal/template-builds.md.
func (s *Service) Start(ctx context.Context, actor string, config spec.ImageConfig) error {
	ctx, cancel := context.WithTimeoutCause(asCaller(ctx), readyLimit, fmt.Errorf("the template's test of readiness has not succeeded in %v", readyLimit))
	defer cancel()
	start := func(durable bool) error {
		if len(config.Start) == 0 {
			return nil
		}
		c, err := s.config.Client.StartCommand(ctx, &v1.StartCommandRequest{Name: actor, Id: startID, RequestId: startID, Args: config.Start, Durable: durable})
		if err != nil || c.GetExitCode() == 0 {
			return err
		}
		end, err := s.config.Client.WaitCommand(ctx, actor, startID)
		said := strings.TrimSpace(strings.ToValidUTF8(string(end.GetStdout())+string(end.GetStderr()), "?"))
		return errors.Join(fmt.Errorf("the template's start command has failed: %s: %.1000s", exitText(int(c.GetExitCode())), said[max(0, len(said)-1000):]), err)
	}
	round := func() error {
		if err := start(false); err != nil {
			return err
		}
		if len(config.Ready) > 0 {
			code, err := s.config.Client.Exec(ctx, client.Exec{Actor: actor, Args: config.Ready})
			if err != nil {
				return err
			} else if code != 0 {
				return errNotReady
			}
		}
		if len(config.Start) == 0 {
			_, err := s.config.Client.Checkpoint(ctx, actor, "")
			return err
		}
		return start(true)
	}
	// Each round repeats the start, which runs it again only if a failover has undone it. A round counts only if one instance has served all of it.
	err := retry.Do(ctx, 10*time.Millisecond, 100*time.Millisecond, func() error {
		epoch := s.viewOf(ctx, actor).Epoch
		err := round()
		if errors.Is(err, errNotReady) || slices.Contains(passingCodes, connect.CodeOf(err)) || s.viewOf(ctx, actor).Epoch > epoch {
			return errNotReady
		}
		return retry.Stop(err)
	})
	if err == nil || errors.Is(ctx.Err(), context.Canceled) {
		return err
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return rpc.Errorf(connect.CodeFailedPrecondition, "%s", strings.ToValidUTF8(err.Error(), "?"))
}
