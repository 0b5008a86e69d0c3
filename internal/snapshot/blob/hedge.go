package blob

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// A read is sent to a second server when its answer has not begun after hedgeFactor times
	// the usual wait, and hedgeFloor at least.
	hedgeFactor = 4
	hedgeFloor  = 20 * time.Millisecond
	// hedgeRate bounds the second requests in a second, so that they cannot add much to an overload.
	// One beyond that waits: its first may be lost on a server that has died.
	hedgeRate = 16
	// handicap is how long a server that was outrun counts as busy with that read.
	handicap = time.Second
)

type patientKey struct{}

// Patient marks reads that nobody waits for. They go to one server only.
func Patient(ctx context.Context) context.Context { return context.WithValue(ctx, patientKey{}, true) }

// read gets an object from the first of up to two servers that begins to answer.
// Only that one's answer is passed to consume, which has returned when read does.
func (b *bucket) read(ctx context.Context, verb, key string, header http.Header, consume func(*http.Response) error) error {
	var answered atomic.Bool
	try := func(ctx context.Context, e *endpoint, stopRival func()) (won bool, err error) {
		start := time.Now()
		err = e.call(ctx, verb, key, func(*s3.Client) error {
			out, err := e.request(ctx, http.MethodGet, key, "", header, nil)
			if err != nil {
				return err
			}
			defer out.Body.Close()
			if won = answered.CompareAndSwap(false, true); !won {
				return nil
			}
			stopRival()
			b.usualWait.Add((int64(time.Since(start)) - b.usualWait.Load()) / 16)
			return consume(out)
		})
		return won, err
	}
	firstCtx, stopFirst := context.WithCancel(ctx)
	defer stopFirst()
	secondCtx, stopSecond := context.WithCancel(ctx)
	defer stopSecond()
	first, second := b.pick(key, nil), make(chan error, 1)
	hedge := time.AfterFunc(max(hedgeFloor, hedgeFactor*time.Duration(b.usualWait.Load())), func() {
		if len(b.endpoints) == 1 || answered.Load() || ctx.Value(patientKey{}) != nil || b.hedges.Wait(secondCtx) != nil {
			return
		}
		rival := b.pick(key, first)
		if rival.suspect.Load() && !first.suspect.Load() {
			return
		}
		if won, err := try(secondCtx, rival, stopFirst); won {
			second <- err
		}
	})
	defer hedge.Stop()
	if won, err := try(firstCtx, first, stopSecond); won || answered.CompareAndSwap(false, true) {
		return err
	}
	first.inFlight.Add(1)
	time.AfterFunc(handicap, func() { first.inFlight.Add(-1) })
	return <-second
}
