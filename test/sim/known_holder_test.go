//go:build known

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

func TestKnownAFollowerThatStallsBeyondItsLeaseLosesItsCut(t *testing.T) {
	s, owner, holder := streaming(1)
	s.Run(time.Second)
	owner.Kill()
	holder.Pause(lease.TTL + 2*time.Second)
	s.Run(time.Minute)
	if s.Adoptions != 1 {
		t.Errorf("the cut that %s had is lost", holder.Name)
	}
}

func TestKnownALostIndexForgetsWhoHoldsACut(t *testing.T) {
	s, owner, holder := streaming(1)
	s.Run(time.Second)
	owner.Kill()
	holder.Memory = ActorMemory / 2 // The holder is then not chosen to run the actor.
	s.LoseIndex()
	s.Elect(0)
	s.Run(2 * time.Minute)
	if len(s.Running("a0")) == 1 && s.Adoptions != 1 {
		t.Errorf("the cut that %s had is lost", holder.Name)
	}
}

func TestKnownAStoreThatFlapsCanCostAFollowersCut(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 3))
		s, owner, holder := streaming(seed)
		s.Run(time.Second)
		owner.Kill()
		holderRoles[seed%4](s, holder)
		for range 8 {
			outage := between(r, time.Second, 12*time.Second)
			s.StoreDownUntil = s.now + outage
			s.Run(outage + between(r, 50*time.Millisecond, 2*time.Second))
		}
		s.Run(time.Minute)
		if s.Adoptions != 1 {
			t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
		}
	}
}
