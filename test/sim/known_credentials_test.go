//go:build known

package sim

import (
	"testing"
	"time"
)

// The store refuses the worker's credentials by any route, so it has no detour.
func TestKnownAWorkerWithExpiredCredentialsKeepsItsActorsUnsaved(t *testing.T) {
	s := saved(1, 3, 12)
	w := s.Workers[0]
	w.StoreCutUntil = s.now + time.Hour
	s.Run(5 * time.Minute)
	if len(w.Actors()) > 0 || s.Failovers > 0 {
		t.Errorf("it has %v, after %d failovers", w.Actors(), s.Failovers)
	}
}
