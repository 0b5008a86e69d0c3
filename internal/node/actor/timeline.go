package actor

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/node/save"
)

// A cut that is replaced only after oldCut is logged, with the last mostSpans of what has happened since it was taken.
const oldCut, mostSpans = 5 * time.Second, 24

const shortestSpan = 50 * time.Millisecond

// A timeline tells why an instance's newest cut off its worker has grown old. Goroutines may share it, and its lock is a leaf.
type timeline struct {
	mu sync.Mutex
	// safe is the instant of that cut, or zero before the instance's first span.
	safe  time.Time
	spans []span
}

type span struct {
	what       string
	began, end time.Time
}

// add records something that ends now.
func (t *timeline) add(began time.Time, what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.safe.IsZero() {
		t.safe = began
	}
	t.spans = append(t.spans[max(0, len(t.spans)+1-mostSpans):], span{what, began, time.Now()})
}

// advance says that the follower or the store has the actor as of an instant. It returns the age that the cut before has reached, and what has happened meanwhile if that is old.
func (t *timeline) advance(at time.Time) (age time.Duration, spans []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !at.After(t.safe) {
		return 0, nil
	}
	if age = time.Since(t.safe); age >= oldCut {
		for _, s := range t.spans {
			spans = append(spans, fmt.Sprintf("%.1f-%.1f %s", s.began.Sub(t.safe).Seconds(), s.end.Sub(t.safe).Seconds(), s.what))
		}
	}
	t.safe, t.spans = at, slices.DeleteFunc(t.spans, func(s span) bool { return s.end.Before(at) })
	return age, spans
}

// timed returns a run that also records its step, unless that is quick and succeeds.
func (in *saver) timed(s *save.Step, run func() save.Result) func() save.Result {
	return func() save.Result {
		began := time.Now()
		r := run()
		switch bytes := r.Size + r.Stats.StoredBytes; {
		case r.Err != nil:
			in.timeline.add(began, fmt.Sprintf("%s failed: %.80v", s.Kind, r.Err))
		case bytes > 0:
			in.timeline.add(began, fmt.Sprintf("%s %d MB", s.Kind, bytes/1e6))
		case time.Since(began) >= shortestSpan && s.Lent:
			in.timeline.add(began, "lent "+string(s.Kind))
		case time.Since(began) >= shortestSpan:
			in.timeline.add(began, string(s.Kind))
		}
		return r
	}
}

// noteSafe says that the follower or the store has the cut of that instant.
func (in *saver) noteSafe(at time.Time) {
	if age, spans := in.timeline.advance(at); spans != nil && in.record.Spec.Sooner && in.feed.Followed() {
		slog.Info("a cut grew old", "actor", in.record.Spec.Name, "age", round(age), "seconds", spans)
	}
}
