package leader

import (
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/control/placement"
)

var (
	actorsMetric       = monitor.New("stet_actors", "Actors in each state. Only the leader reports it.", "state")
	unrestorableMetric = monitor.New("stet_actors_unrestorable", "Actors that should run, and whose restores keep failing. Only the leader reports it.")
	versionMetric      = monitor.New("stet_cluster_version", "The highest version that all nodes have had at once. Only the leader reports it.")
	workersMetric      = monitor.New("stet_workers", "Workers in each state. Only the leader reports it.", "state")
	wantedMetric       = monitor.New("stet_workers_wanted", "How many workers there should be, for an autoscaler. Only the leader reports it.")
	missingMetric      = monitor.New("stet_memory_missing_bytes", "Memory of the actors for which no worker has been found. Only the leader reports it.")
	zoneMetric         = monitor.New("stet_zone_memory_missing_bytes", "Memory that would be missing if the zone were lost. Only the leader reports it.", "zone")
)

// ReadMetrics counts the actors and workers, once those have reported.
func (t *Term) ReadMetrics(report monitor.Report) {
	if !chans.IsClosed(t.warm) {
		return
	}
	actors, workers := map[placement.State]float64{placement.StateRunning: 0, placement.StatePending: 0}, map[string]float64{"ready": 0, "down": 0}
	var version, unrestorable, wanted float64
	var short placement.Shortage
	t.look(func(now time.Duration) {
		version, short = float64(t.sched.Version()), t.sched.Shortage(now)
		unrestorable, wanted = float64(t.sched.Unrestorable()), float64(t.sched.Wanted(now))
		for state, count := range t.sched.Census(now) {
			actors[state] = float64(count)
		}
		for _, name := range t.sched.Nodes() {
			v, _ := t.sched.Node(now, name)
			workers[v.State]++
		}
	})
	report(versionMetric, version)
	report(unrestorableMetric, unrestorable)
	report(wantedMetric, wanted)
	report(missingMetric, float64(short.Pending))
	for zone, missing := range short.Zones {
		report(zoneMetric, float64(missing), zone)
	}
	for state, count := range actors {
		report(actorsMetric, count, string(state))
	}
	for state, count := range workers {
		report(workersMetric, count, state)
	}
}
