package store

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/peer"
)

// cloudDelay is about what a cloud's S3 takes to begin an answer.
const cloudDelay = 40 * time.Millisecond

// ownParams select the calls that only Stet's own store has.
var ownParams = []string{"commit", blob.PlanParam, blob.ShardParam, blob.WholeParam, blob.FinishParam}

// billedFolders are those in which Stet keeps objects. Any other would let a client make up labels.
var billedFolders = []string{"access", "control", "data", "heads", "hostfiles", "imagedata", "images", "leases", "meters", "probe"}

// A cloudFront makes the store pass for a cloud's S3, and counts what such a service would bill.
type cloudFront struct {
	// The count of received is that of the requests.
	received, sent *prometheus.SummaryVec
}

func newCloudFront() cloudFront {
	labels := []string{"call", "folder"}
	return cloudFront{
		prometheus.NewSummaryVec(prometheus.SummaryOpts{Name: "stet_store_s3_request_bytes", Help: "With as-s3, the sizes of requests."}, labels),
		prometheus.NewSummaryVec(prometheus.SummaryOpts{Name: "stet_store_s3_response_bytes", Help: "With as-s3, the sizes of answers."}, labels),
	}
}

// before refuses every call that is not plain S3, and delays the others.
func (c cloudFront) before(objects http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.ContainsFunc(ownParams, r.URL.Query().Has) {
			peer.Refuse(w, "<Error><Code>NotImplemented</Code><Message>with as-s3, the store takes only plain S3 calls</Message></Error>", http.StatusNotImplemented)
			return
		}
		if timers.Sleep(r.Context(), cloudDelay) != nil {
			panic(http.ErrAbortHandler)
		}
		kind := kindOf(r)
		counted := promhttp.InstrumentHandlerResponseSize(c.sent.MustCurryWith(kind), objects)
		promhttp.InstrumentHandlerRequestSize(c.received.MustCurryWith(kind), counted).ServeHTTP(w, r)
	})
}

func kindOf(r *http.Request) prometheus.Labels {
	call := "other"
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if key == "" && r.Method == http.MethodGet {
		call, key = "list", r.URL.Query().Get("prefix")
	} else if slices.Contains([]string{http.MethodGet, http.MethodPut, http.MethodDelete}, r.Method) {
		call = strings.ToLower(r.Method)
	}
	folder, _, _ := strings.Cut(key, "/")
	if !slices.Contains(billedFolders, folder) {
		folder = "other"
	}
	return prometheus.Labels{"call": call, "folder": folder}
}
