// Package gateway routes HTTP, WebSocket and TCP to wherever an actor runs.
//
// It keeps every route in memory, so it needs the controllers only to learn of
// changes. It sends a request only to a worker that has just said that it runs
// the actor, and holds the request until one does. Once any of a request may have
// been sent, it is never sent again.
package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// Config describes one gateway.
type Config struct {
	// Name is the node's name, as in its Identity.
	Name string
	// Dir, unless empty, keeps the revocations from one run to the next.
	Dir string
	// Listen is the host:port to bind.
	Listen string
	// PeerListen is the host:port to bind for metrics, and PeerAdvertise the one that others use.
	PeerListen, PeerAdvertise string
	// URL is the base of the URLs that users are given, such as http://127.0.0.1:7300.
	URL string
	// Domain is the one under which each port has a host name. It is localhost by default if URL is on the loopback.
	Domain string
	// DomainUnlisted admits a Domain that is no known public suffix.
	DomainUnlisted bool
	// Cert and Key, if set, are the paths of PEM files with which to serve HTTPS.
	Cert, Key string
	// OwnCert has it serve an https URL with Identity's certificate, if Cert is not set. Otherwise a proxy in front must.
	OwnCert bool
	// StopTimeout is how long it waits for open connections when it is asked to stop. 0 means the default.
	StopTimeout time.Duration
	// Controllers are host:port addresses.
	Controllers []string
	Identity    *pki.Identity
}

type gateway struct {
	// ctx ends once the gateway has stopped waiting for its connections.
	ctx         context.Context
	reset       context.CancelCauseFunc
	controllers *rpc.Controllers
	control     stetv1connect.ControlServiceClient
	probes      *http.Transport
	tunnelTLS   *tls.Config
	log         *log.Logger
	reach       reach
	origins     origins
	// relayed carries users' own calls to the controllers, and shows no certificate.
	relayed *rpc.Controllers
	// loaded says that every route has been received once.
	loaded atomic.Bool
	// watching says that a controller is telling of changes.
	watching atomic.Bool
	requests atomic.Int64
	held     fair.Places
	// backlogs are for the tunnels whose client is behind, and uploads for those whose actor has been.
	backlogs, uploads *fair.Places
	tunnels           sync.Map // From a worker's address to its *fair.Places.
	// retained has the input that a failover may need again.
	retained tunnel.RetentionPool
	// prefix begins the name of each of its streams.
	prefix string
	// busy counts the requests and connections that are being served.
	busy atomic.Int64
	// asking counts the calls of askLeader under way.
	asking   atomic.Int64
	failures *prometheus.CounterVec

	mu     sync.RWMutex
	routes map[string]*route // By the actor's ID.
	// workers has the address of each that a route has named.
	workers map[string]bool
}

// Run serves until ctx ends, and then lets its connections finish.
func Run(ctx context.Context, config Config) error {
	if id := config.Identity; id == nil || id.Role != pki.Gateway || id.Node != config.Name {
		return fmt.Errorf("gateway %q needs a certificate of role gateway in that name", config.Name)
	}
	base, err := url.Parse(config.URL)
	if err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https" {
		return fmt.Errorf("invalid gateway URL %q: write it like https://host:port", config.URL)
	}
	origins, err := newOrigins(base, config.Domain, config.DomainUnlisted)
	if err != nil {
		return err
	}
	var public *tls.Config
	if config.Cert != "" || config.Key != "" {
		cert, err := tls.LoadX509KeyPair(config.Cert, config.Key)
		if err != nil {
			return fmt.Errorf("gateway certificate: %w", err)
		}
		public = &tls.Config{Certificates: []tls.Certificate{cert}}
	} else if config.OwnCert && base.Scheme == "https" {
		if config.Domain != "" {
			return fmt.Errorf("the bundle's certificate does not name *.%s: set tls-cert and tls-key to one that does, or scheme to http behind a proxy that has one", origins.domain)
		}
		public, origins.domain = &tls.Config{Certificates: config.Identity.PublicTLS().Certificates}, ""
	}
	config.Identity.RememberRevocations(config.Dir)
	controllers, err := rpc.NewControllers(config.Identity, config.Controllers)
	if err != nil {
		return err
	}
	defer controllers.Close()
	relayed, err := rpc.NewControllers(anonymous{config.Identity}, config.Controllers)
	if err != nil {
		return err
	}
	defer relayed.Close()
	lasting, stop := context.WithCancelCause(tunnel.WithRoom(context.WithoutCancel(ctx), tunnel.FreeRoom))
	defer stop(tunnel.ErrReset)
	g := &gateway{
		retained: tunnel.RetentionPool{Size: fair.Memory() / 8}, prefix: tunnel.NewGateway(),
		ctx: lasting, reset: stop, held: fair.Places{Total: maxHeld},
		backlogs: tunnel.Backlogs(fair.Memory() / 4), uploads: tunnel.Backlogs(fair.Memory() / 8),
		controllers: controllers, relayed: relayed, control: stetv1connect.NewControlServiceClient(controllers, rpc.ControllersURL),
		probes: rpc.NewTransport(config.Identity, pki.Worker), tunnelTLS: config.Identity.ClientTLS(pki.Worker),
		routes: map[string]*route{}, workers: map[string]bool{}, log: rpc.DebugLog(), failures: newFailures(), origins: origins,
		reach: reach{ctx: ctx, since: map[string]time.Time{}},
	}
	defer g.probes.CloseIdleConnections()
	g.tunnelTLS.NextProtos = []string{"http/1.1"}
	l, err := rpc.Listen(ctx, config.Listen, clientOptions)
	if err != nil {
		return err
	}
	defer l.Close()
	private, err := net.Listen("tcp", config.PeerListen)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { g.watch(lasting, config); return nil })
	group.Go(func() error { rpc.WatchRevocations(ctx, config.Identity, config.Controllers); return nil })
	group.Go(func() error { g.keepStreams(lasting); return nil })
	group.Go(func() error { return g.announce(ctx, config) })
	group.Go(func() error {
		defer stop(tunnel.ErrReset)
		return g.serveUsers(ctx, l, public, config.StopTimeout)
	})
	group.Go(func() error {
		return rpc.Serve(ctx, private, config.Identity.ServerTLS(pki.Controller, pki.Monitor), rpc.Vet(config.Identity, g.monitoring()))
	})
	return group.Wait()
}
