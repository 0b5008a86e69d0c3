package leader

import (
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
)

func TestAnActorWhoseHeadIsMendedDuringALookupIsNotMissed(t *testing.T) {
	open := make(chan struct{})
	close(open)
	leader := &Term{
		start: time.Now(), warm: open, usable: open, indexed: open, queued: make(chan struct{}, 1),
		sched: placement.New(0, placement.Config{}), Heads: &Heads{},
	}
	answerRead := func(now time.Duration, r placement.Result) {
		read := leader.sched.Ready(now).Commands[0]
		leader.sched.Done(now, read.ID, read.Token, r)
	}
	leader.sched.Discover("id")
	leader.Heads.damagedNames.Store("id", "a")
	answerRead(0, placement.Result{Outcome: placement.Failed})

	go func() {
		<-leader.queued // The lookup has found no record, and waits for the index.
		leader.look(func(time.Duration) {
			answerRead(time.Hour, placement.Result{Outcome: placement.Done, Head: &placement.Head{Phase: placement.Suspended, Spec: spec.Actor{Name: "a"}}})
			leader.sched.Ready(time.Hour)
			close(leader.next.synced)
		})
	}()
	if _, err := leader.Lookup(t.Context(), "a"); !errors.Is(err, DamagedActor{"id", "a"}) {
		t.Errorf("the first lookup gets %v", err)
	}
	if v, ok := leader.Actor("id"); !ok || v.Spec.Name != "a" {
		t.Error("it has got no record")
	}
}
