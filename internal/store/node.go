package store

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/budget"
	"github.com/stet-run/stet/internal/store/data"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/idle"
	"github.com/stet-run/stet/internal/store/lag"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/mend"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/rebuild"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/s3"
	"github.com/stet-run/stet/internal/store/shards"
	"github.com/stet-run/stet/internal/store/sigv4"
	"github.com/stet-run/stet/internal/store/trust"
)

// A node is one run of a store node under one ID. It starts its parts, connects them and stops them.
type node struct {
	cfg    Config
	env    environment
	local  *member.Local
	budget *budget.Budget

	view      *member.View
	registrar *member.Registrar
	data      *data.Service
	rebuild   *rebuild.Service
	mend      mend.Service
	// damaged says that a scrub has found damage in the metadata, and found takes the first such find.
	damaged atomic.Bool
	found   chan error
	// These are set before the node takes any call but hello and status.
	disk   *trust.Disk
	blobs  *blobdir.Dir
	keeper *replicator.Keeper
	shards *shards.Keeper

	// handlers is read-locked by each request, and locked for good when the node stops.
	handlers sync.RWMutex
	servers  sync.WaitGroup
	// neighbours may be nil.
	neighbours *room.Neighbours
}

func newNode(local *member.Local, cfg Config, env environment) *node {
	n := &node{cfg: cfg, env: env, local: local, budget: budget.New(env.fs, cfg.Dir), found: make(chan error, 1)}
	n.view = member.NewView(local, member.Config{
		Addr: cfg.PeerAdvertise, Zone: cfg.Zone, Peers: cfg.Peers, Groups: cfg.Groups,
		Now: env.now, Grow: n.grow, Stall: env.watch.Stall, HasAside: func() bool { return hasAside(env.fs, cfg.Dir) },
	})
	n.data = data.New(local, n.view, env.pace, cfg.Bucket)
	n.registrar = member.NewRegistrar(n.view, n.data, env.awayAfter)
	n.mend = mend.Service{Local: local, View: n.view, Still: env.damaged}
	n.rebuild = rebuild.New(local, n.view, n.registrar, n.data)
	return n
}

// live runs a node until ctx ends or it fails.
func live(ctx context.Context, cfg Config, env environment) (err error) {
	var lags lag.Meter
	n := newNode(&member.Local{Log: cfg.Log, Client: peer.NewClient(cfg.Identity.ClientTLS(pki.Store), env.dial), Lag: lags.Recent}, cfg, env)
	defer n.local.Client.Close()
	n.local.Ctx, n.local.Fail = context.WithCancelCause(ctx)
	defer n.local.Fail(nil)
	metaFS := patientFS{env.fs, ctx, env.watch, cfg.Log}
	defer func() {
		if cause := context.Cause(n.local.Ctx); errors.Is(cause, mend.ErrDamaged) {
			err = cause // Whatever else has failed has met that damage.
		}
	}()
	onDamage := n.local.Fail
	if env.damaged {
		onDamage = nil
	}
	opened := n.awaitGlutWhileOpening()
	n.local.DB, err = openDB(cfg, metaFS, n.budget, onDamage)
	if opened(); err != nil {
		return fmt.Errorf("open %s: %w", cfg.Dir, err)
	}
	defer func() { err = errors.Join(err, n.local.DB.Close()) }()
	if n.local.Self, err = member.BeginRun(n.local.DB, cfg.Name); err != nil {
		return fmt.Errorf("open %s: %w", cfg.Dir, err)
	}
	if n.neighbours, err = room.OpenNeighbours(cfg.SharedDisk, cfg.Name, cfg.Dir); err != nil {
		return fmt.Errorf("shared-disk: %w", err)
	}
	defer n.shutDown()

	n.servers.Go(func() { lags.Run(n.local.Ctx) })
	calls := newMux()
	calls.Handle(member.HelloPath, storesOnly(peer.Handle(n.view.ServeHello)))
	calls.Handle(mend.StatePath, storesOnly(peer.ServePieces(n.mend.ServeState)))
	calls.Handle(mend.LogPath, storesOnly(peer.Handle(n.mend.ServeLog)))
	calls.Handle(statusPath, operators(peer.Handle(n.serveStatus)))
	calls.Handle(peer.ChannelPath, storesOnly(peer.ServeChannel(rpc.Vet(cfg.Identity, n.view.NotingPeers(calls)))))
	others := pki.WorkerKeys{Key: pki.StoreKey{Access: cfg.AccessKey, Secret: cfg.SecretKey}, Previous: cfg.PreviousKey, Identity: cfg.Identity}
	key := sigv4.Key{Access: cfg.AccessKey, Secret: cfg.SecretKey, Others: others}
	server := s3.NewServer(n.data, key, others, cfg.Bucket, cfg.Log)
	server.ServeDirect(n.data, others.Countersign)
	objects := n.monitored(calls, server)
	if err := n.listen(cfg.PeerListen, cfg.Identity.ServerTLS(pki.Store, pki.Controller, pki.Admin, pki.Monitor), n.view.NotingPeers(calls)); err != nil {
		return err
	}
	public := cfg.Identity.PublicTLS()
	public.VerifyConnection = cfg.Identity.VerifyConnection
	signed := func(r *http.Request) bool { // At its own time, as a client with a wrong clock knows the store too.
		at, _ := time.Parse(sigv4.TimeFormat, r.Header.Get("X-Amz-Date"))
		_, err := key.Verify(r, r.URL.Query(), at)
		return err == nil
	}
	front := n.rebuild.Wrap(objects)
	if !cfg.AsS3 {
		front = n.view.WithIdentity(signed, n.data.WithHints(front))
	}
	if err := n.listen(cfg.Listen, public, front); err != nil {
		return err
	}
	if err := n.view.FindStore(); err != nil {
		return err
	}
	if err := n.view.LeaveOldVersion(); err != nil {
		return err
	}
	if env.damaged {
		return n.mendMetadata(metaFS)
	}
	if err := n.assemble(metaFS); err != nil {
		return err
	}
	n.start(calls)
	n.upkeep()
	return context.Cause(n.local.Ctx)
}

