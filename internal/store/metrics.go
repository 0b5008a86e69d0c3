package store

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/s3"
)

var (
	readyMetric   = monitor.New("stet_store_ready", "1 if the node serves, and holds every replica that it should.")
	missingMetric = monitor.New("stet_store_missing_blobs", "Blobs that the node has yet to fetch or repair.")
	freeMetric    = monitor.New("stet_store_disk_free_bytes", "Room left on the node's disk.")
	fillMetric    = monitor.New("stet_store_fill_ratio", "Share in use of the node's room for data. From 0.75 actors keep no unnamed history, and from 0.85 new ones are refused.")
	sizeMetric    = monitor.New("stet_store_disk_bytes", "Size of the node's disk.")
)

// monitored adds the node's metrics to calls, and returns objects with its requests and commits counted.
func (n *node) monitored(calls *http.ServeMux, objects *s3.Server) http.Handler {
	requests := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "stet_store_request_seconds", Help: "Time taken by S3 requests, and by the commits of streams.",
	}, []string{"method", "code"})
	cloud := newCloudFront()
	monitor.Register(calls, requests, cloud.received, cloud.sent, monitor.Reading(n.readMetrics))
	monitor.RegisterHealth(calls, func() error {
		if s := n.status(n.local.Ctx); s.State != Ready {
			return fmt.Errorf("it is %s: %s", s.State, s.Reason)
		}
		return nil
	})
	objects.Committed = func(status int, took time.Duration) {
		requests.WithLabelValues("commit", strconv.Itoa(status)).Observe(took.Seconds())
	}
	timed := promhttp.InstrumentHandlerDuration(requests, objects)
	if n.cfg.AsS3 {
		return cloud.before(timed)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") == blob.StreamProtocol {
			objects.ServeHTTP(w, r)
		} else {
			timed.ServeHTTP(w, r)
		}
	})
}

func (n *node) readMetrics(report monitor.Report) {
	report(readyMetric, monitor.Bool(n.status(n.local.Ctx).State == Ready))
	if usage, err := n.env.fs.GetDiskUsage(n.cfg.Dir); err == nil {
		report(freeMetric, float64(usage.AvailBytes))
		report(sizeMetric, float64(usage.TotalBytes))
	}
	if n.view.Serving() {
		report(fillMetric, n.view.FillOf(n.local.Self.ID).Share)
		all := n.shards.Missing()
		for g := range n.view.Groups() {
			missing, _ := n.local.Ledger.Missing(g)
			all += missing
		}
		report(missingMetric, float64(all))
	}
}
