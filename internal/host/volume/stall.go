package volume

import (
	"sync"
	"time"
)

// A reader is starved after starvedPeriods of stallPeriod in a row, in each of which it began
// manyMisses reads of missing blocks, or began fewMisses and waited for more than half the time.
const stallPeriod, starvedPeriods, manyMisses, fewMisses = 200 * time.Millisecond, 2, 40, 4

// A reader is slowed if it has waited for a tenth of the last slowedPeriods.
const slowedPeriods = 5

// stalls measures how long reads wait for the base. The zero value is ready, and goroutines may share it.
type stalls struct {
	mu              sync.Mutex
	waiting, misses int
	since           time.Time
	waited          time.Duration
	periods         int
	recent          [slowedPeriods]time.Duration // what each of the last periods waited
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

// waits reports whether a miss is under way.
func (s *stalls) waits() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waiting > 0
}

// starved ends a period.
func (s *stalls) starved(now time.Time) bool {
	s.count(now, 0)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.periods++; s.misses < manyMisses && (s.misses < fewMisses || s.waited <= stallPeriod/2) {
		s.periods = 0
	}
	copy(s.recent[1:], s.recent[:])
	s.recent[0], s.misses, s.waited = s.waited, 0, 0
	return s.periods >= starvedPeriods
}

func (s *stalls) slowed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var sum time.Duration
	for _, waited := range s.recent {
		sum += waited
	}
	return sum > slowedPeriods*stallPeriod/10
}

// hurryWhenStarved starts the load, at full speed, once the reader is starved. It also
// hurries a load that has begun and leaves the reader slowed, as on a distant store.
func (f *fetcher) hurryWhenStarved(load func()) {
	for loading := 0; !f.done.Load(); {
		if f.began.Load() { // The waits of the restore itself do not count.
			loading++
		}
		if time.Sleep(stallPeriod); f.stalls.starved(time.Now()) || loading >= slowedPeriods && f.stalls.slowed() {
			f.hurried.Store(true)
			load()
			return
		}
	}
}
