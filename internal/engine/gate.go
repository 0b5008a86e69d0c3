package engine

import (
	"context"
	"sync"
)

// A gate is a lock that many may enter at once, unless one has shut it. The zero value is open.
// Every wait at it can be given up: a held tree keeps it shut for as long as its holder
// likes, and an actor can keep someone inside.
type gate struct {
	mu              sync.Mutex
	inside, waiting int
	// While it is shut, neither is nil. Each is closed when its name comes true.
	opened, empty chan struct{}
}

func (g *gate) enter(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	opened := g.opened
	if opened == nil {
		g.inside++
		return nil
	}
	g.waiting++
	g.mu.Unlock()
	select {
	case <-opened:
	case <-ctx.Done():
	}
	if g.mu.Lock(); g.opened != opened {
		return nil
	}
	g.waiting--
	return context.Cause(ctx)
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.inside--; g.inside == 0 && g.opened != nil {
		close(g.empty)
	}
}

// shut lets nobody in until open. Its result is closed once everyone has left. Precondition: the gate is open.
func (g *gate) shut() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened, g.empty = make(chan struct{}), make(chan struct{}); g.inside == 0 {
		close(g.empty)
	}
	return g.empty
}

// open lets in all who wait, even if it is shut again at once.
func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.opened)
	g.opened, g.empty, g.inside, g.waiting = nil, nil, g.inside+g.waiting, 0
}
