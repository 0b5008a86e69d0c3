package outlog

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

// A blank is a saved log that is one empty page at that offset.
type blank uint64

func (blank) Together(want page.Ranges) page.Ranges { return want }

func (b blank) Present() page.Ranges {
	return page.Ranges{{Start: uint64(b), End: uint64(b) + page.Size}}
}
func (blank) Read(context.Context, []byte, uint64) error { return nil }
func (b blank) Load(_ context.Context, _ page.Ranges, put func([]byte, uint64) error) error {
	return put(make([]byte, page.Size), uint64(b))
}

func TestALogsFileStaysSmallerThanItsOffsets(t *testing.T) {
	const limit = 64 << 10
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, start := range []blank{maxSpan - 2*limit, 1 << 60} {
		path := filepath.Join(t.TempDir(), "log")
		log, err := Open(path, limit)
		check(err)
		check(log.Load(t.Context(), start))
		var all []byte
		random := rand.NewChaCha8([32]byte{})
		for range 20 {
			piece := make([]byte, limit/3)
			_, _ = random.Read(piece)
			check(log.Append(Stdout, piece))
			mark := log.Mark()
			unsaved := mark.unsaved()[0]
			before, after := make([]byte, unsaved.Len()), make([]byte, unsaved.Len())
			_, err := mark.ReadAt(before, int64(unsaved.Start))
			check(errors.Join(err, log.Append(Stdout, piece)))
			if _, err := mark.ReadAt(after, int64(unsaved.Start)); err != nil || !bytes.Equal(before, after) {
				t.Fatalf("a cut's data has changed: %v", err)
			}
			all = append(append(all, piece...), piece...)

			end := log.End()
			log.Close()
			log, err = Open(path, limit)
			check(err)
			var got []byte
			check(log.Follow(t.Context(), 0, false, func(r Record) error { got = append(got, r.Data...); return nil }))
			if log.End() != end || !bytes.HasSuffix(all, got) || len(got) < min(len(all), limit*3/4) {
				t.Fatalf("it ends at %d, not %d, and holds %d bytes of %d", log.End(), end, len(got), len(all))
			}
		}
		log.Close()
		if info, err := os.Stat(path); err != nil || info.Size() > 32*limit {
			t.Errorf("from %d on, the file is %v, %v", start, info, err)
		}
	}
}
