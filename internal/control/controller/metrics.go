package controller

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/placement"
)

const (
	// targetsPath lists the nodes for Prometheus's HTTP service discovery.
	targetsPath = "/nodes"
	// Below nodePath lie the metrics and profiles of one node.
	nodePath = targetsPath + "/{node}"
)

var (
	hasLeaderMetric = monitor.New("stet_controller_has_leader", "1 if this controller knows of a leader.")
	leadsMetric     = monitor.New("stet_controller_leads", "1 if this controller is the leader.")
	actorsMetric    = monitor.New("stet_actors", "Actors in each state. Only the leader reports it.", "state")
	versionMetric   = monitor.New("stet_cluster_version", "The highest version that all nodes have had at once. Only the leader reports it.")
	workersMetric   = monitor.New("stet_workers", "Workers in each state. Only the leader reports it.", "state")
)

// monitor adds to mux all that tells how the cluster is doing. Leader serves the calls of [overviews.monitor].
func (s *server) monitor(mux *http.ServeMux, leader http.Handler) {
	monitor.Register(mux, monitor.Reading(s.readMetrics))
	monitor.RegisterHealth(mux, func() error {
		if s.leader.Load().address == "" {
			return errors.New("it knows of no leader")
		}
		return nil
	})
	for _, path := range []string{targetsPath, nodePath + rpc.MetricsPath, nodePath + rpc.HealthPath} {
		mux.Handle(path, only(leader, pki.Monitor, pki.Admin))
	}
	for _, path := range []string{nodePath + rpc.ProfilesPath + "{profile}", stetv1connect.OverviewServiceOverviewProcedure} {
		mux.Handle(path, only(leader, pki.Admin))
	}
}

func (svc *overviews) monitor(mux *http.ServeMux, options connect.HandlerOption) {
	mux.HandleFunc(targetsPath, svc.serveTargets)
	mux.HandleFunc(nodePath+"/", svc.serveNode)
	mux.Handle(stetv1connect.NewOverviewServiceHandler(svc, options))
}

func (s *server) readMetrics(report monitor.Report) {
	l := s.leader.Load()
	report(hasLeaderMetric, monitor.Bool(l.address != ""))
	report(leadsMetric, monitor.Bool(l.local != nil))
	if t := s.term.Load(); t != nil && isClosed(t.warm) {
		describeService{t}.readMetrics(report)
	}
}

func (svc describeService) readMetrics(report monitor.Report) {
	actors, workers := map[placement.State]float64{placement.StateRunning: 0, placement.StatePending: 0}, map[string]float64{"ready": 0, "down": 0}
	var version float64
	svc.look(func(now time.Duration) {
		version = float64(svc.sched.Version())
		for state, count := range svc.sched.Census(now) {
			actors[state] = float64(count)
		}
		for _, name := range svc.sched.Nodes() {
			v, _ := svc.sched.Node(now, name)
			workers[v.State]++
		}
	})
	report(versionMetric, version)
	for state, count := range actors {
		report(actorsMetric, count, string(state))
	}
	for state, count := range workers {
		report(workersMetric, count, state)
	}
}

func (svc *overviews) serveTargets(w http.ResponseWriter, r *http.Request) {
	type group struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	nodes, err := svc.fleet.nodes(r.Context())
	if err != nil {
		rpc.Refuse(w, r, svc.blame(r.Context(), err))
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
		rpc.Refuse(w, r, svc.blame(r.Context(), err))
		return
	}
	transport := rpc.NewTransport(svc.Identity, pki.Role(n.Role))
	defer transport.CloseIdleConnections()
	path := strings.TrimPrefix(r.URL.Path, targetsPath+"/"+n.Name)
	proxy := httputil.ReverseProxy{
		Transport: transport, ErrorLog: rpc.DebugLog(),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host, p.Out.URL.Path, p.Out.URL.RawPath = "https", n.private, path, ""
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			rpc.Refuse(w, r, svc.blame(r.Context(), silent(n, err)))
		},
	}
	proxy.ServeHTTP(w, r)
}

func silent(n node, err error) error {
	return rpc.Errorf(connect.CodeFailedPrecondition, "%s does not answer: check it with stet node ls (%w)", n.Name, err)
}
