package volume

import (
	"sync"
	"time"
)

// A reader is starved after starvedPeriods of stallPeriod in a row, in each of which it began
// manyMisses reads of missing blocks, or began fewMisses and waited for more than half the time.
const stallPeriod, starvedPeriods, manyMisses, fewMisses = 200 * time.Millisecond, 2, 40, 4

// stalls measures how long reads wait for the base. The zero value is ready, and goroutines may share it.
type stalls struct {
	mu              sync.Mutex
	waiting, misses int
	since           time.Time
	waited          time.Duration
	periods         int
}

// count notes that a miss begins, with 1, or ends, with -1.
func (s *stalls) count(now time.Time, by int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting > 0 {
		s.waited += now.Sub(s.since)
	}
	s.since, s.waiting, s.misses = now, s.waiting+by, s.misses+max(by, 0)
}

// starved ends a period.
func (s *stalls) starved(now time.Time) bool {
	s.count(now, 0)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.periods++; s.misses < manyMisses && (s.misses < fewMisses || s.waited <= stallPeriod/2) {
		s.periods = 0
	}
	s.misses, s.waited = 0, 0
	return s.periods >= starvedPeriods
}

// hurryWhenStarved starts the load, at full speed, once the reader is starved.
func (f *fetcher) hurryWhenStarved(load func()) {
	for !f.done.Load() {
		if time.Sleep(stallPeriod); f.stalls.starved(time.Now()) {
			f.hurried.Store(true)
			load()
			return
		}
	}
}
