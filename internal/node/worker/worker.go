// Package worker runs actors on one node for the cluster.
//
// It holds the node's lease, reports what runs, carries out the steps that package life
// makes of the leader's commands, and joins gateways and users to actors.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/reclaim"
	"github.com/stet-run/stet/internal/node/relay"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// Config describes one worker.
type Config struct {
	// Name is the node's name, as in its Identity.
	Name string
	// Zone names the workers that may fail together with this one, or is empty.
	Zone string
	// Dir holds its private state and that of its actors.
	Dir string
	// Listen is the host:port to bind, and Advertise the one that controllers and gateways use.
	Listen, Advertise string
	// Controllers are host:port addresses.
	Controllers []string
	Store       blob.Config
	Identity    *pki.Identity
	Network     network.Config
	// Egress lists the host:port of the egress nodes through which actors connect to the outside.
	Egress []string
	// Hide lists host paths, besides Dir, that actors must not see, such as those of credentials.
	Hide []string
	// Show lists what every tenant sees of the host's /etc and /opt, beyond a fixed list.
	Show []string
	// DenySandboxes keeps actors from making sandboxes of their own.
	DenySandboxes bool
	// Memory, if not 0, bounds the bytes in use by actors up to which the node takes more.
	Memory int64
	// Swap says which swap may hold the cold pages of waiting actors.
	Swap reclaim.Setting
	// SharedDisk, unless it is empty, is where the nodes that share its disk keep their accounts of that.
	SharedDisk string
	// Bandwidth is the bytes a second for routine checkpoints, and StageMemory
	// the bytes that hold changed pages before they spill to disk. 0 means the default.
	Bandwidth, StageMemory int64
	// Lease is the silence after which the worker counts as dead. 0 means the default.
	Lease time.Duration
	// ShuttingDown, if not nil, tells a worker that is asked to stop whether its whole host is going down.
	ShuttingDown func() bool
	// DrainOnStop has a worker that is asked to stop drain itself in any case.
	DrainOnStop bool
	// Notice tells that the host is about to go. The worker drains itself, and then stays empty until it is asked to stop.
	Notice <-chan os.Signal
	// StopTimeout is the time that it has for such a drain. 0 means the default.
	StopTimeout time.Duration

	images    *importer          // nil on a host that is not this machine
	relay     relay.Config       // the same
	leader    *controlLink       // the same
	reclaimer *reclaim.Reclaimer // the same
	// cluster is the highest version that a leader has told of.
	cluster *version.Cluster
	// keys has the rings that the worker has been lent.
	keys *keyring.Cache
	// versionFile, if set, keeps that for the next worker.
	versionFile string
	// receiptFile, if set, keeps the leader's last note of the store's pulse.
	receiptFile string
	home        string        // the same, and Listen then stands in
	examine     func() health // nil on such a host too
	detour      *detour       // the same
}

type worker struct {
	Config
	receipt receipt
	// ctx ends when the worker stops serving. Its lease is held for longer.
	ctx         context.Context
	host        Host
	store       blob.Store
	repo        *snapshot.Repo
	controllers *rpc.Controllers
	control     stetv1connect.ControlServiceClient
	// news tells the lease's goroutine that the report has changed, and lingers that the worker is about to stop.
	news, lingers chan struct{}
	browsers      fair.Places
	savedReaders  fair.Places
	tails, inputs fair.Places
	lives         *lives
	relay         *relay.Node
	// moves has the value of tunnel.MovedHeader for each instance that has left of late.
	moves sync.Map
	// sampling is held from the reading of a memory until it is stored.
	sampling  sync.Mutex
	memory    atomic.Pointer[memory]
	health    atomic.Pointer[health]
	storeAway atomic.Bool
	// crossed counts the bytes that workers of other zones have sent.
	crossed    atomic.Uint64
	processors processorWatch
	// leaving is set during the host's shutdown, and drained once the leader needs the worker no more.
	leaving, drained atomic.Bool
	pauses           prometheus.Histogram
	holds            *prometheus.HistogramVec
	inherited        *inheritance
	// recovering ends once the last worker's actors have been found, or have had a restart's time for that.
	recovering context.Context

	mu      sync.Mutex // Guards the rest. Renewals with the leader take it, so its holder must not wait for the disk.
	tenure  *tenure
	running map[string]*running
	// held has the epoch of each actor elsewhere of which this worker has a cut, from the report's version heldSince on.
	held      map[string]heads.HeldCut
	heldSince uint64
	// version counts the changes of the report, and known is the one that the leader has.
	// It starts above that of every earlier process, whose lease this one may renew.
	version, known uint64
	changes        life.Changelog[entry]
	calm           calm
}

