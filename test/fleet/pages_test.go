package main

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAnEmulatedActorPassesItsCheckAndOnlyThat(t *testing.T) {
	ctx, repo := t.Context(), snapshot.NewRepo(blobtest.NewMemory())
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
		if checkHead(ctx, repo, id, head.Generation+1) == nil {
			t.Errorf("%s: a lost generation passed", p.name)
		}
		m.versions[8]++
		if commit(); checkHead(ctx, repo, id, head.Generation) == nil {
			t.Errorf("%s: a missed write passed", p.name)
		}
	}
}
