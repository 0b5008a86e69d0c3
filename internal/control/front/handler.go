package front

import (
	"context"
	"net/http"
	"net/http/httputil"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/panics"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/proxy"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
)

// HandlerOptions are those of every handler behind the front. They confine a tenant to its own actors.
var HandlerOptions = connect.WithHandlerOptions(
	connect.WithReadMaxBytes(rpc.MaxMessage), connect.WithCompression("gzip", nil, nil), connect.WithInterceptors(scope{}), request.Codecs,
	// A broken stream, which is what a panic otherwise gives, would have the client repeat the call.
	connect.WithRecover(func(_ context.Context, _ connect.Spec, _ http.Header, value any) error {
		return connect.NewError(connect.CodeInternal, panics.Report(value))
	}),
)

// Config has the leader, and the handlers of the calls that every controller serves by itself.
type Config struct {
	Link  *Link
	Proxy *proxy.Proxy
	Voter *Voter
	// Repo tells egress nodes which instances have ended, and sweeps for workers.
	Repo *snapshot.Repo
	// Revoked serves [rpc.RevokedPath], and Reach [peer.ReachPath].
	Revoked, Reach http.Handler
	Rejoin         func(context.Context, *connect.Request[v1.RejoinRequest]) (*connect.Response[v1.RejoinResponse], error)
	// JoinSecret is what the keys of joining nodes derive from.
	JoinSecret string
}

// Handler says who may call what, and which calls are the leader's.
func Handler(c Config) http.Handler {
	leader := http.HandlerFunc(c.Link.toLeader)
	mux := http.NewServeMux()
	allow := func(path string, h http.Handler, roles ...pki.Role) { mux.Handle(path, only(h, roles...)) }
	allow("/"+api.StetServiceName+"/", leader, pki.Admin)
	allow("/"+api.QuotaServiceName+"/", leader, pki.Admin)
	allow("/"+api.FeedServiceName+"/", leader, pki.Admin)
	allow("/"+api.ImageServiceName+"/", leader, pki.Admin)
	allow("/"+api.TemplateServiceName+"/", leader, pki.Admin)
	allow("/"+api.SecretServiceName+"/", leader, pki.Admin)
	allow("/"+api.GrantServiceName+"/", leader, pki.Egress)
	allow(api.StetServiceExecProcedure, connect.NewBidiStreamHandler(api.StetServiceExecProcedure, c.Proxy.Exec, HandlerOptions), pki.Admin)
	path, service := api.NewCommandServiceHandler(c.Proxy.Commands(), HandlerOptions)
	allow(path, service, pki.Admin)
	allow(api.StetServiceLogsProcedure, connect.NewServerStreamHandler(api.StetServiceLogsProcedure, c.Proxy.Logs, HandlerOptions), pki.Admin)
	allow(api.StetServiceEventsProcedure, connect.NewServerStreamHandler(api.StetServiceEventsProcedure, c.Proxy.Events, HandlerOptions), pki.Admin)
	allow(api.ControlServiceRenewProcedure, c.Link.renewals(), pki.Worker)
	_, votes := api.NewVoteServiceHandler(c.Voter, HandlerOptions)
	allow(api.VoteServiceBeatProcedure, votes, pki.Worker)
	allow(api.VoteServicePollProcedure, votes, pki.Controller)
	allow("/"+api.RelayServiceName+"/", leader, pki.Controller)
	filePath, fileHandler := api.NewFileServiceHandler(c.Proxy.Files(), HandlerOptions)
	allow(filePath, fileHandler, pki.Admin)
	allow(rpc.ContentPath, c.Proxy.Content(), pki.Admin)
	allow(api.ControlServiceWatchRoutesProcedure, leader, pki.Gateway)
	allow(api.ControlServiceAnnounceProcedure, leader, pki.Gateway, pki.Egress)
	allow(api.GatewayServiceKeepGatewayProcedure, leader, pki.Gateway)
	allow(api.GatewayServiceListGatewaysProcedure, leader, pki.Worker)
	allow(api.ControlServiceLocateProcedure, leader, pki.Gateway)
	allow(api.ControlServiceContestProcedure, leader, pki.Worker)
	allow(api.ControlServiceListAddressesProcedure, leader, pki.Worker)
	allow(api.ControlServiceDozeProcedure, leader, pki.Worker)
	allow(api.ControlServiceAdmitLabelProcedure, leader, pki.Worker)
	allow(api.ControlServiceAuthenticateProcedure, leader, pki.Controller)
	allow(request.ClockPath, leader, pki.Controller)
	allow(rpc.RevokedPath, c.Revoked, pki.Egress, pki.Gateway, pki.Issuer)
	allow(rpc.EndedPattern, serveEnded(c.Repo), pki.Egress)
	allow(rpc.SweepPattern, serveSweep(c.Repo), pki.Worker)
	allow(peer.ReachPath, c.Reach, pki.Controller)
	allow(api.ControlServiceRejoinProcedure, connect.NewUnaryHandler(api.ControlServiceRejoinProcedure, c.Rejoin, HandlerOptions), pki.Controller)
	c.Link.monitor(mux, leader)
	return admitJoiners(c.JoinSecret, request.Track(c.Link.identify(mux, crowdFor(fair.Memory()))))
}

// toLeader serves a call if this controller leads, and otherwise passes it on, once.
func (s *Link) toLeader(w http.ResponseWriter, r *http.Request) {
	l, err := s.awaitLeader(r.Context())
	voucher, _ := r.Context().Value(voucherKey{}).(*knownLeader)
	if err == nil && (l.local == nil && r.Header.Get(callerHeader) != "" || voucher != nil && voucher != l) {
		err = request.ErrNotLeader
	}
	if err != nil {
		rpc.Refuse(w, r, err)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	if l.local != nil {
		l.local.ServeHTTP(w, r.WithContext(ctx))
		return
	}
	began, err := request.PassStart(ctx, s.peers, l.address, r.URL.Path)
	if err != nil {
		rpc.Refuse(w, r, err)
		return
	}
	forward := httputil.ReverseProxy{
		Transport:     s.peers.Transport,
		FlushInterval: -1,
		ErrorLog:      rpc.DebugLog(),
		Rewrite: func(p *httputil.ProxyRequest) {
			rpc.PassOn(p.Out)
			p.Out.URL.Scheme, p.Out.URL.Host = "https", l.address
			p.Out.Header.Set(callerHeader, string(caller.Of(ctx).Role)+" "+caller.Of(ctx).Node)
			p.Out.Header.Set(tokenHeader, caller.Of(ctx).Token)
			p.Out.Header.Set(request.BeganHeader, began)
		},
		ModifyResponse: request.PassReconnect,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			rpc.Refuse(w, r, request.LeaderSilent(err))
		},
	}
	forward.ServeHTTP(w, r.WithContext(ctx))
}
