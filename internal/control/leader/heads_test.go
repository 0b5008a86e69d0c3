package leader

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestALargeDrainsHeadsAreReadSoonFromAnOverloadedStore(t *testing.T) {
	const actors = 4500
	errBusy := errors.New("503")
	for name, c := range map[string]struct {
		delay                 time.Duration
		refusals, wantSkipped int64
	}{"slow": {delay: 1400 * time.Millisecond}, "one head is refused for a while": {refusals: 12}, "for ever": {refusals: 1 << 30, wantSkipped: 1}} {
		synctest.Test(t, func(t *testing.T) {
			store := blobtest.NewMemory()
			term := &Term{config: Config{Repo: snapshot.NewRepo(request.MarkFailures(store))}, sched: placement.New(0, placement.Config{}), Keys: &Keys{}}
			ids := make([]string, actors)
			for i := range ids {
				ids[i] = format.NewID()
				if _, err := term.config.Repo.Heads.Create(t.Context(), ids[i], spec.Actor{}, heads.Owner{}); err != nil {
					t.Fatal(err)
				}
			}
			var refused, read atomic.Int64
			store.SetFault(func(op blobtest.Op, apply func() error) error {
				if time.Sleep(c.delay); op.Key == format.HeadPrefix+ids[0] && refused.Add(1) <= c.refusals {
					return errBusy
				}
				return apply()
			})
			began := time.Now()
			err := newHeads(term, "").Each(t.Context(), ids, func(heads.Head) error { read.Add(1); return nil })
			if took := time.Since(began); took > 15*time.Second || read.Load() != actors-c.wantSkipped || errors.Is(err, context.DeadlineExceeded) != (c.wantSkipped > 0) {
				t.Errorf("%s: %d heads were read in %v: %v", name, read.Load(), took, err)
			}
		})
	}
}
