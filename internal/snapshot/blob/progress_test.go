package blob_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestOnlyTheTimeWithoutProgressIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outer, cancel := blob.WhileAdvancing(t.Context(), time.Minute)
		defer cancel()
		ctx, cancel := blob.WhileAdvancing(outer, time.Hour)
		defer cancel()
		transfer := func(outcome error) {
			time.Sleep(40 * time.Second)
			_ = blob.Retry(ctx, 0, func(context.Context) error { return outcome })
		}
		for range 10 {
			if transfer(nil); ctx.Err() != nil {
				t.Fatalf("a transfer that advances has ended: %v", context.Cause(ctx))
			}
		}
		transfer(blob.ErrNotFound)
		transfer(blob.ErrNotFound)
		if cause := context.Cause(ctx); !errors.Is(cause, context.DeadlineExceeded) {
			t.Errorf("without progress the cause is %v", cause)
		}
	})
}
