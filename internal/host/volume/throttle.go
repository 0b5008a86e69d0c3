package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// tightLimit is how much a slowed actor may have dirty when it is stopped.
const tightLimit = 4 << 20

// squeeze flushes a volume with about that many dirty bytes, and leaves it under
// tightLimit. A writer that is over the limit sleeps until it is under, so the limit
// comes down by only a part of what is flushed, and the writer gets the rest.
// It returns what the last flush wrote.
func (v *Volume) squeeze(ctx context.Context, dirty int64) (int64, error) {
	start, err := v.written()
	if err != nil {
		return 0, err
	}
	tick := time.NewTicker(2 * time.Millisecond)
	defer tick.Stop()
	flushed := make(chan error, 1)
	flush := func() { flushed <- v.flush(ctx) }
	go flush()
	for last, limit := start, 2*dirty; limit > tightLimit; {
		ended := false
		select {
		case <-tick.C:
		case err = <-flushed:
			ended = true
		}
		now, statErr := v.written()
		if err := cmp.Or(err, statErr); err != nil {
			return 0, err
		}
		limit, last = limit-(now-last)/3*2, now
		if ended {
			// One flush is a measure of the next, so a writer that rests ends this soon.
			limit, start = min(limit, 2*(now-start)), now
			go flush()
		}
		if err := v.limitDirty(max(limit, tightLimit)); err != nil {
			return 0, err
		}
	}
	if err := cmp.Or(v.limitDirty(tightLimit), <-flushed); err != nil {
		return 0, err
	}
	return v.countedFlush(ctx)
}

// A deviceStat counts the reads that a device has served and the bytes that it has taken.
type deviceStat struct{ reads, written int64 }

func (v *Volume) deviceStat() (s deviceStat, err error) {
	stat, err := os.ReadFile(fmt.Sprintf("/sys/block/loop%d/stat", v.state.Loop))
	if err != nil {
		return s, err
	}
	var other, sectors int64
	_, err = fmt.Sscan(string(stat), &s.reads, &other, &other, &other, &other, &other, &sectors)
	s.written = sectors * 512
	return s, err
}

// written counts the bytes that the device has taken.
func (v *Volume) written() (int64, error) {
	if n, known := v.changes.load(); known {
		return int64(n), nil
	}
	s, err := v.deviceStat()
	return s.written, err
}

// limitDirty makes writers wait while the device has n dirty bytes. Zero lifts the limit.
func (v *Volume) limitDirty(n int64) error {
	set := func(name string, value int64) error {
		return os.WriteFile(fmt.Sprintf("/sys/block/loop%d/bdi/%s", v.state.Loop, name), strconv.AppendInt(nil, value, 10), 0)
	}
	if n == 0 {
		return errors.Join(set("strict_limit", 0), set("max_ratio", 100))
	}
	if err := set("max_bytes", n); errors.Is(err, unix.EINVAL) {
		return nil // the host's own limit is lower
	} else if err != nil {
		return err
	}
	return set("strict_limit", 1)
}
