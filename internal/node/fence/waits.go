package fence

import (
	"context"
	"path/filepath"
	"time"

	"github.com/stet-run/stet/internal/engine/tracee"
)

const (
	// mendLimit bounds the mending of an actor's waits, and mendPatience how long that holds up its thaw.
	mendLimit, mendPatience = 30 * time.Second, 100 * time.Millisecond
)

// A mending hides a freeze from the waits that it has failed, beside the watchdog's loop.
type mending struct {
	cancel func()
	done   chan struct{}
}

// mendings has one for each actor that the watchdog has frozen.
type mendings map[digest]mending

// begin starts one for an actor that has been told to freeze, unless it has one.
func (all mendings) begin(e *entry) {
	if _, begun := all[e.Actor]; begun {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), mendLimit)
	m, cgroup := mending{cancel, make(chan struct{})}, filepath.Dir(e.freezer())
	all[e.Actor] = m
	go func() {
		defer close(m.done)
		tracee.MendFrozen(ctx, threadsOf(cgroup))
	}()
}

// end ends an actor's, if it has one. It gives that until a time on the clock of Now to finish.
func (all mendings) end(actor digest, until time.Duration) {
	m, begun := all[actor]
	if !begun {
		return
	}
	select {
	case <-m.done:
	case <-time.After(until - Now()):
	}
	m.cancel()
	delete(all, actor)
}
