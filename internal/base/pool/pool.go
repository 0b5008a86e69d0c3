// Package pool reuses large values, such as buffers and compressors.
//
// A sync.Pool keeps a value for each processor and drops them at collections. With many
// processors and a collector that runs often, most uses then allocate.
package pool

import (
	"slices"
	"sync"
	"time"
)

// idleLife is about how long a pool keeps a value that nobody takes.
const idleLife = 10 * time.Second

// A Pool hands out the value that was put back last. The zero Pool makes zero values, and goroutines may share it.
type Pool[T any] struct {
	// New, if not nil, makes a value.
	New func() *T
	// Drop, if not nil, is given each value that the pool gives up. No lock is held meanwhile.
	Drop func(*T)

	mu   sync.Mutex
	free []*T
	// unused counts the first of those, which have been free since the last trim.
	unused   int
	trimming bool
}

// Get returns a value in the state that its last user left it.
func (p *Pool[T]) Get() *T {
	if v := p.take(); v != nil {
		return v
	}
	if p.New != nil {
		return p.New()
	}
	return new(T)
}

func (p *Pool[T]) take() *T {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := len(p.free) - 1
	if n < 0 {
		return nil
	}
	v := p.free[n]
	p.free, p.unused = slices.Delete(p.free, n, n+1), min(p.unused, n)
	return v
}

// Put gives a value back.
func (p *Pool[T]) Put(v *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, v)
	p.trimLaterLocked()
}

func (p *Pool[T]) trimLaterLocked() {
	if !p.trimming && len(p.free) > 0 {
		p.trimming, p.unused = true, len(p.free)
		time.AfterFunc(idleLife, p.trim)
	}
}

func (p *Pool[T]) trim() {
	p.mu.Lock()
	unused := slices.Clone(p.free[:p.unused])
	p.free, p.trimming = slices.Delete(p.free, 0, p.unused), false
	p.trimLaterLocked()
	p.mu.Unlock()
	p.drop(unused)
}

// Empty gives up all values at once.
func (p *Pool[T]) Empty() {
	p.mu.Lock()
	all := p.free
	p.free, p.unused = nil, 0
	p.mu.Unlock()
	p.drop(all)
}

func (p *Pool[T]) drop(values []*T) {
	if p.Drop == nil {
		return
	}
	for _, v := range values {
		p.Drop(v)
	}
}
