package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// emulate runs real workers with hollow actors, one on each of count ports. Dir is the cluster's STET_DIR.
func emulate(ctx context.Context, dir, host string, port, count int) error {
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})))
	cluster, err := config.OpenCluster(dir)
	if err != nil {
		return err
	}
	blank, err := outlog.Open(filepath.Join(dir, fmt.Sprint("blank-", host, "-", port)), 1<<20)
	if err != nil {
		return err
	}
	defer blank.Close()
	group, ctx := errgroup.WithContext(ctx)
	for i := range count {
		address := net.JoinHostPort(host, strconv.Itoa(port+i))
		bundle, err := cluster.Issue(pki.Worker, hollowName(host, port+i), host)
		if err != nil {
			return err
		}
		bundle.Listen, bundle.Advertise = address, address
		settings, err := bundle.Worker()
		if err != nil {
			return err
		}
		store, err := blob.NewS3(settings.Store)
		if err != nil {
			return err
		}
		group.Go(func() error {
			return worker.RunOn(ctx, settings, hollowHost{snapshot.NewRepo(store), blank, new(time.Duration)}, store)
		})
	}
	return group.Wait()
}

func hollowName(host string, port int) string { return fmt.Sprint("hollow-", host, "-", port) }

// crowd creates actors for emulated workers.
func crowd(ctx context.Context, c *client.Client, count int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(512)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		if i%10000 == 0 {
			slog.Info("creating", "done", i)
		}
		group.Go(func() error {
			_, err := c.Run(ctx, &v1.Spec{Name: fmt.Sprint("hollow-", i), Args: []string{"hollow"}, Ports: []uint32{80}}, "", nil)
			return err
		})
	}
	return group.Wait()
}

// A hollowHost has actors with no process. They commit for real, but only when asked or moved.
type hollowHost struct {
	repo *snapshot.Repo
	// blank is the logs and events of them all.
	blank    *outlog.Log
	deadline *time.Duration
}

func (hollowHost) Recover(context.Context) ([]worker.Instance, error) { return nil, nil }
func (hollowHost) Warm(context.Context, string) error                 { return nil }
func (hollowHost) Disk() (size, spare int64)                          { return 0, 0 }
func (hollowHost) SetFloor(int)                                       {}
func (hollowHost) CPU() engine.Features                               { return localCPU() }

var localCPU = sync.OnceValue(engine.LocalCPU)

// Extend logs each time that actors came nearer to being frozen than a timely renewal allows.
func (h hollowHost) Extend(_ string, deadline time.Duration) error {
	if left := *h.deadline - fence.Now(); *h.deadline != 0 && left < lease.TTL*7/10 {
		slog.Warn(lateRenewal, "left", left)
	}
	*h.deadline = deadline
	return nil
}

const lateRenewal = "a renewal was late"

func (h hollowHost) Rebuild(_ context.Context, plan life.Plan) (worker.Instance, error) {
	in := &hollow{host: h, plan: plan, saving: make(chan struct{}, 1)}
	in.ctx, in.end = context.WithCancelCause(context.Background())
	return in, nil
}

type hollow struct {
	host   hollowHost
	plan   life.Plan
	writer atomic.Pointer[snapshot.Writer]
	last   *snapshot.Upload
	saving chan struct{}
	ctx    context.Context
	end    context.CancelCauseFunc
}

var errHollow = errors.New("an emulated actor has no process")

func (in *hollow) ID() string                                  { return in.plan.Head.ID }
func (in *hollow) Spec() spec.Actor                            { return in.plan.Head.Spec }
func (in *hollow) Done() <-chan struct{}                       { return in.ctx.Done() }
func (in *hollow) Err() error                                  { return context.Cause(in.ctx) }
func (in *hollow) End(cause error)                             { in.end(cause) }
func (in *hollow) Exited() <-chan int                          { return nil }
func (in *hollow) Logs() *outlog.Log                           { return in.host.blank }
func (in *hollow) Events() *outlog.Log                         { return in.host.blank }
func (in *hollow) Dial(context.Context, int) (net.Conn, error) { return nil, errHollow }

func (in *hollow) Now() actor.Moment                        { return 0 }
func (in *hollow) Save(context.Context, actor.Moment) error { return errHollow }
func (in *hollow) Activity() (actor.Activity, error)        { return actor.Activity{}, nil }

func (in *hollow) Commands() *command.Set {
	return command.NewSet(in.ctx, command.Config{Spawn: func(context.Context, command.Spec) (command.Process, error) { return nil, errHollow }})
}

func (in *hollow) Status() actor.Status {
	s := actor.Status{Epoch: in.plan.Epoch, Generation: in.plan.From.Generation, RestoredFrom: in.plan.From.Generation, Memory: 1 << 20}
	if writer := in.writer.Load(); writer != nil {
		s.Generation = writer.Head().Generation
	}
	return s
}

func (in *hollow) save(ctx context.Context, opts snapshot.CommitOptions) (snapshot.Head, error) {
	in.saving <- struct{}{}
	defer func() { <-in.saving }()
	writer := in.writer.Load()
	if writer == nil {
		return snapshot.Head{}, errors.New("it has only just started")
	}
	upload, err := writer.Upload(ctx, snapshot.Cut{At: time.Now()})
	if err != nil {
		return snapshot.Head{}, err
	}
	head, err := writer.Commit(in.ctx, upload, opts)
	if err != nil {
		in.end(err)
	}
	return head, err
}

func (in *hollow) Checkpoint(ctx context.Context, name string) (uint64, error) {
	head, err := in.save(ctx, snapshot.CommitOptions{Name: name})
	return head.Generation, err
}

func (in *hollow) Open(ctx context.Context, head snapshot.Head) error {
	writer, _, err := in.host.repo.NewWriter(ctx, head)
	in.writer.Store(writer)
	return err
}

func (in *hollow) Carry(*sockets.Carry)                      {}
func (in *hollow) Arrived() []sockets.End                    { return nil }
func (in *hollow) NetNS() (*os.File, error)                  { return nil, errors.ErrUnsupported }
func (in *hollow) Rehearsal() bool                           { return false }
func (in *hollow) Thaw(context.Context, snapshot.Head) error { return nil }
func (in *hollow) Round(context.Context, bool) error         { return nil }
func (in *hollow) Fence(context.Context) error               { return nil }
func (in *hollow) Exit(context.Context, int) error           { return errHollow }

func (in *hollow) Cut(ctx context.Context, _ func()) (kept snapshot.Kept, err error) {
	if in.last, err = in.writer.Load().Upload(ctx, snapshot.Cut{At: time.Now()}); err != nil {
		return kept, err
	}
	return in.last.Kept(), nil
}

func (in *hollow) Commit(ctx context.Context, to snapshot.Owner) (snapshot.Head, error) {
	return in.writer.Load().Commit(ctx, in.last, snapshot.CommitOptions{Handover: &to})
}