// Run serves until ctx ends. The actors outlive it, for the next worker in Dir to find,
// unless it is to drain itself: then it first hands them all over.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	if err := priority.PinProgram(); err != nil {
		slog.Warn("a busy disk can delay the worker's heartbeats", "error", err)
	}
	detour, err := newDetour(config)
	if err != nil {
		return err
	}
	config.detour, config.Store.Detour = detour, detour.dial
	store, err := blob.NewS3(config.Store)
	if err != nil {
		return err
	}
	config.Network.Intercept = len(config.Egress) > 0
	config.versionFile = filepath.Join(config.Dir, "cluster-version")
	config.receiptFile = filepath.Join(config.Dir, "store-pulse")
	config.leader, config.cluster = &controlLink{}, recallVersion(config.versionFile)
	timeFile := filepath.Join(config.Dir, "cluster-time") // Its actors are cut also if no leader is there to tell the time.
	wallclock.Recall(timeFile)
	go wallclock.Keep(ctx, timeFile)
	config.keys = &keyring.Cache{}
	config.reclaimer = reclaim.New(config.Swap)
	reclaiming, stopReclaiming := context.WithCancel(context.WithoutCancel(ctx)) // A drain may follow the end of ctx.
	defer stopReclaiming()
	go config.reclaimer.Run(reclaiming)
	host, err := openHost(ctx, config)
	if err != nil {
		return err
	}
	if config.home, err = homeOf(config.Dir); err != nil {
		return errors.Join(err, host.close())
	}
	config.examine = machineHealth(newDiskWatch(config.Dir), volume.CheckLimits)
	config.Identity.RememberRevocations(config.Dir)
	config.relay = relay.Config{Dir: config.Dir, Egress: config.Egress, Network: host.network, Fence: host.Fence}
	if config.images, err = newImporter(config.Dir, snapshot.NewRepo(blob.Metered(store)).WithVersion(config.cluster), host.network, func() int64 { _, spare := host.Disk(); return spare }); err == nil {
		err = RunOn(ctx, config, host, store)
	}
	return errors.Join(err, host.close())
}

func (c Config) validate() error {
	if id := c.Identity; id == nil || id.Role != pki.Worker || id.Node != c.Name {
		return fmt.Errorf("worker %q needs a certificate of role worker in that name", c.Name)
	}
	if c.Zone != text(c.Zone) {
		return fmt.Errorf("zone: invalid name %.80q: write it in UTF-8", c.Zone)
	}
	if c.Advertise == "" {
		return errors.New("no advertised address: give the host:port at which controllers and gateways reach this worker")
	}
	return nil
}

// RunOn is Run with a host and a store in place of those that config describes.
func RunOn(parent context.Context, config Config, host Host, store blob.Store) error {
	if err := config.validate(); err != nil {
		return err
	}
	controllers, err := rpc.NewControllers(config.Identity, config.Controllers)
	if err != nil {
		return err
	}
	defer controllers.Close()
	l, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	defer l.Close()
	ctx, stop := context.WithCancel(context.WithoutCancel(parent))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	config.cluster, config.keys = cmp.Or(config.cluster, &version.Cluster{}), cmp.Or(config.keys, &keyring.Cache{})
	w := &worker{
		Config: config, ctx: ctx, host: host, store: store, repo: snapshot.NewRepo(store).WithKeys(config.keys),
		controllers: controllers, control: stetv1connect.NewControlServiceClient(controllers, rpc.ControllersURL),
		news: make(chan struct{}, 1), lingers: make(chan struct{}, 1),
		tenure: newTenure(""), version: uint64(fence.Now()), pauses: newPauses(), holds: newHolds(), inherited: newInheritance(host.Note()),
		running: map[string]*running{}, browsers: fair.Places{Total: maxBrowsers}, savedReaders: fair.Places{Total: maxSavedReaders},
		tails: fair.Places{Total: tailPlaces}, inputs: fair.Places{Total: waitingInput},
	}
	if w.leader != nil {
		w.leader.worker.Store(w)
	}
	if err := w.openRelay(); err != nil {
		return err
	}
	w.lives = newLives(w)
	if err := w.sampleMemory(); err != nil {
		w.relay.Close()
		return err
	}
	w.health.Store(&health{})
	w.receipt.keepIn(ctx, w.receiptFile)
	go w.watchHealth(ctx)
	var recovered context.CancelFunc
	w.recovering, recovered = context.WithTimeout(ctx, lease.RestartGrace)
	defer recovered()
	// After a crash, a new lease tells the leader to wait for the actors. It must not wait for them itself.
	leased, endLease := context.WithCancel(context.WithoutCancel(parent))
	defer endLease()
	leaseOver := make(chan error, 1)
	go func() {
		err := w.holdLease(leased)
		endLease()
		stop()
		leaseOver <- err
	}()
	go func() {
		w.awaitStop(parent)
		stop()
	}()
	group.Go(func() error {
		if err := w.recoverActors(); err != nil {
			return err
		}
		recovered()
		probed := make(chan struct{})
		group.Go(func() error {
			err := w.probeStore()
			if err == nil {
				close(probed)
			}
			return err
		})
		// A worker that has left actors or a lease has checked the store. Those actors are served even if the store is away now.
		if len(w.all()) == 0 {
			select {
			case <-probed:
			case <-w.inherited.granted:
			case <-ctx.Done():
				return nil
			}
		}
		group.Go(w.forwardUnderLease)
		group.Go(w.closeNodes)
		group.Go(w.watchUsage)
		group.Go(w.watchHeld)
		group.Go(w.keepMeters)
		group.Go(w.watchStore)
		group.Go(w.watchRevocations)
		return rpc.Serve(ctx, l, config.Identity.ServerTLS(pki.Controller, pki.Gateway, pki.Worker, pki.Monitor), rpc.Vet(config.Identity, w.handler()))
	})
	failure := group.Wait()
	// All that can take long comes before the last grant, so that the next worker has the whole of that.
	defer time.AfterFunc(detachPatience, endLease).Stop()
	w.lives.wait()
	w.relay.Close()
	err = host.Detach()
	if parent.Err() != nil {
		w.linger(leased)
	}
	endLease()
	if failure = cmp.Or(<-leaseOver, failure); parent.Err() == nil {
		return errors.Join(failure, err)
	}
	return err
}

