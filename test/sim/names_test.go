package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

func TestANamesakeEndsNoLiveLease(t *testing.T) {
	for name, fault := range map[string]func(*Sim, *Worker){
		"no fault":                     func(*Sim, *Worker) {},
		"cut off from the store":       func(s *Sim, w *Worker) { w.StoreCutUntil = s.now + 20*time.Second },
		"cut off from the controllers": func(s *Sim, w *Worker) { w.ControllersCutUntil = s.now + 20*time.Second },
		"a change of leader":           func(s *Sim, _ *Worker) { s.KillLeader(); s.Run(10 * time.Second); s.Elect(0) },
		"a restart":                    func(s *Sim, w *Worker) { w.Stop(); s.Run(8 * time.Second); w.Restart() },
	} {
		for seed := range *seeds / 5 {
			s := cluster(seed, 3, 9)
			w := s.Workers[0]
			actors, other := w.Actors(), w.AddNamesake()
			s.Run(time.Duration(seed) * 100 * time.Millisecond % time.Second)
			fault(s, w)
			s.Run(time.Minute)
			if checkSettled(t, s, seed); other.Up() || s.Failovers > 0 || !slices.Equal(w.Actors(), actors) {
				t.Fatalf("%s, seed %d: the namesake is up: %v, after %d failovers", name, seed, other.Up(), s.Failovers)
			}
		}
	}
}

// Failovers are limited in rate, but a machine that is back shows that the last one of its name is gone.
func TestRebootedWorkersAreSoonBack(t *testing.T) {
	for _, lostIndex := range []bool{false, true} {
		s := cluster(1, 60, 60)
		if lostIndex {
			s.LoseIndex()
			s.Elect(0)
		}
		for _, w := range s.Workers {
			w.Reboot()
		}
		s.Run(2 * lease.TTL)
		for _, w := range s.Workers {
			if w.run.lease == "" || !w.Up() {
				t.Fatalf("%s has no lease; the index is lost: %v", w.Name, lostIndex)
			}
		}
		s.Run(20 * time.Second)
		checkSettled(t, s, 1)
	}
}

func TestRandomFaultsWithRebootsAndPlannedRestarts(t *testing.T) {
	for seed := range *seeds {
		chaosWith(t, seed, cluster(seed, 5, 15), func(s *Sim, r *rand.Rand, actors *int) {
			switch w := s.Workers[r.IntN(len(s.Workers))]; r.IntN(12) {
			case 0:
				w.Reboot()
			case 1:
				w.Stop()
				s.Run(time.Duration(r.Int64N(int64(2 * lease.RestartGrace))))
				w.Restart()
			default:
				disturb(s, r, actors)
			}
		})
	}
}
