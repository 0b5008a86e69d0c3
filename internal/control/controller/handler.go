package controller

import (
	"context"
	"errors"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/request"
)

var handlerOptions = connect.WithHandlerOptions(
	connect.WithReadMaxBytes(rpc.MaxMessage), connect.WithCompression("gzip", nil, nil), connect.WithInterceptors(scope{}),
)

// handler says who may call what, and which calls are the leader's.
func (s *server) handler() http.Handler {
	leader := http.HandlerFunc(s.toLeader)
	mux := http.NewServeMux()
	allow := func(path string, h http.Handler, roles ...pki.Role) { mux.Handle(path, only(h, roles...)) }
	allow("/"+api.StetServiceName+"/", leader, pki.Admin)
	allow("/"+api.QuotaServiceName+"/", leader, pki.Admin)
	allow("/"+api.ImageServiceName+"/", leader, pki.Admin)
	allow(api.StetServiceExecProcedure, connect.NewBidiStreamHandler(api.StetServiceExecProcedure, s.proxy.Exec, handlerOptions), pki.Admin)
	path, service := api.NewCommandServiceHandler(s.proxy.Commands(), handlerOptions)
	allow(path, service, pki.Admin)
	allow(api.StetServiceLogsProcedure, connect.NewServerStreamHandler(api.StetServiceLogsProcedure, s.proxy.Logs, handlerOptions), pki.Admin)
	allow(api.StetServiceEventsProcedure, connect.NewServerStreamHandler(api.StetServiceEventsProcedure, s.proxy.Events, handlerOptions), pki.Admin)
	allow(api.ControlServiceRenewProcedure, s.renewals(), pki.Worker)
	_, votes := api.NewVoteServiceHandler(s.voter, handlerOptions)
	allow(api.VoteServiceBeatProcedure, votes, pki.Worker)
	allow(api.VoteServicePollProcedure, votes, pki.Controller)
	allow("/"+api.RelayServiceName+"/", leader, pki.Controller)
	filePath, fileHandler := api.NewFileServiceHandler(s.proxy.Files(), handlerOptions)
	allow(filePath, fileHandler, pki.Admin)
	allow(rpc.ContentPath, s.proxy.Content(), pki.Admin)
	allow(api.ControlServiceWatchRoutesProcedure, leader, pki.Gateway)
	allow(api.ControlServiceAnnounceProcedure, leader, pki.Gateway)
	allow(api.ControlServiceLocateProcedure, leader, pki.Gateway)
	allow(api.ControlServiceContestProcedure, leader, pki.Worker)
	allow(api.ControlServiceDozeProcedure, leader, pki.Worker)
	allow(api.ControlServiceAdmitLabelProcedure, leader, pki.Worker)
	allow(api.ControlServiceAuthenticateProcedure, leader, pki.Controller)
	allow(request.ClockPath, leader, pki.Controller)
	allow(rpc.RevokedPath, http.HandlerFunc(s.serveRevoked), pki.Egress, pki.Gateway)
	allow(rpc.EndedPattern, http.HandlerFunc(s.serveEnded), pki.Egress)
	allow(reachPath, http.HandlerFunc(s.serveReach), pki.Controller)
	allow(api.ControlServiceRejoinProcedure, connect.NewUnaryHandler(api.ControlServiceRejoinProcedure, s.Rejoin, handlerOptions), pki.Controller)
	s.monitor(mux, leader)
	return request.Track(s.identify(mux))
}

// toLeader serves a call if this controller leads, and otherwise passes it on, once.
func (s *server) toLeader(w http.ResponseWriter, r *http.Request) {
	l, err := s.awaitLeader(r.Context())
	voucher, _ := r.Context().Value(voucherKey{}).(*leader)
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
			p.Out.URL.Scheme, p.Out.URL.Host = "https", l.address
			p.Out.Header.Set(callerHeader, string(callerOf(ctx).role)+" "+callerOf(ctx).node)
			p.Out.Header.Set(request.BeganHeader, began)
		},
		ModifyResponse: request.PassReconnect,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			rpc.Refuse(w, r, request.LeaderSilent(err))
		},
	}
	forward.ServeHTTP(w, r.WithContext(ctx))
}

// blame turns the failure of a call that its term did not outlast into one worth
// repeating, and gives those of the store their code.
func (t *term) blame(ctx context.Context, err error) error {
	// At a shutdown the call's context may end before the term's.
	if err != nil && t.ctx.Err() != nil || errors.Is(err, context.Canceled) {
		return request.ErrNotLeader
	}
	return request.BlameStore(ctx, request.BlameDamage(err))
}

// WrapUnary implements connect.Interceptor.
func (t *term) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		if where, _ := req.Any().(*v1.LocateRequest); where.GetImpatient() || isUsers(req.Spec()) {
			err = t.losePatience(err)
		}
		return res, t.blame(ctx, err)
	}
}

func isUsers(call connect.Spec) bool {
	return !strings.HasPrefix(call.Procedure, "/"+api.ControlServiceName+"/")
}

// losePatience ends a call that has long waited for the index. A client would repeat so slow a refusal without end.
// Nodes and readers that are attached are meant to, as they hold streams and requests meanwhile.
func (t *term) losePatience(err error) error {
	if errors.Is(err, errComparing) && time.Since(t.start) > patience {
		return connect.NewError(connect.CodeDeadlineExceeded, errComparing)
	}
	return err
}

// WrapStreamingHandler implements connect.Interceptor.
func (t *term) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, conn)
		if isUsers(conn.Spec()) {
			err = t.losePatience(err)
		}
		return t.blame(ctx, err)
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (t *term) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
