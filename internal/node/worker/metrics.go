package worker

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/node/life"
)

func actorMetric(name, help string) monitor.Metric {
	return monitor.New("stet_actor_"+name, help, "actor", "id")
}

var (
	ageMetric        = actorMetric("checkpoint_age_seconds", "Age of the last committed cut or, before the first, of the instance.")
	followerMetric   = actorMetric("follower_age_seconds", "Age of the provisional cut that its follower has, if that is newer than the last committed one.")
	sentMetric       = actorMetric("follower_bytes_total", "Bytes sent to its followers.")
	intervalMetric   = actorMetric("checkpoint_interval_seconds", "Time wanted between checkpoints; 0 if only on request.")
	blockedMetric    = actorMetric("checkpoint_blocked", "1 if the last checkpoint failed, the present one is stalled, or the actor cannot get its pages.")
	lossMetric       = actorMetric("last_loss_timestamp_seconds", "When it was last rolled back unasked, if ever.")
	generationMetric = actorMetric("generation", "The last committed generation.")
	epochMetric      = actorMetric("epoch", "Rises with each new instance.")
	commitsMetric    = actorMetric("checkpoints_total", "Committed checkpoints.")
	failuresMetric   = actorMetric("checkpoint_failures_total", "Failed checkpoints.")
	lastPauseMetric  = actorMetric("last_pause_seconds", "Pause of the last committed checkpoint.")
	maxPauseMetric   = actorMetric("max_pause_seconds", "Longest pause of a committed checkpoint.")
	changedMetric    = actorMetric("changed_bytes_total", "Bytes of its cuts, before compression.")
	uploadedMetric   = actorMetric("uploaded_bytes_total", "Bytes committed, as stored.")
	memoryMetric     = actorMetric("memory_bytes", "Memory charged to the actor.")
	swappedMetric    = actorMetric("swapped_bytes", "The part of its memory that is in swap.")
	stagedMetric     = actorMetric("staged_bytes", "Memory of the worker that holds the actor's changed pages.")
	cpuMetric        = actorMetric("cpu_seconds_total", "Processor time of the actor.")

	instancesMetric = monitor.New("stet_worker_instances", "Instances in each state of their life.", "state")
	storeAwayMetric = monitor.New("stet_worker_store_unreachable", "1 if the worker's last read of the store failed.")
	stalledMetric   = monitor.New("stet_worker_disk_stalled_seconds", "For how long its disk has finished no write; 0 under 5 s.")
	expiryMetric    = monitor.New("stet_worker_certificate_expiry_timestamp_seconds", "When its certificate ends, unless it is renewed.")
	crossedMetric   = monitor.New("stet_worker_cross_zone_bytes_total", "Bytes of cuts and moves that workers of other zones have sent it.")
	freeMetric      = monitor.New("stet_worker_memory_free_bytes", "Memory left for further actors.")
)

func newPauses() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "stet_worker_pause_seconds", Help: "Pauses of committed checkpoints, at most one a second for each actor.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
	})
}

func newHolds() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "stet_worker_send_hold_seconds", Help: "Waits of actors' sends for a cut of their own.", Buckets: []float64{.01, .025, .05, .1, .25},
	}, []string{"outcome"})
}

func (w statusService) readMetrics(report monitor.Report) {
	report(storeAwayMetric, monitor.Bool(w.storeAway.Load()))
	report(stalledMetric, w.health.Load().stalled.Seconds())
	report(expiryMetric, float64(w.Identity.Expires().Unix()))
	report(crossedMetric, float64(w.crossed.Load()))
	report(freeMetric, float64(w.memory.Load().free))
	w.mu.Lock()
	census := w.lives.node.Census()
	w.mu.Unlock()
	for state := life.Starting; state <= life.Ending; state++ {
		report(instancesMetric, float64(census[state]), state.String())
	}
	for _, r := range w.all() {
		if r.ctx.Err() != nil {
			continue
		}
		s, spec := w.status(r), r.Spec()
		name := address.PublicName(spec.Name)
		if loss := r.lastLoss.Load(); loss != nil {
			report(lossMetric, float64(loss.Time.Seconds), name, r.ID())
		}
		if w.shows(r) {
			report(ageMetric, max(0, time.Since(cmp.Or(s.CutAt, time.Now())).Seconds()), name, r.ID())
		}
		if !s.FollowerAt.IsZero() {
			report(followerMetric, max(0, time.Since(s.FollowerAt).Seconds()), name, r.ID())
		}
		if r.described.Load() { // Otherwise it has outlived the last worker, and its head is yet to be read.
			report(generationMetric, float64(s.Generation), name, r.ID())
		}
		for metric, value := range map[monitor.Metric]float64{
			intervalMetric: max(0, spec.Interval.Seconds()),
			blockedMetric:  monitor.Bool(s.LastError != ""), epochMetric: float64(s.Epoch),
			commitsMetric: float64(s.Checkpoints), failuresMetric: float64(s.Failed),
			lastPauseMetric: s.LastPause.Seconds(), maxPauseMetric: s.MaxPause.Seconds(),
			changedMetric: float64(s.ChangedBytes), uploadedMetric: float64(s.StoredBytes), sentMetric: float64(s.FollowerBytes),
			memoryMetric: float64(s.Memory), swappedMetric: float64(s.Swapped), stagedMetric: float64(s.Staged), cpuMetric: s.CPUTime.Seconds(),
		} {
			report(metric, value, name, r.ID())
		}
	}
}

// monitor adds to mux all that tells how the worker and its actors are doing.
func (w statusService) monitor(mux *http.ServeMux) {
	monitor.Register(mux, w.pauses, w.holds, monitor.Reading(w.readMetrics))
	monitor.RegisterHealth(mux, func() error {
		switch {
		case !w.currentTenure().live():
			return errors.New("it holds no lease")
		case w.leaving.Load():
			return errors.New("its host is going away")
		case w.storeAway.Load():
			return errors.New("it cannot reach the store")
		}
		return w.health.Load().err()
	})
	path, overview := stetv1connect.NewOverviewServiceHandler(w)
	mux.Handle(path, rpc.Only(overview, pki.Controller))
}
