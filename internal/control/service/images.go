package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/build"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// An image is collected once no actor or template has had it for keepImages, which is looked at every collectEvery.
const keepImages, collectEvery = time.Hour, 10 * time.Minute

// An imageService keeps tenants' images.
type imageService struct {
	term      *leader.Term
	repo      *snapshot.Repo
	clients   *peer.Clients
	quotas    *quotaService
	templates *build.Service
}

// importer chooses the worker that unpacks an image. Equal seeds give the same worker, which does the work once.
// It also names the build, which no other worker can write.
func (svc imageService) importer(ctx context.Context, seed uint64) (_ api.ImageServiceClient, build string, _ error) {
	if err := svc.term.Informed(ctx); err != nil {
		return nil, "", err
	}
	if _, err := svc.quotas.admit(ctx, caller.Tenant(ctx)); err != nil {
		return nil, "", err
	}
	var worker, address string
	var best uint64
	look := func(s leader.State) {
		for name, n := range s.Workers {
			if rank := xxh3.HashStringSeed(name, seed); n.State == "ready" && !n.TooOld && rank >= best {
				worker, address, best = name, n.Address, rank
			}
		}
	}
	svc.term.Read(look)
	// A worker may be a moment from joining.
	for began := time.Now(); address == "" && time.Since(began) < lease.TTL; svc.term.Read(look) {
		if err := timers.Sleep(ctx, 100*time.Millisecond); err != nil {
			return nil, "", err
		}
	}
	if address == "" {
		return nil, "", rpc.Errorf(connect.CodeFailedPrecondition, "no worker is ready: start one")
	}
	return api.NewImageServiceClient(svc.clients.Workers, "https://"+address), format.NewBuild(worker), nil
}

// imported takes a worker's answer, and gives the caller the build. There is none if the worker has found an entry, or made one itself.
func (svc imageService) imported(ctx context.Context, build string, keys keyring.Wrapped, res *connect.Response[v1.Image], err error) (*connect.Response[v1.Image], error) {
	if rpc.Passing(err) {
		return nil, rpc.Errorf(connect.CodeUnavailable, "lost the worker that unpacks the image: %s", rpc.Message(err))
	} else if err != nil {
		return nil, rpc.Errorf(connect.CodeOf(err), "%s", rpc.Message(err))
	}
	enter := func(ctx context.Context, tenant, id string) (images.Entry, error) {
		return svc.repo.Images.EnterWith(ctx, tenant, id, build, keys)
	}
	// With an entry, only the deletion of a spare build can have failed, which a collection finds.
	if e, err := svc.image(context.WithoutCancel(ctx), res.Msg.Id, enter); err != nil && e.Build == "" && !errors.Is(err, blob.ErrNotFound) {
		return nil, err
	}
	found, err := svc.GetImage(ctx, connect.NewRequest(&v1.ImageRequest{Id: res.Msg.Id}))
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, rpc.Errorf(connect.CodeAborted, "the image has just been removed: try again")
	}
	return found, err
}

// PullImage implements the API.
func (svc imageService) PullImage(ctx context.Context, req *connect.Request[v1.PullImageRequest]) (*connect.Response[v1.Image], error) {
	worker, build, err := svc.importer(ctx, xxh3.HashString(req.Msg.Reference))
	if err != nil {
		return nil, err
	}
	pull := connect.NewRequest(req.Msg)
	pull.Header().Set(wire.Tenant, caller.Tenant(ctx))
	pull.Header().Set(wire.Build, build)
	res, err := worker.PullImage(ctx, pull)
	return svc.imported(ctx, build, keyring.Wrapped{}, res, err)
}

// ImportImage implements the API.
func (svc imageService) ImportImage(ctx context.Context, user *connect.ClientStream[v1.ImportImageRequest]) (*connect.Response[v1.Image], error) {
	worker, build, err := svc.importer(ctx, rand.Uint64())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := worker.ImportImage(ctx)
	stream.RequestHeader().Set(wire.Tenant, caller.Tenant(ctx))
	stream.RequestHeader().Set(wire.Build, build)
	for user.Receive() && stream.Send(user.Msg()) == nil { // If a send fails, the answer says why.
	}
	if err := user.Err(); err != nil {
		cancel()
		_, _ = stream.CloseAndReceive()
		return nil, err
	}
	res, err := stream.CloseAndReceive()
	return svc.imported(ctx, build, keyring.Wrapped{}, res, err)
}

// image reads the caller's entry for an image with find.
func (svc imageService) image(ctx context.Context, id string, find func(ctx context.Context, tenant, id string) (images.Entry, error)) (e images.Entry, err error) {
	if !spec.IsImageID(id) {
		return e, rpc.Errorf(connect.CodeInvalidArgument, "invalid image id %.80q: write sha256: and 64 hexadecimal digits", id)
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if e, err = find(ctx, caller.Tenant(ctx), id); errors.Is(err, heads.ErrNotFound) {
		return e, rpc.Errorf(connect.CodeNotFound, "no image has the id %s: pull or import it", id)
	}
	return e, err
}

// GetImage implements the API.
func (svc imageService) GetImage(ctx context.Context, req *connect.Request[v1.ImageRequest]) (*connect.Response[v1.Image], error) {
	e, err := svc.image(ctx, req.Msg.Id, svc.repo.Images.Use)
	return connect.NewResponse(wire.Image(e)), err
}

// ListImages implements the API.
func (svc imageService) ListImages(ctx context.Context, _ *connect.Request[v1.ListImagesRequest]) (*connect.Response[v1.ListImagesResponse], error) {
	entries, err := svc.repo.Images.List(ctx, caller.Tenant(ctx))
	res := &v1.ListImagesResponse{}
	for _, e := range entries {
		res.Images = append(res.Images, wire.Image(e))
	}
	return connect.NewResponse(res), err
}

// RemoveImage implements the API.
func (svc imageService) RemoveImage(ctx context.Context, req *connect.Request[v1.ImageRequest]) (*connect.Response[v1.Image], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.Image, error) { return svc.removeImage(ctx, try, req.Msg.Id) })
}

