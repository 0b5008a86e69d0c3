package service

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
)

// A buildHost is the [build.Host] of a term.
type buildHost struct {
	images  *imageService
	room    roomKeeper
	creator *createService
}

func (h buildHost) Room(ctx context.Context) (int64, error) {
	if err := h.room.checkStoreRoom(ctx); err != nil {
		return 0, err
	}
	return h.images.quotas.roomOf(ctx, caller.Tenant(ctx))
}

func (h buildHost) Fork(ctx context.Context, req *v1.ForkRequest) error {
	_, err := h.creator.Fork(request.WithOwnStart(ctx), connect.NewRequest(req))
	return err
}

func (h buildHost) Config(ctx context.Context, id string) (spec.ImageConfig, error) {
	m, err := h.images.open(ctx, id)
	return m.Config, err
}

func (h buildHost) Import(ctx context.Context, source string, config spec.ImageConfig, root func(io.Writer) error) (*v1.Image, error) {
	worker, build, err := h.images.importer(ctx, rand.Uint64())
	if err != nil {
		return nil, err
	}
	keys, ring, err := h.images.repo.Images.NewKeys(build)
	if err != nil {
		return nil, err
	}
	ringText := []byte("-")
	if ring != nil {
		ringText, _ = ring.MarshalText() // It never fails.
	}
	configText, _ := json.Marshal(config) // It holds only text.
	sending, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := worker.ImportImage(sending)
	for name, value := range map[string]string{wire.Tenant: caller.Tenant(ctx), wire.Build: build, wire.TemplateRing: string(ringText)} {
		stream.RequestHeader().Set(name, value)
	}
	_ = stream.Send(&v1.ImportImageRequest{Source: source, TemplateConfig: configText}) // If it fails, so does the next.
	if err := rpc.SendChunks(root, func(p []byte) error { return stream.Send(&v1.ImportImageRequest{Data: p}) }); err != nil {
		cancel() // A part of an archive can look like a whole one.
		_, _ = stream.CloseAndReceive()
		return nil, err
	}
	res, err := stream.CloseAndReceive()
	if res, err = h.images.imported(ctx, build, keys, res, err); err != nil {
		return nil, err
	}
	return res.Msg, nil
}

// useTemplate has a request that names a template name its image, and take its limits. It returns the template's warm actor, or "".
// As with Docker's own tags, a template comes before a registry's image of that name.
func (svc createService) useTemplate(ctx context.Context, s *v1.Spec) (warm string, _ error) {
	if s.Image != "" && s.Template != "" {
		return "", rpc.Errorf(connect.CodeInvalidArgument, "both an image and a template are named: leave one out")
	} else if _, _, err := spec.ParseTemplate(s.Image); err != nil && s.Template == "" {
		return "", nil //nolint:nilerr // It names an image, or nothing.
	}
	t, err := svc.images.templates.Resolve(ctx, s.Image+s.Template)
	if connect.CodeOf(err) == connect.CodeNotFound && s.Image != "" {
		return "", nil
	}
	s.Image, s.MemoryBytes, s.Cpus = t.GetImage(), cmp.Or(s.MemoryBytes, t.GetMemoryBytes()), cmp.Or(s.Cpus, t.GetCpus())
	return t.GetWarm(), err
}

// warmFor returns the warm actor with a name, if a new actor can be its fork. Its ID is empty otherwise, and also if an admin has removed it.
func (svc createService) warmFor(ctx context.Context, name string, actor spec.Actor) (placement.View, error) {
	if name == "" || actor.Seeded || !spec.IsNoProgram(actor.Args) {
		return placement.View{}, nil
	}
	v, err := svc.term.Lookup(ctx, spec.Qualify(caller.Tenant(ctx), name))
	if connect.CodeOf(err) == connect.CodeNotFound || err == nil && (v.Phase != placement.Suspended || v.Spec.Image != actor.Image || v.Spec.Disk != actor.Disk) {
		return placement.View{}, nil
	}
	return v, err
}

// startTemplate describes a new actor once it is ready, if its image is a template that says when, or once its program has exited.
// It removes one that fails to get so. A build starts its own actor, if at all.
func (svc createService) startTemplate(ctx context.Context, a *v1.Actor, config spec.ImageConfig) (*v1.Actor, error) {
	if len(config.Start)+len(config.Ready) == 0 || svc.images.templates.IsBuilder(a.Name) {
		return a, nil
	}
	// Like a start, this does not end with its caller.
	lasting := caller.With(svc.term.Context(), caller.Of(ctx))
	failure := svc.images.templates.Start(lasting, spec.Bare(a.Name), config)
	if failure == nil || lasting.Err() != nil {
		return a, failure
	}
	if v, _ := svc.term.Actor(a.Id); spec.IsNoProgram(v.Spec.Args) && v.Phase != placement.Suspended {
		return nil, svc.undo(lasting, a.Id, failure)
	}
	// A program's end fails the start before the leader has heard of it. Only a cut shows that the program has outlived the failure.
	cutting, cancel := context.WithTimeout(lasting, patience)
	defer cancel()
	_, unsaved := svc.checkpoints.checkpointSince(cutting, a.Id, "", baseline{epoch: math.MaxUint64})
	switch v, known := svc.term.Actor(a.Id); {
	case !known || v.Phase == placement.Removing:
		return nil, failure
	case v.State == placement.StateExited:
		return svc.describer.conclude(ctx, v)
	case unsaved != nil || v.Phase == placement.Suspended:
		return nil, rpc.Errorf(connect.CodeOf(failure), "%s; the actor is kept, as its program may have results", rpc.Message(failure))
	}
	return nil, svc.undo(lasting, a.Id, failure)
}
