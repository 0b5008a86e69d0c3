// Package monitor serves a node's Prometheus metrics and its Go profiles.
//
// Both lie behind the node's mutual TLS. A certificate of role monitor reads the
// metrics and nothing else. Profiles are for admins, through a controller.
package monitor

import (
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Register adds [rpc.MetricsPath] and [rpc.ProfilesPath] to mux. The metrics are those of own and of the process.
func Register(mux *http.ServeMux, own ...prometheus.Collector) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(own...)
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics := promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
	mux.Handle(rpc.MetricsPath, rpc.Only(metrics, pki.Monitor, pki.Controller))
	mux.Handle(rpc.ProfilesPath, rpc.Only(http.HandlerFunc(pprof.Index), pki.Controller))
	mux.Handle(rpc.ProfilesPath+"profile", rpc.Only(http.HandlerFunc(pprof.Profile), pki.Controller))
	mux.Handle(rpc.ProfilesPath+"trace", rpc.Only(http.HandlerFunc(pprof.Trace), pki.Controller))
}

// A Reading reports values as they are at each scrape. Scrapes may overlap.
type Reading func(Report)

// A Report gives one value, with one label value for each of the metric's labels.
type Report func(m Metric, value float64, labels ...string)

// Describe implements prometheus.Collector. It names nothing, as the series come and go.
func (Reading) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (r Reading) Collect(out chan<- prometheus.Metric) {
	r(func(m Metric, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(m.desc, m.kind, value, labels...)
	})
}

// A Metric is something that a Reading reports.
type Metric struct {
	desc *prometheus.Desc
	kind prometheus.ValueType
}

// New returns a counter if name ends in _total, and otherwise a gauge.
func New(name, help string, labels ...string) Metric {
	m := Metric{prometheus.NewDesc(name, help, labels, nil), prometheus.GaugeValue}
	if strings.HasSuffix(name, "_total") {
		m.kind = prometheus.CounterValue
	}
	return m
}

// Bool returns 1 for true and 0 for false.
func Bool(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
