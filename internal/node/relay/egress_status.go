package relay

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/base/version"
)

var (
	connectionsMetric = monitor.New("stet_egress_connections", "Open connections to the outside.")
	capacityMetric    = monitor.New("stet_egress_max_connections", "How many its limit on open files allows.")
	waitingMetric     = monitor.New("stet_egress_waiting_connections", "Those that wait for their actor to run again.")
	retainedMetric    = monitor.New("stet_egress_retained_bytes", "Input that is kept until a commit holds it.")
	retainableMetric  = monitor.New("stet_egress_max_retained_bytes", "The memory for that.")
	refusedMetric     = monitor.New("stet_egress_refused_total", "Connections that were refused because their actor had its share.")
	lostMetric        = monitor.New("stet_egress_lost_total", "Connections that it has reset against the will of both ends, other than by a verdict.")
	verdictsMetric    = monitor.New("stet_egress_verdicts_total", "Connections that it has judged after a failover.", "verdict")
)

// egressCounts are an egress node's counters.
type egressCounts struct {
	refused, lost atomic.Int64
	verdicts      [tunnel.Continue + 1]atomic.Int64
}

func (e *egress) monitor(mux *http.ServeMux) {
	monitor.Register(mux, monitor.Reading(func(report monitor.Report) {
		report(connectionsMetric, float64(e.node.places.Used()))
		report(capacityMetric, float64(e.node.places.Total))
		report(waitingMetric, float64(len(e.waiting())))
		report(retainedMetric, float64(e.retained.Used()))
		report(retainableMetric, float64(e.retained.Size))
		report(refusedMetric, float64(e.counts.refused.Load()))
		report(lostMetric, float64(e.counts.lost.Load()))
		for v := range e.counts.verdicts {
			report(verdictsMetric, float64(e.counts.verdicts[v].Load()), tunnel.Verdict(v).String())
		}
	}))
	monitor.RegisterHealth(mux, e.stopping.Err)
}

// announce keeps telling the leader that the node takes connections, until it is asked to stop.
func (e *egress) announce(controllers *rpc.Controllers) {
	_, port, _ := net.SplitHostPort(e.Listener.Addr().String()) // It is TCP's.
	self := &v1.AnnounceRequest{Address: net.JoinHostPort(e.Identity.Host(), port), Version: uint32(version.Current)}
	control := stetv1connect.NewControlServiceClient(controllers, rpc.ControllersURL)
	for pause := time.Duration(0); timers.Sleep(e.stopping, pause) == nil; {
		ctx, cancel := context.WithTimeout(e.stopping, 2*time.Second)
		_, err := control.Announce(ctx, connect.NewRequest(self))
		if pause = time.Second; connect.CodeOf(err) == connect.CodeUnavailable {
			pause = 200 * time.Millisecond
		} else if err != nil {
			controllers.Rotate()
		}
		cancel()
	}
}