func (svc imageService) removeImage(ctx context.Context, try *request.Attempt, id string) (*v1.Image, error) {
	e, err := svc.image(ctx, id, svc.repo.Images.Get)
	if try.Earlier != nil && (connect.CodeOf(err) == connect.CodeNotFound || err == nil && e.Build != try.Earlier.Build) {
		return &v1.Image{Id: id}, nil
	}
	if err == nil {
		err = try.Mark(ctx, ledger.Mark{Build: e.Build})
	}
	if err != nil {
		return nil, err
	}
	users, err := svc.imageUsers(ctx, false)
	if err != nil {
		return nil, err
	}
	if user := users[e.Build]; user != "" && spec.Tenant(user) != caller.Tenant(ctx) && caller.IsTenant(ctx) {
		return nil, rpc.Errorf(connect.CodeFailedPrecondition, "a copy of a shared actor has the image, which stays for as long as that does")
	} else if user != "" {
		return nil, rpc.Errorf(connect.CodeFailedPrecondition, "%s has the image: remove that first", strings.TrimPrefix(user, spec.Qualify(caller.Tenant(ctx), "")))
	}
	if err = svc.repo.Images.Remove(ctx, e); errors.Is(err, blob.ErrPrecondition) {
		err = rpc.Errorf(connect.CodeAborted, "the image has just been used: try again")
	}
	return wire.Image(e), err
}

// imageUsers names an actor or a template for each build that has one. It leaves out none that was on record before the call,
// but looks only at the caller's templates unless it is asked for all.
func (svc imageService) imageUsers(ctx context.Context, all bool) (users map[string]string, err error) {
	if err := cmp.Or(svc.term.Informed(ctx), svc.term.Sync(ctx)); err != nil {
		return nil, err
	}
	var tenant string
	if !all {
		tenant = caller.Tenant(ctx)
	}
	svc.term.Read(func(s leader.State) {
		if unread, _ := s.Unindexed(); unread > 0 {
			err = rpc.Errorf(connect.CodeFailedPrecondition, "%d actors cannot be read from the store, and may have the image", unread)
		}
		users = s.ImageUsers(tenant)
	})
	if err != nil {
		return nil, err
	}
	tagged, err := svc.templates.Tagged(ctx, all)
	for image, template := range tagged {
		e, err := svc.repo.Images.Get(ctx, image[0], image[1])
		if err != nil && !errors.Is(err, heads.ErrNotFound) {
			return nil, err
		}
		users[e.Build] = spec.Qualify(image[0], "the template "+template)
	}
	return users, err
}

// open describes one of the caller's images, with its configuration.
func (svc imageService) open(ctx context.Context, id string) (images.Image, error) {
	e, err := svc.image(ctx, id, func(ctx context.Context, tenant, id string) (images.Entry, error) {
		e, err := svc.repo.Images.Get(ctx, tenant, id)
		if err == nil {
			e.Config, err = svc.repo.Images.Config(ctx, e)
		}
		return e, err
	})
	return e.Image, err
}

// chooseImage pins the image that a new actor asks for, takes its command from it, and returns its configuration.
func (svc imageService) chooseImage(ctx context.Context, actor *spec.Actor, entrypoint *string) (config spec.ImageConfig, _ error) {
	if id := actor.Image; id != "" {
		if !spec.IsImageID(id) {
			pulled, err := svc.PullImage(ctx, connect.NewRequest(&v1.PullImageRequest{Reference: id}))
			if err != nil {
				return config, err
			}
			id = pulled.Msg.Id
		}
		m, err := svc.open(ctx, id)
		if err != nil {
			return config, err
		}
		actor.Image, config = spec.PinImage(m.ID, m.Build), m.Config
		if m.Private && len(config.Command(entrypoint, actor.Args)) == 0 { // A template may be only for commands.
			actor.Args, entrypoint = spec.NoProgram(), new("")
		}
	}
	actor.Args = config.Command(entrypoint, actor.Args)
	return config, nil
}

// claimImage keeps the image of an actor that is on record from being collected, and returns its keys.
func (svc imageService) claimImage(ctx context.Context, actor spec.Actor) (keyring.Wrapped, error) {
	if actor.Image == "" {
		return keyring.Wrapped{}, nil
	}
	e, err := svc.image(ctx, actor.ImageID(), svc.repo.Images.Use)
	if err == nil && e.Build != actor.ImageBuild() {
		err = rpc.Errorf(connect.CodeAborted, "the image has just been replaced: try again")
	}
	return e.Keys, err
}

// collectImages runs until the term ends.
func (svc imageService) collectImages() {
	users := func(ctx context.Context) (map[string]string, error) { return svc.imageUsers(ctx, true) }
	for seen := (images.Sightings{}); timers.Sleep(svc.term.Context(), collectEvery) == nil; {
		if err := svc.repo.Images.Collect(svc.term.Context(), seen, keepImages, users); err != nil && svc.term.Context().Err() == nil {
			slog.Warn("the collection of images is put off", "error", err)
		}
	}
}
