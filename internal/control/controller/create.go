package controller

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/controller/ledger"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
)

// Run implements the API.
func (t *term) Run(ctx context.Context, req *connect.Request[v1.RunRequest]) (*connect.Response[v1.RunResponse], error) {
	return t.run(ctx, req.Msg, nil)
}

// RunArchive implements the API.
func (t *term) RunArchive(ctx context.Context, stream *connect.ClientStream[v1.RunArchiveRequest]) (*connect.Response[v1.RunResponse], error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), rpc.Errorf(connect.CodeInvalidArgument, "the stream is empty: send a run request first"))
	}
	return t.run(ctx, stream.Msg().Run, &archive{stream: stream, data: stream.Msg().Data})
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

func (t *term) run(ctx context.Context, req *v1.RunRequest, seed *archive) (*connect.Response[v1.RunResponse], error) {
	return once(ctx, t, req, func(try *attempt) (*v1.RunResponse, error) {
		a, err := t.runOnce(ctx, try, req, seed)
		return &v1.RunResponse{Actor: a}, err
	})
}

func (t *term) runOnce(ctx context.Context, try *attempt, req *v1.RunRequest, seed *archive) (*v1.Actor, error) {
	if try.earlier != nil {
		return t.awaitStart(ctx, try.earlier.Actor)
	}
	s := cmp.Or(req.GetSpec(), &v1.Spec{})
	actor := spec.Actor{
		Name: s.GetName(), Args: s.GetArgs(), Env: s.GetEnv(), Interval: max(s.GetInterval().AsDuration(), spec.Never),
		Memory: s.GetMemoryBytes(), Disk: s.GetDiskBytes(), Image: s.GetImage(), Seeded: seed != nil,
		IdleAfter: s.GetIdleAfter().AsDuration(), DurableReplies: s.GetDurableReplies(),
		// Another maker's store charges for each request.
		Sooner: s.GetInterval().AsDuration() == 0 && len(t.StorePeers) > 0,
	}.WithDefaults()
	for _, port := range slices.Compact(slices.Sorted(slices.Values(s.GetPorts()))) {
		actor.Ports = append(actor.Ports, int(port))
	}
	if err := t.chooseImage(ctx, &actor, s.Entrypoint); err != nil {
		return nil, err
	}
	return t.create(ctx, try, actor, req.GetNode(), req.GetRequestId(), func(id string, actor spec.Actor) error {
		if err := t.claimImage(ctx, actor); err != nil {
			return err
		}
		if seed != nil {
			seed.limit = actor.Disk
			if err := t.repo.PutSeed(ctx, id, seed); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_, err := t.repo.Create(ctx, id, actor, snapshot.Owner{})
		return err
	})
}

// Fork implements the API.
func (t *term) Fork(ctx context.Context, req *connect.Request[v1.ForkRequest]) (*connect.Response[v1.ForkResponse], error) {
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.ForkResponse, error) {
		a, err := t.forkOnce(ctx, try, req)
		return &v1.ForkResponse{Actor: a}, err
	})
}

func (t *term) forkOnce(ctx context.Context, try *attempt, req *connect.Request[v1.ForkRequest]) (*v1.Actor, error) {
	if try.earlier != nil {
		return t.awaitStart(ctx, try.earlier.Actor)
	}
	parent, err := t.head(ctx, req.Msg.Name)
	if err != nil {
		return nil, err
	}
	generation, actor := req.Msg.Generation, parent.Spec
	if generation != 0 {
		err = checkKept(req.Msg.Name, parent, generation)
	} else if parent.State == snapshot.Exited {
		err = rpc.Errorf(connect.CodeFailedPrecondition, "%s has exited: fork one of the generations in its history", req.Msg.Name)
	}
	if err != nil {
		return nil, err
	}
	actor.Name = req.Msg.NewName
	return t.create(ctx, try, actor, "", req.Msg.RequestId, func(id string, actor spec.Actor) (err error) {
		if generation == 0 {
			saved, err := t.checkpoint(ctx, parent.ID, "")
			if err != nil {
				return err
			}
			generation = saved.Generation
		}
		_, err = t.repo.Fork(ctx, parent.ID, generation, id, actor)
		return err
	})
}

