package worker

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/node/life"
)

// In a storm, much of the fleet's actors fail over at once, and the store may have lost a zone too. Every
// worker then puts off its routine work there, and takes few heads at a time. See journal/lost-zone.md.

const (
	// stormLasts is for how long the leader's word of one counts.
	stormLasts = 3 * time.Second
	// So many steps read or swap a head at once, and so many ready a writer. Each further one would open a connection.
	stormSteps, stormOpens = 3, 1
)

// A Yielder is a [Host] that can put off its routine work for the store.
type Yielder interface {
	Yield(until time.Time)
}

func (h *realHost) Yield(until time.Time) { h.actors.Yield(until) }

type storm struct {
	steps, opens chan struct{}

	mu   sync.Mutex
	ends time.Time
}

func newStorm() *storm {
	return &storm{steps: make(chan struct{}, stormSteps), opens: make(chan struct{}, stormOpens)}
}

// hearStorm takes the leader's word.
func (w *worker) hearStorm(rages bool) {
	if !rages {
		return
	}
	s, until := w.lives.storm, time.Now().Add(stormLasts)
	s.mu.Lock()
	news := until.Sub(s.ends) > stormLasts/6
	if news {
		s.ends = until
	}
	s.mu.Unlock()
	if host, ok := w.host.(Yielder); ok && news {
		host.Yield(until)
	}
}

// admit returns once a step may begin, or ctx has ended.
func (s *storm) admit(ctx context.Context, step *life.Step) (done func()) {
	s.mu.Lock()
	rages := time.Now().Before(s.ends)
	s.mu.Unlock()
	turns := s.steps
	if step.Kind == life.Open {
		turns = s.opens
	}
	if rages && (step.Kind == life.Read && step.TakesOver || step.Kind == life.Claim || step.Kind == life.Open) {
		select {
		case turns <- struct{}{}:
			return func() { <-turns }
		case <-ctx.Done():
		}
	}
	return func() {}
}
