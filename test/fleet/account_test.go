package main

import (
	"maps"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
)

func TestEachSecondOfAFailoverGoesToWhatWasSaturated(t *testing.T) {
	died := time.Unix(1000, 0)
	all := []reading{{At: died}}
	for _, step := range []reading{{Busy: 8}, {Busy: 8}, {Idle: 8, Received: 90}, {Idle: 8, DiskBusy: 1}, {Idle: 8}, {Idle: 8}, {Busy: 8}} {
		r := all[len(all)-1]
		all = append(all, reading{
			At: r.At.Add(time.Second), Busy: r.Busy + step.Busy, Idle: r.Idle + step.Idle,
			Received: r.Received + step.Received, DiskBusy: r.DiskBusy + step.DiskBusy,
		})
	}
	a := account{machines: map[string][]reading{"worker-2": all}, linkRate: 100}
	got := a.spent(bench.Failover{To: "worker-2", Died: died, Noticed: 1, Ran: 5, Back: 5, Heard: 5.5})
	want := map[string]float64{forLease: 1, computing: 1, sending: 1, onDisk: 1, forOthers: 1, forCommit: 0.5}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