// create reserves a name, has write make the head, and returns once the actor
// runs. A repeated request joins the first. On failure it removes the actor.
func (t *term) create(ctx context.Context, try *attempt, actor spec.Actor, node, requestID string, write func(id string, actor spec.Actor) error) (*v1.Actor, error) {
	// An actor is always its creator's tenant's.
	bare := actor
	bare.Name = strings.TrimPrefix(actor.Name, spec.Qualify(tenantOf(ctx), ""))
	if spec.Tenant(bare.Name) != "" {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "invalid name %.80q: leave out the '/'; to create an actor in a tenant, use that tenant's token", bare.Name)
	}
	if err := bare.Validate(); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := t.checkStoreRoom(ctx); err != nil {
		return nil, err
	}
	actor.URLSecret = rand.Text()
	id, fresh, err := t.reserve(ctx, placement.Record{ID: snapshot.NewID(), Spec: actor, RequestID: requestID, Created: time.Now(), FirstNode: node})
	if err != nil {
		return nil, err
	}
	if fresh {
		if err = t.sync(ctx); err == nil {
			err = write(id, actor)
		}
		if err != nil {
			return nil, t.undo(ctx, id, fmt.Errorf("create %s: %w", actor.Name, err))
		}
	}
	t.do(func(time.Duration) {
		try.markLocked(ledger.Mark{Actor: id})
		t.sched.Launch(id)
	})
	return t.awaitStart(ctx, id)
}

// awaitStart describes a new actor once it runs, or removes it if it cannot.
func (t *term) awaitStart(ctx context.Context, id string) (*v1.Actor, error) {
	if err := t.informed(ctx); err != nil {
		return nil, err
	}
	// A caller that leaves does not leave behind an actor that can never start.
	giveUp := false
	v, err := t.watch(t.ctx, id, func(v placement.View) (bool, error) {
		giveUp = !v.Started && v.Reason != "" && (v.BadCommand || v.Failures >= placement.FirstTries && v.State != placement.StateUnreachable)
		switch {
		case giveUp && v.BadCommand:
			return true, rpc.Errorf(connect.CodeInvalidArgument, "start %s: %s", v.Spec.Name, v.LastError)
		case giveUp:
			return true, rpc.Errorf(connect.CodeFailedPrecondition, "start %s: %s", v.Spec.Name, v.Reason)
		}
		return settled(v)
	})
	if giveUp {
		err = t.undo(ctx, id, err)
	}
	if err != nil {
		return nil, err
	}
	return t.conclude(ctx, v)
}

// reserve takes a name for r, or returns the actor that the same request has already launched.
func (t *term) reserve(ctx context.Context, r placement.Record) (id string, fresh bool, err error) {
	if err := t.informed(ctx); err != nil {
		return "", false, err
	}
	for deadline := time.Now().Add(time.Second); ; {
		var other placement.View
		taken, full := false, t.leader.Load().etcdFull.Load()
		t.do(func(now time.Duration) {
			if other, taken = t.sched.View(now, t.sched.Lookup(r.Spec.Name)); !taken && !full {
				if err = t.sched.Room(now, r.FirstNode); err == nil {
					t.sched.Create(r)
				}
			}
		})
		same := r.RequestID != "" && other.RequestID == r.RequestID
		switch {
		case !taken && full:
			return "", false, errEtcdFull()
		case !taken && err == nil:
			return r.ID, true, nil
		case !taken && time.Now().After(deadline):
			return "", false, cmp.Or(t.sync(ctx), rpc.Errorf(connect.CodeFailedPrecondition, "start %s: %w", r.Spec.Name, err))
		case !taken: // A worker may be a moment from joining.
			err = timers.Sleep(ctx, 100*time.Millisecond)
		case other.Phase == placement.Removing || same && other.Phase == placement.Creating:
			_, err = t.watch(ctx, other.ID, func(v placement.View) (bool, error) { return v.Phase != other.Phase, nil })
		case same:
			return other.ID, false, nil
		default:
			err = cmp.Or(t.sync(ctx), rpc.Errorf(connect.CodeAlreadyExists, "an actor named %s exists: remove it, or choose another name", r.Spec.Name))
		}
		if err != nil {
			return "", false, err
		}
	}
}

// undo removes an actor that did not start, and returns the cause. If the store is away, the removal ends later.
func (t *term) undo(ctx context.Context, id string, cause error) error {
	wait := storeTimeout
	if errors.Is(cause, context.DeadlineExceeded) {
		wait = 0
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	_ = t.remove(ctx, id)
	return cause
}
