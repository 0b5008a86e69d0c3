package mounts

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Collector removes each directory in [sandbox.TmpfsDirs] once its last mount has ended, of which the kernel tells nobody.
// It looks only while there are such directories. Goroutines may share it.
type Collector struct {
	sb   *sandbox.Sandbox
	wake chan struct{}
	// adding is held while a new directory has no mount yet.
	adding sync.Mutex
}

// NewCollector returns one that does nothing before [Collector.Wake].
func NewCollector(sb *sandbox.Sandbox) *Collector {
	return &Collector{sb: sb, wake: make(chan struct{}, 1)}
}

// Wake has c look. The actor must have all the mounts that it is to have: a restore may not follow.
func (c *Collector) Wake() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Add calls a function that makes a directory and its first mount.
func (c *Collector) Add(create func() error) error {
	defer c.Wake()
	c.adding.Lock()
	defer c.adding.Unlock()
	return create()
}

// Run works until ctx ends. It uses the volume only in short steps, which betweenPauses runs, so that no cut names a file that its volume lacks.
func (c *Collector) Run(ctx context.Context, betweenPauses func(step func() error) error) {
	// A look takes at most one part in lookShare of the time.
	const every, lookShare = 500 * time.Millisecond, 20
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		case <-again:
		}
		var names, unused []string
		var took time.Duration
		err := betweenPauses(func() (err error) {
			began := time.Now()
			names, unused, err = c.look()
			took = time.Since(began)
			return err
		})
		if again = nil; err != nil || len(names) > 0 {
			again = time.After(every)
		}
		c.remove(ctx, unused, betweenPauses)
		_ = timers.Sleep(ctx, lookShare*took) // The loop ends with ctx.
	}
}

func (c *Collector) look() (names, unused []string, err error) {
	c.adding.Lock()
	names, err = c.sb.ListTmpfsDirs()
	c.adding.Unlock()
	if len(names) > 0 {
		unused, err = UnusedTmpfsDirs(c.sb, names)
	}
	return names, unused, err
}

func (c *Collector) remove(ctx context.Context, names []string, betweenPauses func(step func() error) error) {
	for _, name := range names {
		var err error
		for gone := false; !gone && err == nil; {
			err = betweenPauses(func() (err error) { gone, err = c.sb.ShrinkTmpfsDir(name); return err })
		}
		if err != nil && ctx.Err() == nil {
			slog.Debug("the files of an ended tmpfs stay for now", "error", err)
		}
	}
}
