//go:build known

package front

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// unreadWriter holds what it is given until its call is cut off.
type unreadWriter struct {
	http.ResponseWriter
	ctx  context.Context
	cut  context.CancelFunc
	held *atomic.Int64
}

func (w unreadWriter) Write(p []byte) (int, error) {
	w.held.Add(int64(len(p)))
	defer w.held.Add(-int64(len(p)))
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

func (w unreadWriter) SetWriteDeadline(time.Time) error { w.cut(); return nil }

// The crowd counts heavy calls, and not their bytes. A WaitCommand with both tails full holds about 6 MiB.
func TestKnownUnreadAnswersFillAControllersMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, answer := crowdFor(usualMemory), make([]byte, 6<<20)
		var held atomic.Int64
		for range 600 {
			go func() {
				ctx, cut := context.WithCancel(t.Context())
				defer cut()
				r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
				c.serve(unreadWriter{httptest.NewRecorder(), ctx, cut, &held}, r, "acme", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(answer) }))
			}()
		}
		time.Sleep(time.Minute)
		if held.Load() > usualMemory/2 {
			t.Errorf("one tenant's answers hold %d of %d MiB", held.Load()>>20, usualMemory>>20)
		}
	})
}
