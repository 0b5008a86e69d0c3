package front

import (
	"errors"
	"net/http"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/wire"
)

var (
	hasLeaderMetric = monitor.New("stet_controller_has_leader", "1 if this controller knows of a leader.")
	leadsMetric     = monitor.New("stet_controller_leads", "1 if this controller is the leader.")
)

// monitor adds to mux all that tells how the cluster is doing. What concerns other nodes goes to leader.
func (s *Link) monitor(mux *http.ServeMux, leader http.Handler) {
	monitor.Register(mux, monitor.Reading(s.readMetrics))
	monitor.RegisterHealth(mux, func() error {
		if s.leader.Load().address == "" {
			return errors.New("it knows of no leader")
		}
		return nil
	})
	for _, path := range []string{wire.TargetsPath, wire.NodePath + rpc.MetricsPath, wire.NodePath + rpc.HealthPath} {
		mux.Handle(path, only(leader, pki.Monitor, pki.Admin))
	}
	for _, path := range []string{wire.NodePath + rpc.ProfilesPath + "{profile}", stetv1connect.OverviewServiceOverviewProcedure} {
		mux.Handle(path, only(leader, pki.Admin))
	}
}

func (s *Link) readMetrics(report monitor.Report) {
	l := s.leader.Load()
	report(hasLeaderMetric, monitor.Bool(l.address != ""))
	report(leadsMetric, monitor.Bool(l.local != nil))
	if l.local != nil {
		l.local.Metrics(report)
	}
}
