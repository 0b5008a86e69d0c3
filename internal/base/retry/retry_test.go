package retry

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestDoEndsAtSuccessAtAStopOrWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct{ third, want error }{{nil, nil}, {Stop(nil), nil}, {Stop(io.EOF), io.EOF}} {
			tries := 0
			err := Do(t.Context(), time.Second, time.Minute, func() error {
				if tries++; tries < 3 {
					return io.ErrClosedPipe
				}
				return c.third
			})
			if !errors.Is(err, c.want) || tries != 3 {
				t.Errorf("%v after %d tries, want %v", err, tries, c.want)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		err := Do(ctx, time.Second, time.Minute, func() error { return io.EOF })
		if !errors.Is(err, io.EOF) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("after an hour: %v", err)
		}
	})
}
