package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/control/secret"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A createService makes actors, new or as forks.
type createService struct {
	term           *leader.Term
	repo           *snapshot.Repo
	checkIndexRoom func() error
	describer      describeService
	losses         lossFinder
	lifecycle      lifecycleService
	checkpoints    checkpointService
	images         imageService
	quotas         *quotaService
	room           roomKeeper
	secrets        *secret.Service
	pins           *pinQueue
}

// Run implements the API.
func (svc createService) Run(ctx context.Context, req *connect.Request[v1.RunRequest]) (*connect.Response[v1.RunResponse], error) {
	return svc.run(ctx, req.Msg, nil)
}

// RunArchive implements the API.
func (svc createService) RunArchive(ctx context.Context, stream *connect.ClientStream[v1.RunArchiveRequest]) (*connect.Response[v1.RunResponse], error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), rpc.Errorf(connect.CodeInvalidArgument, "the stream is empty: send a run request first"))
	}
	return svc.run(ctx, stream.Msg().Run, &archive{stream: stream, data: stream.Msg().Data})
}

// An archive reads the data of a stream of requests.
type archive struct {
	stream *connect.ClientStream[v1.RunArchiveRequest]
	data   []byte
	size   int64
	// limit bounds size.
	limit int64
}

func (a *archive) Read(p []byte) (int, error) {
	for len(a.data) == 0 {
		if a.stream.Msg().End {
			return 0, io.EOF
		}
		if !a.stream.Receive() { // The code is not a final one: a repetition may bring the whole.
			return 0, rpc.Errorf(connect.CodeCanceled, "the archive was cut off: %v", cmp.Or(a.stream.Err(), errors.New("no last message")))
		}
		a.data = a.stream.Msg().Data
	}
	n := copy(p, a.data)
	if a.data, a.size = a.data[n:], a.size+int64(n); a.size > a.limit {
		return 0, rpc.Errorf(connect.CodeInvalidArgument, "the files do not fit the actor's disk of %d bytes: give it a larger one", a.limit)
	}
	return n, nil
}

func (svc createService) run(ctx context.Context, req *v1.RunRequest, seed *archive) (*connect.Response[v1.RunResponse], error) {
	return once(ctx, svc.term, req, func(try *request.Attempt) (*v1.RunResponse, error) {
		a, err := svc.runOnce(ctx, try, req, seed)
		return &v1.RunResponse{Actor: a}, err
	})
}