// recoverActors finds the actors of the last worker.
func (w *worker) recoverActors() error {
	instances, err := w.host.Recover(w.ctx)
	if err != nil {
		return fmt.Errorf("recover actors: %w", err)
	}
	for _, in := range instances {
		w.lives.recovered(in)
	}
	w.relay.Recovered()
	w.carryOn()
	return nil
}

// probeStore waits for the store, and checks that it is fit.
func (w *worker) probeStore() error {
	try := 0
	return retry.Do(w.ctx, 100*time.Millisecond, 100*time.Millisecond, func() error {
		ctx, cancel := context.WithTimeout(w.ctx, storeTimeout)
		defer cancel()
		err := blob.Probe(ctx, w.store)
		if err == nil || errors.Is(err, blob.ErrUnfit) {
			return retry.Stop(err)
		}
		if try++; try%50 == 10 {
			slog.Warn("waiting for the store", "error", err)
		}
		return err
	})
}

func (w *worker) handler() http.Handler {
	mux := http.NewServeMux()
	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(rpc.MaxMessage), connect.WithCompression("gzip", nil, nil))
	path, service := stetv1connect.NewCommandServiceHandler(commandService{w}, options)
	mux.Handle(path, rpc.Only(service, pki.Controller))
	if w.images != nil {
		path, service = stetv1connect.NewImageServiceHandler(w.images, options)
		mux.Handle(path, rpc.Only(service, pki.Controller))
	}
	path, service = stetv1connect.NewWorkerServiceHandler(struct {
		*worker
		orders
		actorService
		commandService
		statusService
	}{w, orders{w.lives}, actorService{w}, commandService{w}, statusService{w}}, options)
	mux.Handle(path, rpc.Only(service, pki.Controller))
	mux.Handle(stetv1connect.WorkerServiceWarmProcedure, rpc.Only(service, pki.Worker))
	mux.Handle(stetv1connect.WorkerServiceAdvancingProcedure, rpc.Only(service, pki.Worker))
	mux.Handle(stetv1connect.WorkerServicePrepareProcedure, rpc.Only(service, pki.Controller, pki.Worker))
	mux.Handle(stetv1connect.WorkerServiceStartProcedure, rpc.Only(service, pki.Controller, pki.Worker))
	mux.Handle(tunnel.DetourPattern, rpc.Only(http.HandlerFunc(w.serveDetour), pki.Worker))
	w.servePacks(mux)
	mux.Handle(tunnel.ProbePattern, rpc.Only(http.HandlerFunc(tunnels{w}.serveProbe), pki.Gateway))
	mux.Handle(tunnel.OwnerPattern, rpc.Only(http.HandlerFunc(tunnels{w}.serveOwner), pki.Gateway))
	mux.Handle(tunnel.OpenPattern, rpc.Only(http.HandlerFunc(tunnels{w}.serveTunnel), pki.Gateway))
	mux.Handle(tunnel.ResumePattern, rpc.Only(http.HandlerFunc(tunnels{w}.serveResume), pki.Gateway))
	mux.Handle(tunnel.HeldPattern, rpc.Only(http.HandlerFunc(tunnels{w}.serveHeld), pki.Gateway))
	mux.Handle(tunnel.ForwardPattern, rpc.Only(http.HandlerFunc(tunnels{w}.serveForwarded), pki.Worker))
	statusService{w}.monitor(mux)
	return mux
}

func ownerOf(o *v1.Owner) heads.Owner {
	return heads.Owner{Node: o.GetNode(), Lease: o.GetLease()}
}
