package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

func (s *Sim) seal(w *Worker) {
	r := s.records[w.Name]
	r.Sealed = true
	s.records[w.Name] = r
}

func TestAChangeOfLeaseStopsNoActorWhoseHeadIsAway(t *testing.T) {
	const outage = time.Minute
	for name, then := range map[string]func(s *Sim, w *Worker){
		"nothing":         func(*Sim, *Worker) {},
		"another restart": func(_ *Sim, w *Worker) { w.Restart() },
		"a new leader":    func(s *Sim, _ *Worker) { s.KillLeader(); s.Run(2 * time.Second); s.Elect(0) },
		"a sealed lease":  func(s *Sim, w *Worker) { s.seal(w); s.Elect(0) },
		"a restart without the store": func(s *Sim, w *Worker) {
			s.StoreDownUntil = s.now + 20*time.Second
			w.Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 5 {
				s := cluster(seed, 3, 9)
				w := s.Workers[0]
				for _, id := range w.Actors()[1:] {
					s.HeadDownUntil[id] = s.now + outage
				}
				w.Restart()
				s.Run(time.Duration(1+seed%10) * time.Second)
				then(s, w)
				s.Run(30 * time.Second)
				for _, id := range w.Actors() {
					if v, _ := s.leader.sched.View(s.now, id); v.State != placement.StateRunning || !slices.Equal(s.Running(id), []string{w.Name}) {
						t.Fatalf("seed %d: %s runs on %v, and is seen as %+v", seed, id, s.Running(id), v)
					}
				}
				s.Run(outage)
				if checkSettled(t, s, seed); s.Freezes+s.Failovers > 0 {
					t.Fatalf("seed %d: %d freezes and %d failovers", seed, s.Freezes, s.Failovers)
				}
			}
		})
	}
}

// Only the worker lacks the head, so the leader could give the actor away at any time.
func TestAKeptActorNeverRunsTwice(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := cluster(seed, 3, 9)
		if *seeds == 1 {
			s.Trace = t.Output()
		}
		chaosWith(t, seed, s, func(s *Sim, r *rand.Rand, actors *int) {
			w, until := s.Workers[r.IntN(len(s.Workers))], s.now+time.Duration(r.Int64N(int64(25*time.Second)))
			switch r.IntN(12) {
			case 0:
				s.HeadDownUntil[fmt.Sprint("a", r.IntN(*actors))] = until
			case 1:
				s.seal(w)
			case 2, 3:
				w.HeadsCutUntil = until
				w.Restart()
			default:
				disturb(s, r, actors)
			}
		})
		checkSettled(t, s, seed)
	}
}