func (svc createService) runOnce(ctx context.Context, try *request.Attempt, req *v1.RunRequest, seed *archive) (*v1.Actor, error) {
	if try.Earlier != nil {
		a, err := svc.awaitStart(ctx, try.Earlier.Actor)
		if err != nil || a.Spec.GetImage() == "" {
			return a, err
		}
		if h, err := svc.term.Heads.Get(ctx, a.Id); err != nil || h.Parent != "" { // A warm template's actor is ready.
			return a, err
		}
		m, err := svc.images.open(ctx, a.Spec.Image)
		if err != nil {
			return nil, err
		}
		return svc.startTemplate(ctx, a, m.Config)
	}
	s := proto.CloneOf(cmp.Or(req.GetSpec(), &v1.Spec{}))
	warmName, err := svc.useTemplate(ctx, s)
	if err != nil {
		return nil, err
	}
	actor := spec.Actor{
		Name: s.GetName(), Args: s.GetArgs(), Env: s.GetEnv(), Interval: max(s.GetInterval().AsDuration(), spec.Never),
		Memory: s.GetMemoryBytes(), Disk: s.GetDiskBytes(), Image: s.GetImage(), Seeded: seed != nil,
		IdleAfter: s.GetIdleAfter().AsDuration(), DurableReplies: s.DurableReplies || s.DurableConnections, DurableConnections: s.DurableConnections,
		CPUs: s.Cpus, Lifetime: s.Lifetime.AsDuration(), SuspendAtExpiry: s.SuspendAtExpiry, Labels: s.Labels, Inject: s.Inject.GetRules(),
		Sooner: s.GetInterval().AsDuration() == 0,
	}.WithDefaults()
	actor.Ports = withPorts(nil, s.Ports)
	if s.Outbound != nil {
		if actor.Outbound, err = spec.ParseOutbound(s.Outbound.Allow); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	config, err := svc.images.chooseImage(ctx, &actor, s.Entrypoint)
	if err != nil {
		return nil, err
	}
	if warm, err := svc.warmFor(ctx, warmName, actor); err != nil {
		return nil, err
	} else if warm.ID != "" {
		var forkErr error
		a, err := svc.create(ctx, try, actor, creation{parent: warm.ID, node: req.GetNode(), requestID: req.GetRequestId()}, func(id string, actor spec.Actor) error {
			forkErr = svc.forkHead(ctx, &v1.ForkRequest{}, warm.ID, warm.Spec.Name, 0, id, actor)
			return forkErr
		})
		if forkErr == nil {
			return a, err
		}
		// A build that ended meanwhile has removed the warm actor, and this one starts afresh.
		if now, lookupErr := svc.warmFor(ctx, warmName, actor); lookupErr != nil || now.ID == warm.ID {
			return nil, err
		}
	}
	a, err := svc.create(ctx, try, actor, creation{node: req.GetNode(), requestID: req.GetRequestId()}, func(id string, actor spec.Actor) error {
		keys, err := svc.images.claimImage(ctx, actor)
		if err != nil {
			return err
		}
		first, err := svc.repo.Heads.FirstOn(id, actor, heads.Owner{}, keys)
		if err != nil {
			return err
		}
		if seed != nil {
			seed.limit = actor.Disk
			if err := svc.repo.Packs.WithRing(first.Ring).PutSeed(ctx, id, seed); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_, err = svc.repo.Heads.Insert(ctx, first)
		return err
	})
	if err != nil {
		return nil, err
	}
	return svc.startTemplate(ctx, a, config)
}

// A creation says how an actor comes to be.
type creation struct {
	parent, node, requestID string
	// suspended keeps it from running.
	suspended bool
}

// create reserves a name, has write make the head, and returns once the actor
// runs. A repeated request joins the first. On failure it removes the actor.
func (svc createService) create(ctx context.Context, try *request.Attempt, actor spec.Actor, c creation, write func(id string, actor spec.Actor) error) (*v1.Actor, error) {
	// An actor is always its creator's tenant's.
	bare := actor
	bare.Name = strings.TrimPrefix(actor.Name, spec.Qualify(caller.Tenant(ctx), ""))
	if spec.Tenant(bare.Name) != "" {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "invalid name %.80q: leave out the '/'; to create an actor in a tenant, use that tenant's token", bare.Name)
	}
	if err := bare.Validate(); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := svc.room.checkStoreRoom(ctx); err != nil {
		return nil, err
	}
	if err := svc.term.Keys.Await(ctx); err != nil {
		return nil, err
	}
	if err := svc.term.AwaitWorkers(ctx, c.node); err != nil {
		return nil, err
	}
	if err := svc.term.Warm(ctx); err != nil { // By then the workers have told their clocks.
		return nil, err
	}
	if actor.Authority == "" { // Rules that a fork inherits are not checked again.
		var err error
		if actor.Authority, err = svc.secrets.Admit(ctx, caller.Tenant(ctx), actor.Inject); err != nil {
			return nil, err
		}
	}
	actor.URLSecret, actor.Expires, actor.RequestID = rand.Text(), svc.term.Expiry(actor.Lifetime), c.requestID
	id, fresh, err := svc.reserve(ctx, placement.Record{Spec: actor, RequestID: c.requestID, Created: time.Now(), FirstNode: c.node}, c.parent)
	if err != nil {
		return nil, err
	}
	if fresh {
		if err = svc.term.SyncWithStore(ctx); err == nil {
			err = write(id, actor)
		}
		if err != nil {
			return nil, svc.undo(ctx, id, fmt.Errorf("create %s: %w", actor.Name, err))
		}
	}
	kind := feed.Create
	if c.parent != "" {
		kind = feed.Fork
	}
	svc.term.Update(func(tx leader.Tx) {
		tx.Note(id, kind, caller.Name(ctx))
		try.MarkLocked(ledger.Mark{Actor: id})
		if c.suspended {
			tx.LaunchSuspended(id)
		} else {
			tx.Launch(id)
		}
	})
	return svc.awaitStart(ctx, id)
}

// awaitStart describes a new actor once it runs, or removes it if it cannot.
func (svc createService) awaitStart(ctx context.Context, id string) (*v1.Actor, error) {
	if err := svc.term.Informed(ctx); err != nil {
		return nil, err
	}
	// A caller that leaves does not leave behind an actor that can never start.
	giveUp := false
	v, err := svc.term.Watch(svc.term.Context(), id, func(v placement.View) (bool, error) {
		giveUp = !v.Started && v.Reason != "" && (v.BadCommand || v.Failures >= placement.FirstTries && v.State != placement.StateUnreachable)
		switch {
		case giveUp && v.BadCommand:
			return true, rpc.Errorf(connect.CodeInvalidArgument, "start %s: %s", v.Spec.Name, v.LastError)
		case giveUp:
			return true, rpc.Errorf(connect.CodeFailedPrecondition, "start %s: %s", v.Spec.Name, v.Reason)
		}
		return leader.Fulfilled(v)
	})
	if giveUp {
		err = svc.undo(ctx, id, err)
	}
	if err != nil {
		return nil, err
	}
	return svc.describer.conclude(ctx, v)
}

// reserve takes a name and an ID for r, or returns the actor that the same request has already launched.
func (svc createService) reserve(ctx context.Context, r placement.Record, parent string) (id string, fresh bool, err error) {
	if err := svc.term.Informed(ctx); err != nil {
		return "", false, err
	}
	limit, err := svc.quotas.admit(ctx, spec.Tenant(r.Spec.Name))
	if err != nil {
		return "", false, err
	}
	for began := time.Now(); ; {
		var wait time.Duration
		var overQuota error
		var other placement.View
		taken, full := false, svc.checkIndexRoom()
		svc.term.Update(func(tx leader.Tx) {
			other, taken = tx.Named(r.Spec.Name)
			if taken || full != nil {
				return
			}
			overQuota = admitActor(tx.State, limit, r.Spec)
			if wait, err = tx.Room(r.FirstNode); overQuota == nil && err == nil {
				r.ID = tx.Create(r, parent)
			}
		})
		same := r.RequestID != "" && cmp.Or(other.RequestID, other.Spec.RequestID) == r.RequestID
		switch {
		case overQuota != nil:
			return "", false, overQuota
		case !taken && full != nil:
			return "", false, full
		case !taken && err == nil:
			return r.ID, true, nil
		case !taken && time.Since(began) > wait:
			return "", false, cmp.Or(svc.term.Sync(ctx), rpc.Errorf(connect.CodeFailedPrecondition, "start %s: %w", r.Spec.Name, err))
		case !taken:
			err = timers.Sleep(ctx, 100*time.Millisecond)
		case other.Phase == placement.Removing || same && other.Phase == placement.Creating:
			_, err = svc.term.Watch(ctx, other.ID, func(v placement.View) (bool, error) { return v.Phase != other.Phase, nil })
		case same:
			return other.ID, false, nil
		default:
			err = cmp.Or(svc.term.Sync(ctx), rpc.Errorf(connect.CodeAlreadyExists, "an actor named %s exists: remove it, or choose another name", r.Spec.Name))
		}
		if err != nil {
			return "", false, err
		}
	}
}

// undo removes an actor that did not start, and returns the cause. If the store is away, the removal ends later.
func (svc createService) undo(ctx context.Context, id string, cause error) error {
	wait := storeTimeout
	if errors.Is(cause, context.DeadlineExceeded) {
		wait = 0
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	_ = svc.lifecycle.remove(ctx, id)
	return cause
}
