package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

const (
	defaultPage, maxPage = 500, 1000
	// maxLooked bounds the actors that one page filters, so that renewals of leases do not wait.
	maxLooked = 10 * maxPage
	// maxPageText ends a page of actors with long commands or many labels.
	maxPageText = 2 << 20
	// So many listings and checks of tenants go on at once.
	maxListings, maxChecks = 64, 16
	// describeTimeout bounds the wait for workers, and then for the store.
	describeTimeout = 2 * time.Second
)

// A describeService tells users about their actors.
type describeService struct {
	term             *leader.Term
	repo             *snapshot.Repo
	clients          *peer.Clients
	hostFiles        fsck.HostFiles
	listings, checks *shares
}

// List implements the API.
func (svc describeService) List(ctx context.Context, req *connect.Request[v1.ListRequest]) (*connect.Response[v1.ListResponse], error) {
	size := int(cmp.Or(req.Msg.PageSize, defaultPage))
	if size > maxPage {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "a page of %d is too large: ask for at most %d", size, maxPage)
	}
	if err := cmp.Or(svc.term.Informed(ctx), svc.term.Sync(ctx)); err != nil {
		return nil, err
	}
	free, err := svc.listings.take(ctx)
	if err != nil {
		return nil, err
	}
	defer free()
	var views []placement.View
	var damaged []*v1.Actor
	res := &v1.ListResponse{}
	svc.term.Read(func(s leader.State) {
		last, looked, text := "", 0, 0
		for v := range s.Actors(caller.Tenant(ctx), req.Msg.PageToken, !caller.IsTenant(ctx)) {
			if len(views) == size || looked == maxLooked || text >= maxPageText {
				res.NextPageToken = strings.TrimPrefix(last, spec.Qualify(caller.Tenant(ctx), ""))
				return
			}
			last, looked = v.Spec.Name, looked+1
			if v.Spec.HasLabels(req.Msg.Labels) && (!caller.IsTenant(ctx) || !spec.IsWarm(v.Spec.Name)) {
				views, text = append(views, v), text+textOf(v.Spec)
			}
		}
		if len(req.Msg.Labels) == 0 {
			damaged = listDamaged(ctx, s)
		}
	})
	res.Actors = append(svc.describe(ctx, views...), damaged...)
	return connect.NewResponse(res), ctx.Err()
}

// textOf returns about how many bytes of JSON the parts of a spec take whose length a tenant chooses.
func textOf(a spec.Actor) (size int) {
	for _, arg := range a.Args {
		size += wire.JSONSize(arg) + len(`"", `)
	}
	for key, value := range a.Labels {
		size += wire.JSONSize(key) + wire.JSONSize(value)
	}
	return size
}

// Inspect implements the API.
func (svc describeService) Inspect(ctx context.Context, req *connect.Request[v1.InspectRequest]) (*connect.Response[v1.InspectResponse], error) {
	v, err := svc.term.Lookup(ctx, req.Msg.Name)
	if damaged, ok := errors.AsType[leader.DamagedActor](err); ok && !req.Msg.IdOnly {
		return connect.NewResponse(&v1.InspectResponse{Actor: describeDamaged(damaged)}), nil
	} else if err != nil {
		return nil, err
	}
	if req.Msg.IdOnly {
		return connect.NewResponse(&v1.InspectResponse{Actor: &v1.Actor{Name: v.Spec.Name, Id: v.ID}}), nil
	}
	a, err := svc.conclude(ctx, v)
	return connect.NewResponse(&v1.InspectResponse{Actor: a}), err
}

// conclude describes an actor once what is known of it is in the index.
func (svc describeService) conclude(ctx context.Context, v placement.View) (*v1.Actor, error) {
	if err := svc.term.Members.AwaitGateway(ctx, v); err != nil {
		return nil, err
	}
	if err := svc.term.Sync(ctx); err != nil {
		return nil, err
	}
	return svc.describe(ctx, v)[0], ctx.Err()
}

// describe adds to views what the actors' workers know, or else what their heads say.
// If ctx has ended, as it does with the term, it has heard from neither, and its caller must fail.
func (svc describeService) describe(ctx context.Context, views ...placement.View) []*v1.Actor {
	actors := make([]*v1.Actor, len(views))
	byWorker := map[string]map[string]*v1.Actor{}
	gateway := svc.term.Members.Gateway()
	for i, v := range views {
		actors[i] = leader.ActorOf(v, gateway)
		if v.Address != "" && v.State != placement.StateUnreachable {
			if byWorker[v.Address] == nil {
				byWorker[v.Address] = map[string]*v1.Actor{}
			}
			byWorker[v.Address][v.ID] = actors[i]
		}
	}
	svc.term.Read(func(s leader.State) {
		for _, a := range actors {
			a.Follower = s.Follower(a.Id)
		}
	})
	var group errgroup.Group
	for address, actors := range byWorker {
		group.Go(func() error { svc.addStatus(ctx, address, actors); return nil })
	}
	_ = group.Wait()

	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	group.SetLimit(64)
	for i, a := range actors {
		if (a.Usage == nil || a.GenerationUnknown) && views[i].Phase != placement.Creating {
			group.Go(func() error { svc.addHead(ctx, a, views[i]); return nil })
		}
	}
	_ = group.Wait()
	return actors
}

