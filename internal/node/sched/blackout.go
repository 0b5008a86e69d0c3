package sched

import (
	"context"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
)

// InBlackout is for a move's last cut, whose actor stands still. Whatever its size, its frames and packs wait for no large cut, round or commit.
func InBlackout(ctx context.Context) context.Context {
	return edf.WithDue(WithRank(ctx, Small), func() time.Time { return time.Time{} })
}
