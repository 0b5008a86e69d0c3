//go:build known

package sim

import (
	"testing"
	"time"
)

func TestKnownAnActorThatCrawlsGoesBackWithoutADeath(t *testing.T) {
	s := saved(1, 3, 12)
	dead, before := s.Workers[2], epochs(s)
	lost := len(dead.Actors())
	s.Workers[0].Crawls = true
	dead.Kill()
	if s.Run(10 * time.Minute); epochs(s)-before > lost {
		t.Errorf("%d actors have had %d new instances", lost, epochs(s)-before)
	}
}

func TestKnownAnEndThatHangsOnAWorkerWithoutTheStoreIsWaitedFor(t *testing.T) {
	s := saved(1, 3, 12)
	w := s.Workers[0]
	id := w.Actors()[0]
	w.EndsHungUntil, w.StoreCutUntil = s.now+time.Hour, s.now+time.Hour
	s.Run(20 * time.Second)
	w.Break(id)
	if s.Run(5 * time.Minute); away(s, []string{id}, w) == 0 {
		t.Errorf("%s does not run after five minutes", id)
	}
}
