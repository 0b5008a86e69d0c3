// Package controller puts a controller together from its parts, and runs it.
//
// Every controller has a front, a proxy to the workers and a member or client of etcd. The one that wins
// an election there also runs a term of package leader, and on that the services of package service.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/e2b"
	"github.com/stet-run/stet/internal/control/front"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/proxy"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/revocation"
	"github.com/stet-run/stet/internal/control/service"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	ownstore "github.com/stet-run/stet/internal/store"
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
	Etcd  index.Etcd
	Store blob.Config
	// StoreSize, if not 0, is the bytes that another maker's service has for the bucket.
	StoreSize int64
	// Reserve is the percentage of each worker's memory that new actors leave free. 0 means the default.
	Reserve int
	// NearFollowers puts each actor's follower in its own zone, and not in another.
	NearFollowers bool
	// StorePeers gives, by name, the peer address of each node of Stet's own store, for listing nodes.
	StorePeers map[string]string
	// AsS3 has those nodes treated as another maker's service, though they are listed.
	AsS3     bool
	Identity *pki.Identity
	// Keys are the cluster's. Without any, actors are not encrypted.
	Keys []keyring.Key
	// HostFiles, if set, lets a check cover the host files that generations need.
	HostFiles fsck.HostFiles
}

// OwnStore reports whether the store is Stet's own, and is treated so.
func (c Config) OwnStore() bool { return len(c.StorePeers) > 0 && !c.AsS3 }

// A candidate is a controller's parts that outlast its terms.
type candidate struct {
	link    *front.Link
	leader  leader.Config
	service service.Config
}

// Follow implements [index.Candidate].
func (c candidate) Follow(address, term string) { c.link.SetLeader(address, term, nil) }

// Lead implements [index.Candidate].
func (c candidate) Lead(ctx context.Context, w *index.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	serve := func(local *front.Local) { c.link.SetLeader(c.leader.Advertise, w.Term(), local) }
	if err := listenForOldNodes(ctx, w, serve); err != nil {
		return err
	}
	c.leader.Index, c.leader.Vouched, c.service.CheckIndexRoom = w, c.link.Vouched(), w.CheckRoom
	term, err := leader.New(ctx, c.leader)
	if err != nil {
		return err
	}
	services := service.Start(term, c.service)
	serve(&front.Local{Handler: services.Handler(front.HandlerOptions), Metrics: term.ReadMetrics})
	return term.Run(services.Reread)
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	config.Store.IdleConns = 2048 // In a mass failover the leader reads a head for each worker at once, and must not shake hands for each.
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
	keys := keyring.NewCluster(config.Keys...)
	repo, clients := snapshot.NewRepo(store).WithKeys(keys), peer.New(config.Identity)
	defer clients.Close()
	logs := rpc.NewNarrowPool(config.Identity, pki.Worker)
	defer logs.CloseIdleConnections()
	db := index.New(index.Config{
		Name: config.Name, Dir: config.Dir, Advertise: config.Advertise, Controllers: config.Controllers, Client: clients.Controllers,
		Peers: config.Peers, PeerListen: config.PeerListen, Etcd: config.Etcd, Identity: config.Identity, Keys: keys,
	})
	link, voter := front.NewLink(clients.Controllers, db.Ready), front.NewVoter(config.Name, config.Advertise)
	revocations := revocation.Lists{Store: store, Identity: config.Identity}
	streams := proxy.New(proxy.Config{
		Leader: link, Workers: clients.Workers, Logs: &http.Client{Transport: logs}, Repo: repo, Tenant: caller.Tenant, Qualify: front.Qualify,
		HangUp: func(address string) { clients.HangUp(address); logs.HangUp(address) },
	})
	shared := keyring.SharedSecret(config.Store.SecretKey, config.Keys)
	handler := front.Handler(front.Config{
		Link: link, Proxy: streams, Voter: voter, Repo: repo, Revoked: revocations, Reach: peer.Prober{Clients: clients, Store: store},
		Rejoin: db.Rejoin, JoinSecret: shared,
	})
	own, err := client.New(client.Config{Controllers: []string{config.Advertise}, Identity: config.Identity.PEM()})
	if err != nil {
		return err
	}
	defer own.Close()
	sandboxes, err := e2b.New(e2b.Config{Identity: config.Identity, Address: config.Advertise, Secret: shared, Share: front.NewShares()})
	if err != nil {
		return err
	}
	defer sandboxes.Close()
	handler = sandboxes.Before(handler)
	self := candidate{
		link: link,
		leader: leader.Config{
			Name: config.Name, Advertise: config.Advertise, Store: store, Repo: repo, Clients: clients, Voter: voter, Revocations: revocations,
			StoreKey: pki.StoreKey{Access: config.Store.AccessKey, Secret: config.Store.SecretKey}, Reserve: config.Reserve, Keys: keys,
			OwnStore: config.OwnStore(), NearFollowers: config.NearFollowers,
		},
		service: service.Config{
			Name: config.Name, Identity: config.Identity, Clients: clients, Self: own, Store: store, Repo: repo, AccessKey: config.Store.AccessKey,
			StoreSize: config.StoreSize, StorePeers: config.StorePeers, HostFiles: config.HostFiles, Keys: keys, Dir: config.Dir, Revocations: revocations,
			Seats: len(config.Controllers), OwnStore: config.OwnStore(),
		},
	}
	if len(config.StorePeers) > 0 {
		admin := ownstore.NewAdmin(config.Identity.ClientTLS(pki.Store))
		defer admin.Close()
		self.leader.LowestInStore = func(ctx context.Context) (version.Version, bool) {
			return admin.Lowest(ctx, maps.Values(config.StorePeers))
		}
	}

	l, err := rpc.Listen(ctx, config.Listen, rpc.Thin)
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error {
		var unframed tunnel.Unframed
		api := rpc.NewServer(running, config.Identity.PublicTLS(), rpc.Vet(config.Identity, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			unframed.Reply(request.Conn(r.Context()), r, func() { handler.ServeHTTP(w, r) })
		})))
		api.HTTP2.MaxReadFrameSize = uploadFrame
		api.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return request.NoteConnection(ctx, c) }
		api.ConnState = fair.Connections(fair.OpenFiles() * 3 / 4)
		defer context.AfterFunc(running, func() { unframed.Abort(); api.Close() })()
		return rpc.ServeOn(api, l)
	})
	group.Go(func() error { return requireKey(running, keys, store) })
	go revocations.Watch(running, pki.RevokedWorkersKey)
	go revocations.Watch(running, pki.RevokedOthersKey)
	go rpc.WatchRevocations(running, config.Identity, config.Controllers) // This one alone may lack the store.
	stopEtcd, err := db.Open(running, group)
	if err != nil {
		stop()
		return unlessDone(ctx, cmp.Or(group.Wait(), err))
	}
	defer stopEtcd()
	group.Go(func() error { return db.Campaign(running, self) })
	group.Go(func() error { return link.Announce(running, config.Advertise, keys.IDs()) })
	return unlessDone(ctx, group.Wait())
}

// uploadFrame bounds a client's frames of HTTP/2. Only a whole frame earns a window update, and a client that
// hears nothing for 2 s sends a ping, which waits behind its upload. So one frame must cross a slow link sooner.
const uploadFrame = 32 << 10

func unlessDone(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}
