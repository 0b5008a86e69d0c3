package outlog_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

const limit = 64 << 10

func collect(into *[]byte) func(outlog.Record) error {
	return func(r outlog.Record) error {
		*into = append(*into, r.Data...)
		return nil
	}
}

func TestATapeMovesWithItsCutAndKeepsItsNewestBytes(t *testing.T) {
	ctx := t.Context()
	rapid.Check(t, func(rt *rapid.T) {
		must := func(err error) {
			if err != nil {
				rt.Fatal(err)
			}
		}
		repo := snapshot.NewRepo(blobtest.NewMemory())
		head, err := repo.Heads.Create(ctx, "a", spec.Actor{}, heads.Owner{Node: "n"})
		must(err)
		var all []byte
		check := func(got []byte) {
			if !bytes.HasSuffix(all, got) || len(got) < min(len(all), limit/2) || len(got) > 2*limit {
				rt.Fatalf("got %d bytes that are not the newest of %d", len(got), len(all))
			}
		}
		for range rapid.IntRange(1, 4).Draw(rt, "moves") {
			w, saved, err := repo.NewWriter(ctx, head)
			must(err)
			tp, err := outlog.Open(filepath.Join(t.TempDir(), "tape"), limit)
			must(err)
			must(tp.Load(ctx, saved.Space("log")))
			var replayed, followed []byte
			must(outlog.Replay(ctx, saved.Space("log"), 0, collect(&replayed)))
			check(replayed)
			must(tp.Follow(ctx, 0, false, collect(&followed)))
			check(followed)

			for _, size := range rapid.SliceOfN(rapid.IntRange(0, 40000), 1, 4).Draw(rt, "sizes") {
				data := bytes.Repeat([]byte{byte(len(all)), byte(size), 0}, size/3)
				must(tp.Append(outlog.Stdout, data))
				all = append(all, data...)
				mark := tp.Mark()
				must(tp.Append(outlog.Stderr, []byte("after the cut")))
				u, err := w.Upload(ctx, snapshot.Cut{Changes: []page.Change{mark.Change("log")}})
				must(err)
				_, err = w.Commit(ctx, u, snapshot.CommitOptions{})
				must(err)
				mark.Committed()
				all = append(all, "after the cut"...)
			}
			all = bytes.TrimSuffix(all, []byte("after the cut"))
			tp.Close()
		}
	})
}

func TestAFollowerGetsEverythingUpToTheClose(t *testing.T) {
	tp, err := outlog.Open(filepath.Join(t.TempDir(), "tape"), 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	event := bytes.Repeat([]byte("e"), 3000)
	if err := tp.Append(outlog.System, event); err != nil {
		t.Fatal(err)
	}
	count := 0
	err = tp.Follow(t.Context(), 0, true, func(r outlog.Record) error {
		if !bytes.Equal(r.Data, event) {
			t.Errorf("record %d has %d bytes", count, len(r.Data))
		}
		if count++; count < 100 {
			defer func() {
				if count == 99 {
					tp.Close()
				}
			}()
			return tp.Append(outlog.System, event)
		}
		return nil
	})
	if err != nil || count != 100 {
		t.Fatalf("got %d records and %v", count, err)
	}
}
