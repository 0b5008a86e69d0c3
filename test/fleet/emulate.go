package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	rpc "connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// emulate runs real workers with hollow actors, one on each of count ports. Dir is the cluster's STET_DIR.
// It logs how they do each period. SIGUSR1 stops them, and has their heads checked.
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
	tally := newTally()
	go watch(ctx, tally)
	for i := range count {
		address := net.JoinHostPort(host, strconv.Itoa(port+i))
		bundle, err := cluster.Issue(pki.Worker, hollowName(host, port+i), host)
		if err != nil {
			return err
		}
		bundle.Listen, bundle.Advertise, bundle.Lease, bundle.Zone = address, address, *leaseTerm, *zoneName
		settings, err := bundle.Worker()
		if err != nil {
			return err
		}
		store, err := blob.NewS3(settings.Store)
		if err != nil {
			return err
		}
		scheduler := sched.New(sched.Config{Bandwidth: bandwidth / int64(*shrink), Processors: processors, Policy: sched.EqualShares})
		repo := snapshot.NewRepo(store).WithLinks(scheduler.Uploads, scheduler.Fetches).WithKeys(keyring.NewCluster(cluster.Keys...))
		auditor := snapshot.NewRepo(request.MarkFailures(store)).WithKeys(keyring.NewCluster(cluster.Keys...))
		group.Go(func() error {
			return worker.RunOn(ctx, settings, hollowHost{repo, auditor, scheduler, tally, blank, new(time.Duration), newFollowing()}, store)
		})
	}
	return group.Wait()
}

// An emulated worker's bandwidth before it is scaled down, and its processors.
const bandwidth, processors = 100e6, 16

func watch(ctx context.Context, t *tally) {
	check := make(chan os.Signal, 1)
	signal.Notify(check, syscall.SIGUSR1)
	for reports := time.Tick(*period); ; {
		select {
		case <-ctx.Done():
			return
		case <-reports:
			t.report()
		case <-check:
			t.check(ctx)
		}
	}
}

func hollowName(host string, port int) string { return fmt.Sprint("hollow-", host, "-", port) }

// crowd creates actors for emulated workers.
func crowd(ctx context.Context, c *client.Client, count int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(*creators)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		if i%10000 == 0 {
			slog.Info("creating", "done", i)
		}
		group.Go(func() error {
			return retry.Do(ctx, time.Second, 10*time.Second, func() error { // So many creations at once can overload the store.
				_, err := c.Run(ctx, &v1.Spec{Name: fmt.Sprint("hollow-", i), Args: []string{"hollow"}, Ports: []uint32{80}, Interval: durationpb.New(*interval)}, "", nil)
				if err == nil || rpc.CodeOf(err) == rpc.CodeAlreadyExists {
					return nil
				}
				slog.Warn("creating again", "error", err)
				return err
			})
		})
	}
	return group.Wait()
}

// A hollowHost has actors with no process.
type hollowHost struct {
	// auditor is for the last check.
	repo, auditor *snapshot.Repo
	scheduler     *sched.Scheduler
	tally         *tally
	// blank is the logs and events of them all.
	blank    *outlog.Log
	deadline *time.Duration
	*following
}

func (hollowHost) Recover(context.Context) ([]worker.Instance, error) { return nil, nil }
func (hollowHost) AddPack(string, string, []byte) error               { return nil }
func (hollowHost) Warm(context.Context, string) error                 { return nil }
func (hollowHost) Disk() (size, spare int64)                          { return 0, 0 }
func (hollowHost) DiskForRestores() int64                             { return 1 << 40 }
func (hollowHost) Detach() error                                      { return nil }
func (hollowHost) Note() string                                       { return "" }
func (hollowHost) SetNote(string) error                               { return nil }
func (hollowHost) Deadline(string) time.Duration                      { return 0 }
func (hollowHost) Reprieve(string, time.Duration) error               { return nil }
func (hollowHost) Admitted(_, _ string) bool                          { return false }
func (hollowHost) CPU() engine.Features                               { return localCPU() }

// Yield implements [worker.Yielder].
func (h hollowHost) Yield(until time.Time) { actor.Yield(h.scheduler, h.repo, until) }

var localCPU = sync.OnceValue(engine.LocalCPU)

// Extend logs each time that actors came near to being frozen.
func (h hollowHost) Extend(_ string, deadline time.Duration) error {
	if left := *h.deadline - fence.Now(); *h.deadline != 0 && left < lease.DefaultTerm/3 {
		slog.Warn(lateRenewal, "left", left)
	}
	*h.deadline = deadline
	return nil
}

const lateRenewal = "a renewal was late"
