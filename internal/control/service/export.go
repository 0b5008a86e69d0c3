package service

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/export"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// maxTransfers bounds the exports and imports that pass through the leader at once. One tenant can have half.
const maxTransfers = 16

// An exportService takes actors out of the cluster as files, and in again.
type exportService struct {
	config  Config
	creator createService
	signers keyService
	places  *shares
	// importing has a key for each tenant.
	importing *keylock.Map
}

// Export implements the API.
func (svc exportService) Export(ctx context.Context, req *connect.Request[v1.ExportRequest], stream *connect.ServerStream[v1.ExportResponse]) error {
	client := &transfer{shares: svc.places}
	defer client.calls.Wait()
	free, err := svc.places.take(ctx)
	if err != nil {
		return err
	}
	defer free()
	key, err := svc.signers.signingKey(ctx)
	if err != nil {
		return err
	}
	seen, generation, err := svc.choose(ctx, req.Msg)
	if err != nil {
		return err
	}
	reader := format.NewID() + "-export"
	defer svc.unpin(seen.ID, reader)
	h, k, err := svc.pin(ctx, seen.ID, generation, reader)
	if err != nil {
		return blameGeneration(ctx, svc.creator.term, seen.ID, seen.Spec.Name, generation, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for timers.Sleep(ctx, gc.AbandonedFork/6) == nil {
			_ = svc.config.Repo.Heads.RenewPin(ctx, h.ID, reader) // If all fail, the export may miss a pack, and says so.
		}
	}()
	var v version.Version
	svc.creator.term.Read(func(state leader.State) { v = state.Version() })
	return export.Write(ctx, exportStream{client, stream, k.Generation}, key, v, svc.config.Repo, svc.config.HostFiles, h, k)
}

// isNewerThanCall reports whether a repetition has found an actor that was created after its first attempt.
func (svc exportService) isNewerThanCall(ctx context.Context, id string) bool {
	began := request.StartOf(ctx)
	v, _ := svc.creator.term.Actor(id)
	return began.Attempt > 1 && leader.AgeOf(v) != nil && v.Created.After(began.Latest)
}

// choose returns the head and the generation to export.
func (svc exportService) choose(ctx context.Context, req *v1.ExportRequest) (h heads.Head, generation uint64, err error) {
	switch h, err = svc.creator.term.Heads.Named(ctx, req.Name); {
	case err != nil:
		return h, 0, err
	case svc.isNewerThanCall(ctx, h.ID):
		return h, 0, rpc.Errorf(connect.CodeNotFound, "the export is of an earlier actor named %s, which has been removed", req.Name)
	case caller.IsTenant(ctx) && h.FirstName != "" && spec.Tenant(h.FirstName) != spec.Tenant(h.Spec.Name):
		return h, 0, rpc.Errorf(connect.CodePermissionDenied, "%s comes of a shared template, whose blocks may hold what was deleted before it was shared: ask an admin to export it", req.Name)
	case req.Generation != 0:
		return h, req.Generation, checkKept(req.Name, h, req.Generation)
	case h.State == heads.Exited:
		return h, 0, rpc.Errorf(connect.CodeFailedPrecondition, "%s has exited: export one of the generations in its history", req.Name)
	}
	since, err := svc.creator.losses.baselineOf(ctx, h.ID, false)
	if err == nil {
		generation, err = svc.creator.present(ctx, h.ID, since)
	}
	return h, generation, err
}

func (svc exportService) pin(ctx context.Context, id string, generation uint64, reader string) (heads.Head, heads.Kept, error) {
	end, err := svc.creator.term.Heads.Take(ctx, id)
	if err != nil {
		return heads.Head{}, heads.Kept{}, err
	}
	defer end()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return svc.config.Repo.Heads.PinForReader(ctx, id, generation, reader)
}

// unpin also sweeps an actor that has no owner to do so.
func (svc exportService) unpin(id, reader string) {
	ctx, cancel := context.WithTimeout(context.Background(), storeTimeout)
	defer cancel()
	h, err := svc.config.Repo.Heads.Update(ctx, id, func(h *heads.Head, _ bool) error { return h.Unpin(reader) })
	if err == nil && !h.Owned() {
		err = svc.config.Repo.GC.Sweep(ctx, id)
	}
	if err != nil && !errors.Is(err, heads.ErrNotFound) {
		slog.Warn("an exported generation stays until a later sweep", "actor", id, "error", err)
	}
}

type exportStream struct {
	client     *transfer
	stream     *connect.ServerStream[v1.ExportResponse]
	generation uint64
}

func (s exportStream) Write(p []byte) (int, error) {
	m := &v1.ExportResponse{Generation: s.generation, Data: slices.Clone(p)} // The send may outlast the write.
	return len(p), s.client.do(func() error { return s.stream.Send(m) })
}
