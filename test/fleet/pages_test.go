package main

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAnEmulatedActorPassesItsCheckAndOnlyThat(t *testing.T) {
	store := blobtest.NewMemory()
	ctx, repo := t.Context(), snapshot.NewRepo(request.MarkFailures(store))
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, p := range []*pace{idle, typical, hot} {
		id := format.NewID()
		for paceOf(id) != p {
			id = format.NewID()
		}
		head, err := repo.Heads.Create(ctx, id, spec.Actor{}, heads.Owner{Node: "n"})
		must(err)
		writer, _, err := repo.NewWriter(ctx, head)
		must(err)
		m := newPages(id, nil)
		commit := func() {
			upload, err := writer.Upload(ctx, m.cut())
			must(err)
			head, err = writer.Commit(ctx, upload, snapshot.CommitOptions{})
			must(err)
			m.dirty = nil
		}
		for range 80 {
			m.ran = m.ran.Add(-time.Second)
			m.run()
			commit()
			_, err := writer.Compact(ctx)
			must(err)
			must(checkHead(ctx, repo, id, head.Generation))
		}
		if p == typical {
			store.SetFault(refuseAtFirst())
			must(judgeHead(ctx, snapshot.NewRepo(request.MarkFailures(store)), id, head.Generation))
			store.SetFault(nil)
		}
		if judgeHead(ctx, repo, id, head.Generation+1) == nil {
			t.Errorf("%s: a lost generation passed", p.name)
		}
		m.versions[8]++
		if commit(); judgeHead(ctx, repo, id, head.Generation) == nil {
			t.Errorf("%s: a missed write passed", p.name)
		}
	}
}

// refuseAtFirst fails as many reads of heads, and of packs, as the store's client makes by itself.
func refuseAtFirst() blobtest.Fault {
	var gets, reads atomic.Int32
	return func(op blobtest.Op, apply func() error) error {
		if op.Verb == "get" && gets.Add(1) <= 6 || op.Verb == "read" && reads.Add(1) <= 6 {
			return errors.New("503")
		}
		return apply()
	}
}
