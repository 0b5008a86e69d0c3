package service

import (
	"context"
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

type emptyIndex struct{ leader.Index }

func (emptyIndex) Load(context.Context) (*index.Contents, error) { return &index.Contents{}, nil }

// Its worker does not answer, and the last cut is ten minutes old.
func TestAnAgeIsRightOrSaysThatItIsAnEstimate(t *testing.T) {
	w1, w2 := heads.Owner{Node: "w1", Lease: "1"}, heads.Owner{Node: "w2", Lease: "1"}
	for name, c := range map[string]struct {
		ahead     time.Duration
		heard     string
		handover  *heads.Owner
		want      time.Duration
		estimated bool
	}{
		"ahead":        {ahead: time.Hour, heard: "w1", want: 10 * time.Minute},
		"right":        {heard: "w1", want: 10 * time.Minute},
		"behind":       {ahead: -time.Hour, heard: "w1", want: 70 * time.Minute},
		"never heard":  {ahead: time.Hour, estimated: true},
		"another's":    {ahead: -time.Hour, heard: "w2", handover: &w2, want: 70 * time.Minute, estimated: true},
		"put to sleep": {ahead: -time.Hour, handover: &heads.Owner{}},
	} {
		repo := snapshot.NewRepo(blobtest.NewMemory())
		h, err := repo.Heads.Create(t.Context(), "a", spec.Actor{Name: "a"}, w1)
		if err != nil {
			t.Fatal(err)
		}
		w, _, err := repo.NewWriter(t.Context(), h)
		if err != nil {
			t.Fatal(err)
		}
		u, err := w.Upload(t.Context(), snapshot.Cut{At: time.Now().Add(c.ahead - 10*time.Minute)})
		if err == nil {
			_, err = w.Commit(t.Context(), u, snapshot.CommitOptions{Handover: c.handover})
		}
		if err != nil {
			t.Fatal(err)
		}
		term, err := leader.New(t.Context(), leader.Config{Index: emptyIndex{}, Repo: repo})
		if err != nil {
			t.Fatal(err)
		}
		a := &v1.Actor{Id: "a"}
		term.Clocks.Hear(c.heard, time.Now().Add(c.ahead).UnixMilli())
		if (describeService{term: term}).addHead(t.Context(), a, placement.View{}); (a.CheckpointAge.AsDuration()-c.want).Abs() > time.Minute || a.CheckpointAgeEstimated != c.estimated {
			t.Errorf("%s: the age is %v, estimated: %v", name, a.CheckpointAge.AsDuration(), a.CheckpointAgeEstimated)
		}
	}
}

func TestALossIsNotShownWhileAFollowersCutMayMakeUpForIt(t *testing.T) {
	repo := snapshot.NewRepo(blobtest.NewMemory())
	h, err := repo.Heads.Create(t.Context(), "a", spec.Actor{Name: "a"}, heads.Owner{Node: "w1", Lease: "1"})
	if err == nil && h.Unrun {
		h, err = repo.Heads.Accept(t.Context(), "a", h.Epoch, h.Owner)
	}
	if err == nil {
		_, err = repo.Heads.ClaimUnheard(t.Context(), h, heads.Owner{Node: "w2", Lease: "1"}, false)
	}
	if err != nil {
		t.Fatal(err)
	}
	term, err := leader.New(t.Context(), leader.Config{Index: emptyIndex{}, Repo: repo})
	if err != nil {
		t.Fatal(err)
	}
	for _, undecided := range []bool{true, false} {
		a := &v1.Actor{Id: "a"}
		describeService{term: term}.addHead(t.Context(), a, placement.View{Undecided: undecided})
		if (a.LastLoss == nil) != undecided {
			t.Errorf("undecided: %t; its last loss is %v", undecided, a.LastLoss)
		}
	}
}
