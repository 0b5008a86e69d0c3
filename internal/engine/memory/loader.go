package memory

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/engine/parallel"
)

// A Loader brings in anonymous memory while its processes run: each page when it is first
// touched, and all others in the background. Goroutines may share it.
//
// One rule keeps that right: a saved page is installed exactly once, before anything can
// unmap, move, discard or inherit it. So the caller runs the processes under [Loader.Admit]
// until Done, and then calls [Tracker.Adopt]. It also keeps the [Loader.Userfaults] open in
// a process that ends with them, so that they wait and never see zeros if the caller dies.
type Loader struct {
	least   uint64
	ctx     context.Context // Ends at Close, or with the first failure.
	fail    context.CancelCauseFunc
	passing func(error) bool
	hurried context.Context
	hurry   context.CancelFunc
	work    sync.WaitGroup
	done    chan struct{}
	err     error // Set before done is closed.

	mu     sync.Mutex
	spaces map[pidns.HostPID]*lazySpace // by the host pid of each of its processes
	all    []*lazySpace
}

// NewLoader returns a loader that works until ctx ends, and takes the address spaces that
// have at least so many bytes for it. It repeats, without end, each fetch whose error is passing.
func NewLoader(ctx context.Context, least uint64, passing func(error) bool) *Loader {
	l := &Loader{least: least, passing: passing, done: make(chan struct{}), spaces: map[pidns.HostPID]*lazySpace{}}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	l.hurried, l.hurry = context.WithCancel(context.Background())
	return l
}

// Userfaults returns the loader's descriptors, which stay its own. With none, it has nothing to load.
func (l *Loader) Userfaults() (fds []int) {
	for _, s := range l.all {
		fds = append(fds, int(s.uffd))
	}
	return fds
}

// Start begins the load in the background: the working sets at once and at full width, and the rest once turn returns, unless that
// is nil. Until someone waits for the load, first and gently adapt the contexts of those two. Then turn's context ends.
func (l *Loader) Start(turn func(context.Context) (done func()), first, gently func(context.Context) context.Context) {
	l.work.Go(func() {
		defer close(l.done)
		calm, cancel := context.WithCancel(l.ctx)
		defer cancel()
		defer context.AfterFunc(l.hurried, cancel)()
		rest := gently(calm)
		_ = parallel.All(len(l.all), func(i int) error {
			l.all[i].need(page.WithWidth(first(calm), math.MaxInt), l.all[i].space.recent.ranges()...)
			return nil
		})
		if turn != nil {
			defer turn(calm)()
		}
		for _, s := range l.all {
			_ = s.need(rest, everywhere) || s.need(l.ctx, everywhere)
		}
		l.err = context.Cause(l.ctx)
	})
}

// Hurry tells the loader that someone waits for it. Until then it leaves processors and bandwidth to faults.
func (l *Loader) Hurry() { l.hurry() }

// Done is closed once every page is loaded or the load has failed.
func (l *Loader) Done() <-chan struct{} { return l.done }

// Err returns why the load has failed, after Done.
func (l *Loader) Err() error { return l.err }

// Stop ends the serving of faults. It returns once no page is on its way.
func (l *Loader) Stop() { l.Fail(errors.New("the load was given up")) }

// Fail is Stop for a cause.
func (l *Loader) Fail(cause error) {
	l.fail(cause)
	l.work.Wait()
}

// OnFailure calls f, on a goroutine of its own, once faults are served no more. Unwatch prevents that, or else returns what f is given.
func (l *Loader) OnFailure(f func(cause error)) (unwatch func() error) {
	stop := context.AfterFunc(l.ctx, func() { f(context.Cause(l.ctx)) })
	return func() error {
		if stop() {
			return nil
		}
		return context.Cause(l.ctx)
	}
}

// Close is Stop, and closes the loader's descriptors.
func (l *Loader) Close() {
	l.Stop()
	for _, s := range l.all {
		s.close()
	}
}

// need loads the saved pages in the sorted ranges, and reports whether it could before ctx ended.
func (s *lazySpace) need(ctx context.Context, rs ...page.Range) bool {
	err := retry.Do(ctx, 20*time.Millisecond, time.Second, func() error {
		want := s.missing(rs...)
		if len(want) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		install := s.installUnasked
		if rs[0] != everywhere {
			want, install = s.content.Together(want), s.install
		}
		err := s.content.Load(ctx, want, install)
		if err != nil && ctx.Err() == nil && !s.loader.passing(err) {
			s.loader.fail(err)
		}
		if err == nil && len(s.missing(rs...)) > 0 {
			return errors.New("pages are still missing")
		}
		return err
	})
	return err == nil
}
