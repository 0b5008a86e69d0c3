package gateway

import (
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

var (
	requestsMetric = monitor.New("stet_gateway_requests_total", "Requests and TCP connections received.")
	heldMetric     = monitor.New("stet_gateway_held_requests", "Requests that wait for their actor.")
	routesMetric   = monitor.New("stet_gateway_routes", "Actors with a published port.")
)

func newFailures() *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "stet_gateway_failures_total", Help: "Requests that the gateway answered itself.",
	}, []string{"code"})
}

// monitoring serves the gateway's private port.
func (g *gateway) monitoring() http.Handler {
	mux := http.NewServeMux()
	monitor.Register(mux, g.failures, monitor.Reading(func(report monitor.Report) {
		g.mu.RLock()
		routes := len(g.routes)
		g.mu.RUnlock()
		report(routesMetric, float64(routes))
		report(requestsMetric, float64(g.requests.Load()))
		report(heldMetric, float64(g.held.Used()))
	}))
	monitor.RegisterHealth(mux, func() error {
		if !g.loaded.Load() {
			return errors.New("it has yet to receive the routes")
		}
		return nil
	})
	mux.Handle(address.PassPath+"/", rpc.Only(http.StripPrefix(address.PassPath, http.HandlerFunc(g.servePassed)), pki.Controller))
	return mux
}
