package peer

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/roster"
)

// A link is the way to one node.
type link struct {
	to     roster.Member
	stop   context.CancelFunc
	tried  chan struct{} // closed after the first ping
	outbox chan outgoing

	mu   sync.Mutex
	seen liveness
}

type liveness struct {
	heard time.Time
	since time.Time // when the last silence ended; zero until the node has accepted this run
}

func (s liveness) vouched() bool { return !s.since.IsZero() }

func (l *link) state() liveness {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seen
}

func (m *Mesh) answered(l *link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if !m.alive(l.seen) {
		l.seen.since = now
	}
	l.seen.heard = now
}

func (m *Mesh) open(to roster.Member) *link {
	ctx, stop := context.WithCancel(m.ctx)
	l := &link{
		to: to, stop: stop, tried: make(chan struct{}),
		outbox: make(chan outgoing, outboxSize), seen: liveness{heard: time.Now()},
	}
	ping := func() {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout+m.excused())
		defer cancel()
		m.cfg.Ping(ctx, to.ID)
	}
	m.wg.Go(func() {
		ping()
		close(l.tried)
		for timers.Sleep(ctx, pingEvery) == nil {
			ping()
		}
	})
	m.wg.Go(func() { m.pump(ctx, l) })
	return l
}
