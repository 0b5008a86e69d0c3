package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/batch"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Fork implements the API.
func (svc createService) Fork(ctx context.Context, req *connect.Request[v1.ForkRequest]) (*connect.Response[v1.ForkResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.ForkResponse, error) {
		a, err := svc.forkOnce(ctx, try, req.Msg)
		return &v1.ForkResponse{Actor: a}, err
	})
}

func (svc createService) forkOnce(ctx context.Context, try *request.Attempt, req *v1.ForkRequest) (*v1.Actor, error) {
	if try.Earlier != nil {
		return svc.awaitStart(ctx, try.Earlier.Actor)
	}
	parent, generation, err := svc.source(ctx, req)
	if err != nil {
		return nil, err
	}
	var since baseline
	copiesPresent := generation == 0 && req.Template == ""
	if copiesPresent {
		if since, err = svc.losses.baselineOf(ctx, parent.ID, false); err != nil {
			return nil, err
		}
	}
	if req.Template != "" && caller.IsTenant(ctx) {
		if err := svc.checkNamesNoSecret(ctx, parent); err != nil {
			return nil, err
		}
	}
	parent.Spec.Args = parent.CommandOf(cmp.Or(generation, parent.Generation)) // The fork's environment must fit beside that one.
	actor, err := specOfFork(parent.Spec, req)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return svc.create(ctx, try, actor, creation{parent.ID, req.Node, req.RequestId, req.Suspended}, func(id string, actor spec.Actor) error {
		if copiesPresent {
			if generation, err = svc.present(ctx, parent.ID, since); err != nil {
				return err
			}
		}
		return svc.forkHead(ctx, req, parent.ID, parent.Spec.Name, generation, id, actor)
	})
}

// forkHead makes the head of a new actor from a generation of its parent, or with 0 the newest.
func (svc createService) forkHead(ctx context.Context, req *v1.ForkRequest, parent, parentName string, generation uint64, id string, actor spec.Actor) error {
	h, err := svc.term.Heads.Get(ctx, parent)
	if err = cmp.Or(err, checkGenerationFits(ctx, svc.repo, h, generation, actor.Memory)); err != nil {
		return err
	}
	pinned, err := svc.pin(ctx, req, parent, generation, id)
	if err = cmp.Or(ctx.Err(), err); err == nil { // A caller who has left may have no pin.
		err = request.WhileStoreAnswers(ctx, func(ctx context.Context) error {
			_, err := svc.repo.Heads.ForkPinned(ctx, pinned, id, actor)
			return err
		})
	}
	if errors.Is(err, heads.ErrTooManyForks) {
		return rpc.Errorf(connect.CodeFailedPrecondition, "%s: %w", parentName, heads.ErrTooManyForks)
	}
	return blameGeneration(ctx, svc.term, parent, parentName, generation, err)
}

// Forks that have the same forkSource are pinned together.
type forkSource struct {
	parent, template, tenant string
	generation               uint64
}

// A newFork waits for its pin until left is closed.
type newFork struct {
	id   string
	left <-chan struct{}
}

type pinQueue = batch.Queue[forkSource, newFork, heads.Pinned]

// pin keeps a generation of the parent for a new fork. The forks that wait for the parent's head share one turn and one swap.
func (svc createService) pin(ctx context.Context, req *v1.ForkRequest, parent string, generation uint64, id string) (heads.Pinned, error) {
	from := forkSource{parent, req.Template, caller.Tenant(ctx), generation}
	return svc.pins.Join(from, newFork{id, ctx.Done()}, func(forks []newFork) (pinned heads.Pinned, _ error) {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // The others outlast this caller.
		defer cancel()
		defer context.AfterFunc(svc.term.Context(), cancel)()
		end, err := svc.term.Heads.Take(ctx, parent)
		if err != nil {
			return pinned, err
		}
		defer end()
		if req.Template != "" { // It may be shared no longer.
			if h, _, err := svc.source(ctx, req); err != nil {
				return pinned, err
			} else if h.ID != parent {
				return pinned, request.ErrRemoved
			}
		}
		var ids []string
		for _, f := range forks {
			if !chans.IsClosed(f.left) {
				ids = append(ids, f.id)
			}
		}
		if len(ids) == 0 {
			return pinned, context.Canceled
		}
		err = request.WhileStoreAnswers(ctx, func(ctx context.Context) (err error) {
			pinned, err = svc.repo.Heads.PinForForks(ctx, parent, generation, ids)
			return err
		})
		return pinned, err
	}).Wait(ctx)
}

