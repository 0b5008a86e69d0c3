package controller

import (
	"net/http"

	"connectrpc.com/connect"

	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/control/proxy"
	"github.com/stet-run/stet/internal/control/request"
)

// services is all that the leader does around its term's loop, one part for each job.
type services struct {
	*term
	createService
	checkpointService
	haltService
	imageService
	nodeService
	drainService
	leaseService
	tokenService
	updateService
	// Proxy completes the StetService. Each controller serves those calls by itself.
	*proxy.Proxy
}

// serve starts the term's background work, and returns the handler of the calls that are the leader's.
func (t *term) serve() http.Handler {
	describe := describeService{t}
	all := services{
		t, createService{lifecycleService{describe}, checkpointService{t}, imageService{t}, roomKeeper{t}},
		checkpointService{t}, haltService{t}, imageService{t}, nodeService{t}, drainService{t}, leaseService{t}, tokenService{t, t.ring},
		updateService{describe, checkpointService{t}}, t.proxy,
	}
	go reaper{t}.run()
	go all.pollVoters()
	go all.revokeRemoved()
	go all.keepGateway()
	go all.collectImages()
	go all.room.shedHistory()
	go all.room.publishCharges()
	go all.room.measureStore()
	go reachWatch{t}.watchReach()
	go func() { _, _ = all.tokens.List(t.ctx) }() // A recovery of the store revokes the tokens that the leader has not read.

	options := connect.WithHandlerOptions(handlerOptions, connect.WithInterceptors(t))
	mux := http.NewServeMux()
	mux.Handle(api.NewStetServiceHandler(all, options, strictSettings))
	mux.Handle(api.NewImageServiceHandler(all, options))
	mux.Handle(api.NewControlServiceHandler(all, options))
	mux.Handle(api.NewQuotaServiceHandler(t.quotas, options))
	mux.Handle(api.NewRelayServiceHandler(all, options))
	(&overviews{describeService: describe, fleet: all.nodeService}).monitor(mux, options)
	clock := request.Clock{Term: t.id, Began: t.start}
	mux.Handle(request.ClockPath, clock)
	return clock.TakeStart(mux)
}