// assemble opens the parts that need a roster.
func (n *node) assemble(metaFS patientFS) error {
	local, count := n.local, n.view.Groups()
	stamp, err := groups.LoadStamp(local.DB)
	if err != nil {
		return err
	}
	n.disk, err = trust.Open(local, n.view, trust.Config{
		FS: n.env.fs, Dir: n.cfg.Dir, Machine: n.env.machine(n.cfg.Dir), Stamp: stamp, Timed: n.env.watch.Time,
		FarewellTime: n.env.farewellTime, WitnessTime: n.env.witnessTime, NoSnapshots: n.cfg.NoSnapshots,
	})
	if err != nil {
		return err
	}
	n.rebuild.Attach(n.disk)
	if n.blobs, err = blobdir.Open(n.env.fs, path.Join(n.cfg.Dir, dataDir), count); err != nil {
		return err
	}
	if n.env.opened != nil {
		n.env.opened(n.blobs)
	}
	local.Ledger = replicator.NewLedger()
	local.Mesh = peer.NewMesh(local.Ctx, peer.Config{
		Client: local.Client, Store: n.view.Roster().Store, Node: local.Self.ID, Run: local.Self.Run,
		Stamp: stamp.Load, Witness: n.disk.Witness(), Ping: n.view.Ping, Lag: local.Lag, Version: func() version.Version { return n.view.Roster().Format() },
		Outdated: n.disk.Refuted,
	})
	n.shards = shards.New(shards.Config{Local: local, View: n.view, Registrar: n.registrar, Catalog: n.data, BlobDir: n.blobs, Pace: n.env.pace})
	local.Host, err = groups.Open(local.Ctx, groups.Config{
		DB: local.DB, FS: n.env.fs, PatientFS: metaFS, Incoming: path.Join(n.cfg.Dir, incomingDir), Node: local.Self.ID, Groups: count, Stamp: stamp,
		Budget: n.budget, Transport: local.Mesh, Observer: n.shards.Observing(local.Ledger), Lag: local.Lag, Fail: local.Fail, Log: local.Log,
	})
	if err != nil {
		return err
	}
	n.keeper = replicator.New(local.Ctx, replicator.Config{
		Node: local.Self.ID, BlobDir: n.blobs, Ledger: local.Ledger, Host: local.Host, Mesh: local.Mesh, Store: n.view, Commit: n.data.Commit,
		Lost: n.data.ReportLostCopies, Pace: n.env.pace, UploadMemory: n.env.uploadMemory, Log: local.Log,
	})
	n.data.Attach(n.blobs, n.keeper, n.shards)
	return nil
}

// grow prepares the node's parts for more groups.
func (n *node) grow(groups int) error {
	if err := n.blobs.Grow(groups); err != nil {
		return err
	}
	n.local.Host.Grow(groups)
	return nil
}

