package peer

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file keeps a node's pings to a rate that does not grow with the store. The few nodes that are near are pinged all the time.
// The others are pinged in turn, and whenever there is cause; each counts as alive until it leaves a call unanswered.

// A node that is not near is pinged again after a quarter of its silence, up to slowestRetry.
const slowestRetry = 30 * time.Second

// A link is the way to one node.
type link struct {
	to     roster.Member
	ctx    context.Context
	stop   context.CancelFunc
	tried  chan struct{} // closed after the first ping
	outbox chan outgoing
	// Pings have a channel of their own, so that they wait behind nothing.
	pings, calls channel
	// hastened asks for a ping, and expecting says that an answer has become due.
	hastened, expecting chan struct{}

	mu   sync.Mutex
	seen liveness
}

type liveness struct {
	heard time.Time
	since time.Time // when the last silence ended; zero until the node has accepted this run
	// due is since when the node owes an answer, as one that is near always does, or zero.
	due  time.Time
	near bool
}

func (s liveness) vouched() bool { return !s.since.IsZero() }

func (l *link) state() liveness {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seen
}

// expect starts the node's silence, unless it has begun.
func (l *link) expect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seen.due.IsZero() {
		l.seen.due = time.Now()
		chans.Signal(l.expecting)
	}
}

func (m *Mesh) answered(l *link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if !m.alive(l.seen) {
		l.seen.since = now
	}
	if l.seen.heard, l.seen.due = now, now; !l.seen.near {
		l.seen.due = time.Time{}
	}
}

// SetNear names the nodes that are pinged several times a second.
func (m *Mesh) SetNear(nodes []roster.NodeID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.near
	m.near = nodes
	for _, node := range slices.Concat(old, nodes) {
		if l := m.links[node]; l != nil {
			l.mu.Lock()
			l.seen.near = slices.Contains(nodes, node)
			l.mu.Unlock()
			l.expect()
			chans.Signal(l.hastened)
		}
	}
}

// Near returns what [Mesh.SetNear] was last given.
func (m *Mesh) Near() []roster.NodeID {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.near
}

// Hasten has a node pinged as soon as if it were near, once.
func (m *Mesh) Hasten(node roster.NodeID) {
	if l := m.link(node); l != nil {
		chans.Signal(l.hastened)
	}
}

// pingInTurn hastens one node after another of those that are not near, in random order.
func (m *Mesh) pingInTurn() {
	var turn []roster.NodeID
	for timers.Sleep(m.ctx, timers.UntilBeat(pingEvery)) == nil {
		if len(turn) == 0 {
			m.mu.RLock()
			turn = slices.DeleteFunc(slices.Collect(maps.Keys(m.links)), func(node roster.NodeID) bool { return slices.Contains(m.near, node) })
			m.mu.RUnlock()
			rand.Shuffle(len(turn), func(i, j int) { turn[i], turn[j] = turn[j], turn[i] })
		}
		if len(turn) > 0 {
			m.Hasten(turn[0])
			turn = turn[1:]
		}
	}
}

func (m *Mesh) open(to roster.Member) *link {
	ctx, stop := context.WithCancel(m.ctx)
	now := time.Now()
	l := &link{
		to: to, ctx: ctx, stop: stop, tried: make(chan struct{}), hastened: make(chan struct{}, 1), expecting: make(chan struct{}, 1),
		outbox: make(chan outgoing, outboxSize), seen: liveness{heard: now, due: now, near: slices.Contains(m.near, to.ID)},
	}
	m.wg.Go(func() {
		m.Ping(ctx, to.ID)
		close(l.tried)
		for timers.Sleep(ctx, timers.UntilBeat(pingEvery)) == nil {
			if l.awaitCause(ctx) {
				m.Ping(ctx, to.ID)
			}
		}
	})
	m.wg.Go(func() { m.pump(ctx, l) })
	return l
}

// Ping pings a node now, and waits for that.
func (m *Mesh) Ping(ctx context.Context, node roster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout+m.excused())
	defer cancel()
	m.cfg.Ping(context.WithValue(ctx, pingKey{}, true), node)
}

type pingKey struct{}

// awaitCause returns true once the node is to be pinged, or false if it is too early to tell.
func (l *link) awaitCause(ctx context.Context) bool {
	s := l.state()
	if s.near {
		return true
	}
	var overdue <-chan time.Time
	if !s.due.IsZero() {
		overdue = time.After(min(time.Since(s.due)/4, slowestRetry))
	}
	select {
	case <-l.hastened:
		return true
	case <-overdue:
		return l.state().due.Equal(s.due)
	case <-l.expecting:
	case <-ctx.Done():
	}
	return false
}
