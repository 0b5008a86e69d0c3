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

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/idle"
	"github.com/stet-run/stet/internal/store/lag"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/roster"
	"github.com/stet-run/stet/internal/store/s3"
	"github.com/stet-run/stet/internal/store/sigv4"
)

// A node is one run of a store node under one ID.
type node struct {
	cfg    Config
	env    environment
	ctx    context.Context
	fail   context.CancelCauseFunc
	db     *pebble.DB
	me     self
	client *peer.Client
	// handlers is read-locked by each request, and locked for good when the node stops.
	handlers sync.RWMutex
	servers  sync.WaitGroup
	waiting  atomic.Pointer[string] // what keeps the node out of the store
	claims   claims

	rosterMu sync.Mutex // held while a newer roster is adopted
	roster   atomic.Pointer[roster.Roster]
	seating  atomic.Pointer[seating]

	// These are set before the node takes any call but hello and status.
	witness *peer.Witness
	mesh    *peer.Mesh
	host    *groups.Host
	ledger  *replicator.Ledger
	keeper  *replicator.Keeper
	blobs   *blobdir.Dir
	gossip  gossip
	company *companyBook
	anchor  *anchor
	doubt   atomic.Pointer[doubt]
	tickets *tickets
	serving atomic.Bool
	lag     lag.Meter

	fill atomic.Pointer[fill]
	room atomic.Int32 // a blob.Room, of the whole store
}

func (n *node) member() roster.Member {
	return roster.Member{Name: n.cfg.Name, Addr: n.cfg.PeerAdvertise, ID: n.me.ID, Zone: n.cfg.Zone, Level: roster.Level}
}

func (n *node) groups() int { return len(n.roster.Load().Placement) }

// Lag implements s3.Backend.
func (n *node) Lag() time.Duration { return n.lag.Recent() }

// await notes why the node is not in the store yet.
func (n *node) await(why error) {
	if old := n.waiting.Swap(new(why.Error())); old == nil || *old != why.Error() {
		n.cfg.Log.Info("waiting to join the store", "why", why)
	}
}

// live runs a node until ctx ends or it fails.
func live(ctx context.Context, cfg Config, env environment) (err error) {
	n := &node{cfg: cfg, env: env, client: peer.NewClient(cfg.Identity.ClientTLS(pki.Store), env.dial)}
	defer n.client.Close()
	n.ctx, n.fail = context.WithCancelCause(ctx)
	defer n.fail(nil)
	metaFS := patientFS{env.fs, ctx, env.watch, cfg.Log}
	if n.db, err = openDB(cfg, metaFS, n.fail); err != nil {
		return fmt.Errorf("open %s: %w", cfg.Dir, errors.Join(err, context.Cause(n.ctx)))
	}
	defer func() { err = errors.Join(err, n.db.Close()) }()
	if n.me, err = beginRun(n.db, cfg.Name); err != nil {
		return fmt.Errorf("open %s: %w", cfg.Dir, err)
	}
	defer n.shutDown()

	n.servers.Go(func() { n.lag.Run(n.ctx) })
	calls := newMux()
	calls.Handle(helloPath, storesOnly(peer.Handle(n.serveHello)))
	calls.Handle(statusPath, operators(peer.Handle(n.serveStatus)))
	others := pki.WorkerKeys{Key: pki.StoreKey{Access: cfg.AccessKey, Secret: cfg.SecretKey}, Previous: cfg.PreviousKey, Identity: cfg.Identity}
	key := sigv4.Key{Access: cfg.AccessKey, Secret: cfg.SecretKey, Others: others}
	objects := n.monitored(calls, s3.NewServer(n, key, others, cfg.Bucket, cfg.Log))
	if err := n.listen(cfg.PeerListen, cfg.Identity.ServerTLS(pki.Store, pki.Controller, pki.Admin, pki.Monitor), n.notingPeers(calls)); err != nil {
		return err
	}
	public := cfg.Identity.PublicTLS()
	public.VerifyConnection = cfg.Identity.VerifyConnection
	if err := n.listen(cfg.Listen, public, n.withIdentity(n.withHints(n.withRecovery(objects)))); err != nil {
		return err
	}
	if err := n.findStore(); err != nil {
		return err
	}
	if err := n.assemble(metaFS); err != nil {
		return err
	}
	n.start(calls)
	n.upkeep()
	return context.Cause(n.ctx)
}