// start takes part in Raft only after each peer that answers has vouched for the disk, and one that would know.
func (n *node) start(calls *http.ServeMux) {
	peers := newMux()
	peers.Handle(member.PingPath, peer.Handle(n.view.ServePing))
	calls.Handle("/peer/", storesOnly(n.local.Mesh.Guard(peers)))
	calls.Handle(trust.AccountPath, storesOnly(peer.Handle(n.disk.ServeAccount)))
	n.view.Connect()
	n.local.Mesh.Settle()
	if !n.view.YieldIfReplaced() {
		n.disk.AwaitWitness()
	}
	if n.local.Ctx.Err() != nil || n.view.YieldIfReplaced() {
		return
	}
	if err := n.disk.Begin(); err != nil {
		n.local.Fail(err)
		return
	}
	n.local.Host.Start()
	n.keeper.Start()
	n.keeper.Register(peers)
	n.shards.Start(n.keeper, peers)
	peers.Handle(peer.RaftPath, n.local.Mesh.Receive(n.local.Host.Step))
	peers.Handle(peer.SnapshotPath, n.local.Mesh.ReceiveSnapshot(n.local.Host.Install))
	peers.Handle(trust.FarewellPath, peer.Handle(n.disk.ServeFarewell))
	peers.Handle(data.AskPath, peer.Handle(n.data.ServeAsk))
	peers.Handle(data.AlertPath, peer.Handle(n.data.ServeAlert))
	calls.Handle(removePath, operators(peer.Handle(n.registrar.ServeRemove)))
	calls.Handle(scrubPath, operators(peer.Handle(n.serveScrub)))
	calls.Handle(trust.LeapPath, storesOnly(peer.Handle(n.disk.ServeLeap)))
	calls.Handle(rebuild.ForcePath, storesOnly(peer.Handle(n.rebuild.ServeForce)))
	calls.Handle(rebuild.LackingPath, storesOnly(peer.Handle(n.data.ServeLacking)))
	calls.Handle(rebuild.HeldPath, storesOnly(peer.Handle(n.data.ServeHeld)))
	calls.Handle(rebuild.LostPath, storesOnly(peer.Handle(n.shards.ServeLost)))
	calls.Handle(shards.RelocatePath, storesOnly(peer.Handle(n.shards.ServeRelocate)))
	calls.Handle(shards.SearchPath, storesOnly(peer.Handle(n.shards.ServeSearch)))
	calls.Handle(shards.InventoryPath, storesOnly(peer.Handle(n.shards.ServeInventory)))
	n.view.Serve()
	n.local.Log.Info("store node started", "name", n.cfg.Name, "s3", n.cfg.Listen, "groups", n.view.Groups())
}

func (n *node) shutDown() {
	n.local.Fail(nil)
	n.handlers.Lock()
	if n.keeper != nil {
		n.shards.Wait()
		n.keeper.Wait()
		n.local.Host.Close()
	}
	if n.blobs != nil {
		n.blobs.Close()
	}
	if n.local.Mesh != nil {
		n.local.Mesh.Close()
		n.disk.Close()
	}
	n.view.Wait()
	n.servers.Wait()
}

// listen serves HTTP/1.1, which moves large bodies faster than HTTP/2, until the node stops.
func (n *node) listen(addr string, conf *tls.Config, handler http.Handler) error {
	n.env.ports.RLock()
	l, err := net.Listen("tcp", addr)
	if err != nil {
		n.env.ports.RUnlock()
		return err
	}
	handler = rpc.Vet(n.cfg.Identity, handler)
	conf.NextProtos = []string{"http/1.1"}
	conf.DynamicRecordSizingDisabled = true
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !n.handlers.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer n.handlers.RUnlock()
			handler.ServeHTTP(w, r)
		}),
		BaseContext:       func(net.Listener) context.Context { return n.local.Ctx },
		ReadHeaderTimeout: 10 * time.Second,
		ConnState:         idle.New(n.env.maxIdle).Track,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          slog.NewLogLogger(n.local.Log.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(n.local.Ctx, func() { server.Close() })
	n.servers.Go(func() {
		defer n.env.ports.RUnlock()
		n.local.Fail(server.Serve(cork.Listener(l, conf)))
	})
	return nil
}

// newMux returns a mux whose calls are added as the node becomes able to serve them.
func newMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		peer.Refuse(w, "the node is starting, or does not know this call", http.StatusServiceUnavailable)
	})
	return mux
}

func operators(next http.Handler) http.Handler {
	return rpc.Only(next, pki.Admin, pki.Controller, pki.Store)
}

func storesOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if role, _ := pki.Peer(r.TLS); role != pki.Store {
			http.Error(w, "only a store node may make this call", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
