package store

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/stet-run/stet/internal/base/monitor"
)

var (
	readyMetric   = monitor.New("stet_store_ready", "1 if the node serves, and holds every replica that it should.")
	missingMetric = monitor.New("stet_store_missing_blobs", "Blobs that the node has yet to fetch or repair.")
	freeMetric    = monitor.New("stet_store_disk_free_bytes", "Room left on the node's disk.")
	fillMetric    = monitor.New("stet_store_fill_ratio", "Share in use of the node's room for data. From 0.75 actors keep no unnamed history, and from 0.85 new ones are refused.")
	sizeMetric    = monitor.New("stet_store_disk_bytes", "Size of the node's disk.")
)

// monitored adds the node's metrics to calls, and returns s3 with its requests counted.
func (n *node) monitored(calls *http.ServeMux, s3 http.Handler) http.Handler {
	requests := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "stet_store_request_seconds", Help: "Time taken by S3 requests.",
	}, []string{"method", "code"})
	monitor.Register(calls, requests, monitor.Reading(n.readMetrics))
	monitor.RegisterHealth(calls, func() error {
		if s := n.status(n.ctx); s.State != Ready {
			return fmt.Errorf("it is %s: %s", s.State, s.Reason)
		}
		return nil
	})
	return promhttp.InstrumentHandlerDuration(requests, s3)
}

func (n *node) readMetrics(report monitor.Report) {
	report(readyMetric, monitor.Bool(n.status(n.ctx).State == Ready))
	if usage, err := n.env.fs.GetDiskUsage(n.cfg.Dir); err == nil {
		report(freeMetric, float64(usage.AvailBytes))
		report(sizeMetric, float64(usage.TotalBytes))
	}
	if n.serving.Load() {
		report(fillMetric, n.fillOf(n.me.ID).Share)
		all := 0
		for g := range n.groups() {
			missing, _ := n.ledger.Missing(g)
			all += missing
		}
		report(missingMetric, float64(all))
	}
}