func (svc describeService) addStatus(ctx context.Context, address string, actors map[string]*v1.Actor) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	req := &v1.StatusRequest{}
	for id := range actors {
		req.Ids = append(req.Ids, id)
	}
	res, err := svc.clients.Worker(address).Status(ctx, connect.NewRequest(req))
	if err != nil {
		for _, a := range actors {
			a.State, a.Reason = string(placement.StateUnreachable), a.Node+" does not answer"
		}
		return
	}
	for _, live := range res.Msg.Actors {
		if a := actors[live.Id]; a != nil {
			a.Epoch, a.Generation, a.RestoredFrom, a.CheckpointAge = live.Epoch, live.Generation, live.RestoredFrom, live.CheckpointAge
			a.LastError, a.Usage, a.LastLoss, a.GenerationUnknown = live.LastError, live.Usage, live.LastLoss, live.GenerationUnknown
			a.FollowerAge = live.FollowerAge
		}
	}
}

func (svc describeService) addHead(ctx context.Context, a *v1.Actor, v placement.View) {
	h, err := svc.term.Heads.Stored(ctx, a.Id)
	if err != nil {
		a.GenerationUnknown, a.LastError = true, "its generation is not known: "+err.Error()
		if a.State == string(placement.StateExited) { // Whoever reads that takes a missing exit code for 0.
			a.State, a.Reason = string(placement.StateUnreachable), "it has ended, and only the store has its exit code"
		}
		return
	}
	if n := len(h.Losses); n > 0 && mayShrink(v, h, h.Losses[n-1]) {
		h.Losses = h.Losses[:n-1]
	}
	a.Epoch, a.Generation, a.LastLoss, a.GenerationUnknown = h.Epoch, h.Generation, wire.LastLoss(h), false
	svc.addAge(a, h)
	if h.State == heads.Exited {
		a.State, a.Node, a.ExitCode, a.Unsent = string(placement.StateExited), "", new(int32(h.ExitCode)), h.Unsent
	} else if a.State == string(placement.StateRunning) && a.Usage == nil {
		a.State = string(placement.StateStarting) // Its worker has just said that it has no instance.
	}
}

// addAge tells how much of an actor's work its head may lack.
func (svc describeService) addAge(a *v1.Actor, h heads.Head) {
	at, mayRun := h.Latest().CutAt, h.Owner != (heads.Owner{}) && !h.Unrun
	switch {
	case at.IsZero() && mayRun && a.Created != nil: // All that it has done is unsaved.
		a.CheckpointAge = durationpb.New(max(time.Since(a.Created.AsTime()), 0))
		a.CheckpointAgeEstimated = a.Created.AsTime().Before(svc.term.Began())
	case at.IsZero():
	case !mayRun && !h.Abandoned:
		a.CheckpointAge = durationpb.New(0)
	default:
		ahead, heard := svc.term.Clocks.Ahead(h.Owner.Node)
		if !h.CutByOwner() {
			ahead, heard = 0, false
		}
		// A clock that is behind cannot be told from a slow renewal, and the larger age promises nothing false.
		a.CheckpointAge, a.CheckpointAgeEstimated = durationpb.New(max(time.Since(at)+max(ahead, 0), 0)), !heard
	}
}

// History implements the API.
func (svc describeService) History(ctx context.Context, req *connect.Request[v1.HistoryRequest]) (*connect.Response[v1.HistoryResponse], error) {
	h, err := svc.term.Heads.Named(ctx, req.Msg.Name)
	res := &v1.HistoryResponse{}
	for _, k := range h.Kept {
		if !k.Final {
			res.Generations = append(res.Generations, &v1.Generation{Generation: k.Generation, Time: timestamppb.New(k.Instant()), Label: k.Name})
		}
	}
	return connect.NewResponse(res), err
}

// Check implements the API.
func (svc describeService) Check(ctx context.Context, req *connect.Request[v1.CheckRequest]) (*connect.Response[v1.CheckResponse], error) {
	if req.Msg.Name == "" {
		return svc.checkNameless(ctx)
	}
	h, err := svc.term.Heads.Named(ctx, req.Msg.Name)
	if errors.Is(err, heads.ErrNotFound) {
		return connect.NewResponse(&v1.CheckResponse{Problems: []string{"its head is missing from the store"}}), nil
	} else if errors.Is(err, format.ErrCorrupt) {
		return connect.NewResponse(&v1.CheckResponse{Problems: []string{err.Error()}}), nil
	} else if err != nil {
		return nil, err
	}
	free, err := svc.checks.take(ctx)
	if err != nil {
		return nil, err
	}
	defer free()
	r, err := fsck.New(svc.repo.Packs, svc.hostFiles).Check(ctx, h.ID)
	return connect.NewResponse(&v1.CheckResponse{Generations: uint64(r.Generations), Bytes: int64(r.ReadBytes), Problems: r.Problems}), err
}

// checkNameless reports the actors that a rebuilt index lacks, since only their damaged heads had their names.
func (svc describeService) checkNameless(ctx context.Context) (*connect.Response[v1.CheckResponse], error) {
	if err := cmp.Or(svc.term.Informed(ctx), svc.term.Sync(ctx)); err != nil {
		return nil, err
	}
	res := &v1.CheckResponse{}
	svc.term.Read(func(s leader.State) {
		for id, why := range s.Damaged() {
			res.Problems = append(res.Problems, fmt.Sprintf("the actor %s is not listed: %s", id, strings.ToValidUTF8(why, "")))
		}
	})
	slices.Sort(res.Problems)
	if len(res.Problems) > 0 && caller.IsTenant(ctx) {
		res.Problems = []string{"an actor is not listed because its head is damaged, and it may be yours: ask the cluster's operator"}
	}
	return connect.NewResponse(res), nil
}