// checkNamesNoSecret refuses a template that comes of a sandbox whose name is its secret, for as long as that exists.
// A copy would find the name in /etc/hosts, and with it reach the sandbox's ports.
func (svc createService) checkNamesNoSecret(ctx context.Context, template heads.Head) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	source, _ := address.ParseSandboxID(template.Spec.Labels[address.SourceLabel])
	names := []string{template.Spec.Name, template.FirstName, source.Name, spec.Qualify(spec.Tenant(template.FirstName), source.Name)}
	const mostNames = 36 // A root keeps no more.
	for id := template.Parent; id != "" && len(names) < mostNames; {
		ancestor, err := svc.repo.Heads.Read(ctx, id)
		if err != nil {
			return err
		}
		names, id = append(names, ancestor.Spec.Name), ancestor.Parent
	}
	for _, name := range names {
		if !address.IsSecretName(name) {
			continue
		}
		if _, err := svc.term.Heads.Named(ctx, name); err == nil {
			return rpc.Errorf(connect.CodeFailedPrecondition,
				"a copy of %s would learn the ID of an E2B sandbox from before version 6: an admin must first remove the sandbox of which it was made", template.Spec.Name)
		} else if code := connect.CodeOf(err); code != connect.CodeNotFound {
			return rpc.Errorf(connect.CodeUnavailable, "cannot look up the source of %s (%v): try again", template.Spec.Name, code) // The error may have the name.
		}
	}
	return nil
}

// specOfFork returns its parent's, with what the request gives it of its own.
func specOfFork(a spec.Actor, req *v1.ForkRequest) (_ spec.Actor, err error) {
	if req.Inject != nil || spec.Tenant(a.Name) != spec.Tenant(req.NewName) {
		a.Inject, a.Authority = req.Inject.GetRules(), ""
	}
	a.Name, a.Shared, a.WakeAt = req.NewName, false, time.Time{}
	a.Labels, a.Env, a.Memory = withLabels(a.Labels, req.Labels, nil), spec.MergeEnv(a.Env, req.Env), cmp.Or(req.MemoryBytes, a.Memory)
	if req.Template != "" { // For a sandbox with an old name, that label has the whole ID.
		delete(a.Labels, address.SourceLabel)
	}
	if req.Lifetime != nil {
		a.Lifetime = req.Lifetime.AsDuration()
	} else if req.Suspended { // It is made to be kept.
		a.Lifetime = 0
	}
	if req.SuspendAtExpiry != nil {
		a.SuspendAtExpiry = *req.SuspendAtExpiry
	}
	if req.DurableConnections {
		a.DurableConnections, a.DurableReplies = true, true
	}
	if req.Cpus != nil {
		a.CPUs = *req.Cpus
	}
	if req.Outbound != nil {
		a.Outbound, err = spec.ParseOutbound(req.Outbound.Allow)
	}
	return a, err
}

// source returns the head to fork, and the generation that is asked for.
func (svc createService) source(ctx context.Context, req *v1.ForkRequest) (h heads.Head, generation uint64, err error) {
	name := cmp.Or(req.Template, req.Name)
	if req.Template != "" && req.Name != "" {
		return h, 0, rpc.Errorf(connect.CodeInvalidArgument, "both an actor and a template are named: leave one out")
	}
	if req.Template != "" && req.Generation != 0 {
		return h, 0, rpc.Errorf(connect.CodeInvalidArgument, "a copy of a template starts from its newest generation: leave out the generation")
	}
	h, err = svc.term.Heads.Named(ctx, name)
	if req.Template != "" && (connect.CodeOf(err) == connect.CodeNotFound || err == nil && !h.Spec.Shared) {
		err = rpc.Errorf(connect.CodeNotFound, "no shared actor is named %s: an admin shares one with stet update --shared", name)
	}
	switch {
	case err != nil:
	case req.Generation != 0:
		err = checkKept(name, h, req.Generation)
	case h.State == heads.Exited:
		err = rpc.Errorf(connect.CodeFailedPrecondition, "%s has exited: fork one of the generations in its history", name)
	case req.Template != "" && h.Generation == 0:
		err = rpc.Errorf(connect.CodeFailedPrecondition, "%s has not been saved yet: try again", name)
	}
	return h, req.Generation, err
}

// present returns a generation that holds the present state of an actor. For one whose restores fail, that is its newest,
// unless its last instance was lost with work that came after that.
func (svc createService) present(ctx context.Context, id string, since baseline) (uint64, error) {
	if v, _ := svc.term.Actor(id); v.Failures > 0 && v.Address == "" {
		_, err := svc.term.Await(ctx, id, func(v placement.View) (bool, error) {
			done, err := leader.Callable(v)
			return done || v.State == placement.StatePending && !v.Undecided, err
		})
		if err != nil {
			return 0, err
		}
		if h, err := svc.term.Heads.Get(ctx, id); err == nil && h.State == heads.Active && h.Owner == (heads.Owner{}) {
			if n := len(h.Losses); h.Abandoned && n > 0 {
				return 0, rpc.Errorf(connect.CodeAborted, "%s: name that generation to fork it all the same", describeLoss(h.Spec.Name, h.Losses[n-1]))
			}
			return h.Generation, since.check(ctx, h)
		}
	}
	saved, err := svc.checkpoints.checkpointSince(ctx, id, "", since)
	return saved.GetGeneration(), err
}
