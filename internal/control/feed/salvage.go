package feed

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strconv"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// maxRecent bounds the records in a tip. It is a whole number of segments.
const maxRecent = segment + maxBatch

// salvage returns a tip to replace one that is lost, of a feed that is known to have reached a number. It keeps all segments,
// and skips every number that the lost tip can have used, since a reader may have seen those.
func (l log) salvage(ctx context.Context, etag string, reached uint64) (tip, error) {
	first, filed := uint64(math.MaxUint64), uint64(0)
	for o, err := range l.store.List(ctx, l.segmentPrefix()) {
		if err != nil {
			return tip{}, err
		}
		if n, err := strconv.ParseUint(strings.TrimPrefix(o.Key, l.segmentPrefix()), 10, 48); err == nil {
			first, filed = min(first, n*segment), max(filed, (n+1)*segment)
		}
	}
	if etag == "" && filed == 0 && reached == 0 { // The feed is new.
		return tip{}, nil
	}
	first = min(first, filed)
	return tip{Deleted: first, Dropped: first, Settled: first, Filed: filed + maxRecent, etag: etag, salvaged: true}, nil
}

// markGap leaves an empty segment at the end of the numbers that a salvaged tip skips, so that its own loss does not bring them back.
func (l log) markGap(ctx context.Context, t tip) error {
	slog.Error("the store has lost the newest records of a feed", "tenant", l.tenant, "next", t.Filed+1)
	_, err := l.put(ctx, l.segmentKey(t.Filed-1), []Record{}, blob.Condition{Absent: true})
	if errors.Is(err, blob.ErrPrecondition) {
		return nil
	}
	return err
}
