package actor

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// A trialSource has the pages of a cut, with zeros for those of shared memory and of tmpfs files. A restore only copies these.
type trialSource struct {
	page.Source
	storeWatch
}

func (s trialSource) Space(name string) page.Space {
	space := s.Source.Space(name)
	if strings.HasPrefix(name, "shm/") || strings.HasPrefix(name, "tmpfs/") {
		return page.NewOverlay(nil, []page.Change{{Space: name, Reset: true, Written: space.Present(), Data: zeros{}}}).Space(name)
	}
	return watchedSpace{space, s.storeWatch}
}

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	return len(p), nil
}

// A storeWatch tells of each failure of the store, which a volume would wait out and a restore would take for its own.
type storeWatch struct {
	failed   func(error)
	patience time.Duration
}

// expect returns a timer that the store's answer must stop.
func (w storeWatch) expect() *time.Timer {
	return time.AfterFunc(w.patience, func() { w.failed(errors.New("the store is silent")) })
}

type watchedSpace struct {
	page.Space
	storeWatch
}

func (s watchedSpace) Read(ctx context.Context, p []byte, off uint64) error {
	defer s.expect().Stop()
	return s.watch(ctx, s.Space.Read(ctx, p, off))
}

func (s watchedSpace) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	ctx, reject := context.WithCancelCause(ctx)
	defer reject(nil)
	silence := s.expect()
	defer silence.Stop()
	return s.watch(ctx, s.Space.Load(ctx, want, func(p []byte, off uint64) error {
		silence.Stop()
		defer silence.Reset(s.patience)
		err := put(p, off)
		if err != nil {
			reject(err)
		}
		return err
	}))
}

func (s watchedSpace) watch(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil { // The reader has given up.
		return context.Cause(ctx)
	} else if err != nil {
		s.failed(err)
	}
	return err
}
