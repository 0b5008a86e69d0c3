// Package controller serves Stet's API, and leads placement, failover and drains.
//
// The controllers elect a leader in etcd. For one term it grants leases and
// drives package sched; the others pass calls on to it, and carry streams of
// logs and commands to the workers themselves. A write to etcd that fails ends
// the term, so what a leader remembers never differs from what it has stored.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/proxy"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Config describes one controller.
type Config struct {
	// Name is the node's name, as in its Identity.
	Name string
	// Dir holds its private state.
	Dir string
	// Listen is the API's host:port, and Advertise the one that other controllers use.
	Listen, Advertise string
	// Controllers are the API addresses of all controllers. One that has lost its disk asks them to take it back.
	Controllers []string
	// Peers gives, by name, the host:port on which the embedded etcd of each
	// controller, this one included, meets the others.
	Peers map[string]string
	// PeerListen is the host:port to bind for that. Empty means Peers[Name].
	PeerListen string
	// Etcd, if it has endpoints, is used in place of the embedded one.
	Etcd  Etcd
	Store blob.Config
	// StoreSize, if not 0, is the bytes that another maker's service has for the bucket.
	StoreSize int64
	// StorePeers gives, by name, the peer address of each node of Stet's own store, for listing nodes.
	StorePeers map[string]string
	Identity   *pki.Identity
	// HostFiles, if set, lets a check cover the host files that generations need.
	HostFiles snapshot.HostFiles
}

// Etcd says how to reach the user's own etcd.
type Etcd struct {
	Endpoints []string
	// Cert, Key and CA are paths of PEM files.
	Cert, Key, CA string
	// Unsynced keeps the embedded one from waiting for its disk. It is for tests, in which no machine loses its power.
	// Those then do not wait for a busy disk; the gain was not measured. It is off, and no setting reaches it, because a
	// power cut could undo what etcd has acknowledged. It has no journal entry.
	Unsynced bool
}

type server struct {
	Config
	etcd *clientv3.Client
	// ready is set once etcd and raft are.
	ready atomic.Bool
	// raft is the embedded etcd, or nil.
	raft  *etcdserver.EtcdServer
	store blob.Store
	repo  *snapshot.Repo
	voter *voter
	// peers and workers are the clients of those roles.
	peers, workers *http.Client
	workerClients  sync.Map    // From an address to its WorkerServiceClient.
	undialled      chan string // The addresses of workers that a dial has just failed for.
	leader         atomic.Pointer[leader]
	// vouched is the last count of writes to the index that this process has heard of.
	vouched atomic.Uint64
	proxy   *proxy.Proxy
	// term is set while this controller leads.
	term atomic.Pointer[term]
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	store, err := blob.NewS3(config.Store)
	if err != nil {
		return err
	}
	return RunOn(ctx, config, store)
}

// RunOn is Run with a store in place of the one in config.
func RunOn(ctx context.Context, config Config, store blob.Store) error {
	if id := config.Identity; id == nil || id.Role != pki.Controller || id.Node != config.Name {
		return fmt.Errorf("controller %q needs a certificate of role controller in that name", config.Name)
	}
	if config.Advertise == "" {
		return errors.New("no advertised address: give the host:port at which other controllers reach this one")
	}
	config.Identity.RememberRevocations(config.Dir)
	if config.StoreSize > 0 {
		store = blob.Metered(store)
	}
	store = request.MarkFailures(store)
	s := &server{
		Config: config, voter: newVoter(config), store: store, repo: snapshot.NewRepo(store),
		peers: &http.Client{Transport: rpc.NewPool(config.Identity, pki.Controller)},
	}
	s.workers = &http.Client{Transport: s.workerTransport()}
	logs := &http.Client{Transport: rpc.NewNarrowPool(config.Identity, pki.Worker)}
	defer logs.CloseIdleConnections()
	s.proxy = proxy.New(proxy.Config{Leader: leaderLink{s}, Workers: s.workers, Logs: logs, Repo: s.repo, Qualify: scope{}.in})
	defer s.peers.CloseIdleConnections()
	defer s.workers.CloseIdleConnections()
	s.setLeader("", nil)

	l, err := rpc.Listen(ctx, config.Listen, rpc.Thin)
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error {
		api := rpc.NewServer(running, config.Identity.PublicTLS(), rpc.Vet(config.Identity, s.admitJoiners(s.handler())))
		api.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return request.NoteConnection(ctx, c) }
		api.ConnState = fair.Connections(fair.OpenFiles() * 3 / 4)
		defer context.AfterFunc(running, func() { s.proxy.Abort(); api.Close() })()
		return rpc.ServeOn(api, l)
	})
	go s.watchRevocations(running, pki.RevokedWorkersKey)
	go s.watchRevocations(running, pki.RevokedOthersKey)
	go rpc.WatchRevocations(running, config.Identity, config.Controllers) // This one alone may lack the store.
	stopEtcd, err := s.openEtcd(running, group)
	if err != nil {
		stop()
		return unlessDone(ctx, cmp.Or(group.Wait(), err))
	}
	defer stopEtcd()
	s.ready.Store(true)
	group.Go(func() error { return s.campaign(running) })
	group.Go(func() error { return s.announce(running) })
	return unlessDone(ctx, group.Wait())
}

func unlessDone(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *server) worker(address string) stetv1connect.WorkerServiceClient {
	c, ok := s.workerClients.Load(address)
	if !ok {
		c, _ = s.workerClients.LoadOrStore(address, stetv1connect.NewWorkerServiceClient(s.workers, "https://"+address))
	}
	return c.(stetv1connect.WorkerServiceClient)
}
