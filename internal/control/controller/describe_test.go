package controller

import (
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// checkShownAge describes an actor whose worker does not answer, and whose last cut is ten minutes old.
func checkShownAge(t *testing.T, ahead time.Duration, renewed bool, want time.Duration) {
	repo, owner := snapshot.NewRepo(blobtest.NewMemory()), lease.Owner{Node: "w1", Lease: "1"}
	h, err := repo.Create(t.Context(), "a", spec.Actor{Name: "a"}, snapshot.Owner(owner))
	if err != nil {
		t.Fatal(err)
	}
	w, _, err := repo.NewWriter(t.Context(), h)
	if err != nil {
		t.Fatal(err)
	}
	u, err := w.Upload(t.Context(), snapshot.Cut{At: time.Now().Add(ahead - 10*time.Minute)})
	if err == nil {
		_, err = w.Commit(t.Context(), u, snapshot.CommitOptions{})
	}
	if err != nil {
		t.Fatal(err)
	}
	leader := &term{server: &server{repo: repo}, sched: placement.New(0, placement.Config{Index: placement.Index{Leases: []lease.Owner{owner}}})}
	if renewed {
		leader.sched.Renew(0, renewalOf(&v1.RenewRequest{Owner: &v1.Owner{Node: owner.Node, Lease: owner.Lease}, ClockMs: time.Now().Add(ahead).UnixMilli()}))
	}
	a := &v1.Actor{Id: "a"}
	if (describeService{leader}).addHead(t.Context(), a); (a.CheckpointAge.AsDuration() - want).Abs() > time.Minute {
		t.Errorf("with a clock %v ahead, the age is %v", ahead, a.CheckpointAge.AsDuration())
	}
}

func TestAWorkersClockMakesNoCheckpointLookNewer(t *testing.T) {
	checkShownAge(t, time.Hour, true, 10*time.Minute)
	checkShownAge(t, 0, true, 10*time.Minute)
	checkShownAge(t, -time.Hour, true, 70*time.Minute)
}
