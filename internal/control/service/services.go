// Package service has the leader's side of users' calls: on actors, images, nodes, drains, tokens and quotas.
//
// Each job has a small type, which holds the others that it needs; [Start] puts them together. They reach the scheduler only
// through a [leader.Term]. A call that changes something runs in [once], and marks its effect in the [leader.Tx] that makes it.
//
// Lock order: a request's turn, an actor's turn in [leader.Heads], the quotas' or a tenant's turn, and last the term's lock.
package service

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/build"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/revocation"
	"github.com/stet-run/stet/internal/control/secret"
	"github.com/stet-run/stet/internal/control/token"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

const patience, storeTimeout, again = request.Patience, request.StoreTimeout, request.Again

// Config is what the services need of their controller.
type Config struct {
	Name     string
	Identity *pki.Identity
	Clients  *peer.Clients
	// Self calls this controller's own API.
	Self  *client.Client
	Store blob.Store
	Repo  *snapshot.Repo
	// Keys are the cluster's, and those of Repo.
	Keys *keyring.Cluster
	// Dir is the controller's own.
	Dir string
	// Seats is how many controllers the bundles list. Without the store, a worker's lease needs most of those.
	Seats int
	// AccessKey names the store's key.
	AccessKey string
	// StoreSize, if not 0, is the bytes that another maker's service has for the bucket.
	StoreSize int64
	// StorePeers gives, by name, the peer address of each node of Stet's own store.
	StorePeers map[string]string
	// OwnStore says that the store is Stet's own, and is treated so.
	OwnStore bool
	// HostFiles, if set, lets a check cover the host files that generations need.
	HostFiles   fsck.HostFiles
	Revocations revocation.Lists
	// CheckIndexRoom refuses a new actor while the index has no room for one.
	CheckIndexRoom func() error
}

// Services are those of one term.
type Services struct {
	term      *leader.Term
	calls     calls
	overviews *overviews
	secrets   *secret.Service
}

// calls gathers the handlers, one part for each job, into the sets that the API's services are.
type calls struct {
	describeService
	createService
	lifecycleService
	checkpointService
	updateService
	haltService
	drainService
	imageService
	nodeService
	*addressService
	tokenService
	*quotaService
	leader.Leases
	leader.Routes
	keyService
	exportService
	feedService
	announcer
	servedByTheFront
}

type announcer interface {
	Announce(context.Context, *connect.Request[v1.AnnounceRequest]) (*connect.Response[v1.AnnounceResponse], error)
}

// servedByTheFront stands in for the calls that each controller serves by itself, and that so never come here.
type servedByTheFront struct {
	api.UnimplementedStetServiceHandler
	api.UnimplementedControlServiceHandler
}

// Start returns the services of a term, and starts their background work, which ends with it.
func Start(t *leader.Term, config Config) *Services {
	repo, clients := config.Repo, config.Clients
	usage := &usageMeter{term: t, repo: repo}
	quotas := &quotaService{term: t, store: config.Store, usage: usage}
	room := roomKeeper{t, config, usage}
	describer := describeService{t, repo, clients, config.HostFiles, newShares("listings", maxListings), newShares("checks", maxChecks)}
	losses := lossFinder{t, describer}
	lifecycle := lifecycleService{t, repo, describer, losses, quotas}
	checkpoints := checkpointService{t, clients, describer, losses, quotas}
	images := imageService{term: t, repo: repo, clients: clients, quotas: quotas}
	var creator createService
	images.templates = build.New(build.Config{Term: t, Store: repo.Templates, Host: buildHost{&images, room, &creator}, Client: config.Self})
	nodes := nodeService{t, config, make(chan struct{}, 1), &keylock.Map{}}
	tokens := tokenService{t, token.NewRing(t.Witnessed(config.Store))}
	keys := keyService{t, config}
	secrets := secret.New(t, repo.Templates)
	creator = createService{t, repo, config.CheckIndexRoom, describer, losses, lifecycle, checkpoints, images, quotas, room, secrets, &pinQueue{Most: heads.DirectPins}}

	go nodes.revokeRemoved()
	go images.collectImages()
	go images.templates.Maintain()
	go room.shedHistory()
	go room.publishCharges()
	go room.measureStore()
	go tokens.readAhead()

	return &Services{term: t, secrets: secrets, overviews: &overviews{term: t, clients: clients, describer: describer, fleet: nodes}, calls: calls{
		describeService: describer, lifecycleService: lifecycle, checkpointService: checkpoints, imageService: images,
		addressService: &addressService{source: nodes, seen: map[string]time.Time{}},
		nodeService:    nodes, tokenService: tokens, quotaService: quotas, haltService: haltService{t, describer},
		createService: creator, keyService: keys, feedService: feedService{t, config.Store},
		exportService: exportService{config, creator, keys, newShares("exports and imports", maxTransfers), &keylock.Map{}},
		updateService: updateService{t, repo, describer, losses, checkpoints, secrets},
		drainService:  drainService{t, clients, losses},
		Leases:        t.Leases(), Routes: t.Routes(), announcer: t.Members,
	}}
}

// Handler serves the calls that are the leader's. Their contexts must have a caller and a start, which the front gives them.
func (s *Services) Handler(options connect.HandlerOption) http.Handler {
	options = connect.WithHandlerOptions(options, connect.WithInterceptors(s.term.Interceptor()))
	mux := http.NewServeMux()
	mux.Handle(api.NewStetServiceHandler(&s.calls, options))
	mux.Handle(api.NewImageServiceHandler(&s.calls, options))
	mux.Handle(api.NewTemplateServiceHandler(s.calls.templates, options))
	mux.Handle(api.NewSecretServiceHandler(s.secrets, options))
	mux.Handle(api.NewGrantServiceHandler(s.secrets, options))
	mux.Handle(api.NewControlServiceHandler(&s.calls, options))
	mux.Handle(api.NewGatewayServiceHandler(leader.NewGateways(s.term.Members), options))
	mux.Handle(api.NewQuotaServiceHandler(&s.calls, options))
	mux.Handle(api.NewFeedServiceHandler(&s.calls, options))
	mux.Handle(api.NewRelayServiceHandler(&s.calls, options))
	s.overviews.monitor(mux, options)
	clock := request.Clock{Term: rand.Uint64(), Began: s.term.Began()} // No other term has that number, even after etcd has been emptied.
	mux.Handle(request.ClockPath, clock)
	return clock.TakeStart(mux)
}

// Reread reads the tokens, quotas and secrets anew, after a recovery of the store.
func (s *Services) Reread(ctx context.Context) error {
	secretsErr := s.secrets.Reread(ctx)
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, tokensErr := s.calls.tokens.List(ctx)
	_, quotasErr := s.calls.loadLimits(ctx)
	return errors.Join(secretsErr, tokensErr, quotasErr)
}