func (n *node) assemble(metaFS patientFS) error {
	var seen map[roster.NodeID]peer.Sighting
	if _, err := record.Load(n.db, witnessKey, &seen); err != nil {
		return err
	}
	stamp, err := groups.LoadStamp(n.db)
	if err != nil {
		return err
	}
	if n.company, err = loadCompany(n.db, stamp); err != nil {
		return err
	}
	n.anchor = newAnchor(n.env.machine(n.cfg.Dir), n.me.ID, n.cfg.Log)
	n.doubt.Store(new(n.findDoubt()))
	stamp.Synced = func(stamp uint64) { n.env.watch.Time(func() { n.anchor.note(stamp) }) }
	n.blobs, err = blobdir.Open(n.env.fs, path.Join(n.cfg.Dir, dataDir), n.groups())
	if err != nil {
		return err
	}
	if n.env.opened != nil {
		n.env.opened(n.blobs)
	}
	n.tickets = newTickets(n.me, n.groups())
	n.witness, n.ledger = peer.NewWitness(seen), replicator.NewLedger(n.groups())
	n.mesh = peer.NewMesh(n.ctx, peer.Config{
		Client: n.client, Store: n.roster.Load().Store, Node: n.me.ID, Run: n.me.Run,
		Stamp: stamp.Load, Witness: n.witness, Ping: n.ping, Lag: n.Lag, Level: func() int { return n.roster.Load().Level },
		Outdated: func(witness string) { n.fail(fmt.Errorf("%w: %s has seen it further on", errOutdated, witness)) },
	})
	n.host, err = groups.Open(n.ctx, groups.Config{
		DB: n.db, FS: n.env.fs, PatientFS: metaFS, Incoming: path.Join(n.cfg.Dir, incomingDir), Node: n.me.ID, Groups: n.groups(), Stamp: stamp,
		Transport: n.mesh, Observer: n.ledger, Fail: n.fail, Log: n.cfg.Log,
	})
	if err != nil {
		return err
	}
	n.keeper = replicator.New(n.ctx, replicator.Config{
		Node: n.me.ID, BlobDir: n.blobs, Ledger: n.ledger, Host: n.host, Mesh: n.mesh, Store: n, Pace: n.env.pace,
		UploadMemory: n.env.uploadMemory, Log: n.cfg.Log,
	})
	return nil
}

// start takes part in Raft only after each peer that answers has vouched for the disk, and one that would know.
func (n *node) start(calls *http.ServeMux) {
	peers := newMux()
	peers.Handle(pingPath, peer.Handle(n.servePing))
	calls.Handle("/peer/", storesOnly(n.mesh.Guard(peers)))
	calls.Handle(accountPath, storesOnly(peer.Handle(n.serveAccount)))
	n.rosterMu.Lock()
	n.mesh.Connect(n.roster.Load().Members)
	n.rosterMu.Unlock()
	n.mesh.Settle()
	if !n.yieldIfReplaced() {
		n.awaitWitness()
	}
	if n.ctx.Err() != nil || n.yieldIfReplaced() {
		return
	}
	if err := n.beginCompany(); err != nil {
		n.fail(err)
		return
	}
	n.host.Start()
	n.keeper.Start()
	n.keeper.Register(peers)
	peers.Handle(peer.RaftPath, n.mesh.Receive(n.host.Step))
	peers.Handle(peer.SnapshotPath, n.mesh.ReceiveSnapshot(n.host.Install))
	peers.Handle(farewellPath, peer.Handle(n.serveFarewell))
	peers.Handle(askPath, peer.Handle(n.serveAsk))
	calls.Handle(removePath, operators(peer.Handle(n.serveRemove)))
	calls.Handle(scrubPath, operators(peer.Handle(n.serveScrub)))
	calls.Handle(forcePath, storesOnly(peer.Handle(n.serveForce)))
	calls.Handle(lackingPath, storesOnly(peer.Handle(n.serveLacking)))
	n.serving.Store(true)
	n.cfg.Log.Info("store node started", "name", n.cfg.Name, "s3", n.cfg.Listen, "groups", n.groups())
}

func (n *node) shutDown() {
	n.fail(nil)
	n.handlers.Lock()
	if n.keeper != nil {
		n.keeper.Wait()
		n.host.Close()
	}
	if n.blobs != nil {
		n.blobs.Close()
	}
	if n.mesh != nil {
		n.mesh.Close()
		if n.serving.Load() {
			n.anchor.keep()
			n.takeLeave()
		}
		n.saveWitness()
		n.anchor.close()
	}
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
		BaseContext:       func(net.Listener) context.Context { return n.ctx },
		ReadHeaderTimeout: 10 * time.Second,
		ConnState:         idle.New(n.env.maxIdle).Track,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          slog.NewLogLogger(n.cfg.Log.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(n.ctx, func() { server.Close() })
	n.servers.Go(func() {
		defer n.env.ports.RUnlock()
		n.fail(server.Serve(cork.Listener(l, conf)))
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
