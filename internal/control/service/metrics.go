package service

import (
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"strings"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/wire"
)

func (svc *overviews) monitor(mux *http.ServeMux, options connect.HandlerOption) {
	mux.HandleFunc(wire.TargetsPath, svc.serveTargets)
	mux.HandleFunc(wire.NodePath+"/", svc.serveNode)
	mux.Handle(stetv1connect.NewOverviewServiceHandler(svc, options))
}

func (svc *overviews) serveTargets(w http.ResponseWriter, r *http.Request) {
	type group struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	nodes, err := svc.fleet.nodes(r.Context())
	if err != nil {
		rpc.Refuse(w, r, svc.term.Blame(r.Context(), err))
		return
	}
	groups := []group{}
	for _, n := range nodes {
		if n.Role != string(pki.Controller) || n.private != "" { // One that has never been heard has no address.
			groups = append(groups, group{[]string{n.private}, map[string]string{"node": n.Name, "role": n.Role}})
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(groups) // It fails only if the caller is gone.
}

// serveNode passes a request for metrics, health or a profile on to the node that it names.
func (svc *overviews) serveNode(w http.ResponseWriter, r *http.Request) {
	n, err := svc.fleet.node(r.Context(), r.PathValue("node"))
	if err != nil {
		rpc.Refuse(w, r, svc.term.Blame(r.Context(), err))
		return
	}
	transport := rpc.NewTransport(svc.fleet.config.Identity, pki.Role(n.Role))
	defer transport.CloseIdleConnections()
	path := strings.TrimPrefix(r.URL.Path, wire.TargetsPath+"/"+n.Name)
	proxy := httputil.ReverseProxy{
		Transport: transport, ErrorLog: rpc.DebugLog(),
		Rewrite: func(p *httputil.ProxyRequest) {
			rpc.PassOn(p.Out)
			p.Out.URL.Scheme, p.Out.URL.Host, p.Out.URL.Path, p.Out.URL.RawPath = "https", n.private, path, ""
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			rpc.Refuse(w, r, svc.term.Blame(r.Context(), silent(n, err)))
		},
	}
	proxy.ServeHTTP(w, r)
}

func silent(n node, err error) error {
	return rpc.Errorf(connect.CodeFailedPrecondition, "%s does not answer: check it with stet node ls (%w)", n.Name, err)
}
