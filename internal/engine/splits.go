package engine

import (
	"log/slog"
	"sync"
	"time"
)

// worthLogging is the shortest pause whose splits are logged.
const worthLogging = 50 * time.Millisecond

// splits note when each part of a pause has ended. Goroutines may share them.
type splits struct {
	mu    sync.Mutex
	names []string
	ends  []time.Time
}

func (s *splits) note(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names, s.ends = append(s.names, name), append(s.ends, time.Now())
}

// log explains a long pause that has just ended with err.
func (s *splits) log(actor string, began time.Time, err error) {
	if time.Since(began) < worthLogging {
		return
	}
	s.note("released")
	args := []any{"actor", actor}
	for i, name := range s.names {
		args = append(args, name, s.ends[i].Sub(began).Round(time.Millisecond))
	}
	slog.Info("long pause", append(args, "error", err)...)
}
