package actor

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/outlog"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func TestAnInheritedSwapKeepsItsLabelAndSavesNoMomentOfTheNextWorker(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var cluster version.Cluster
	cluster.Raise(version.Current)
	repo, ctx := snapshot.NewRepo(blobtest.NewMemory()).WithVersion(&cluster), t.Context()
	host := &Host{config: Config{Dir: t.TempDir()}, ledger: capacity.New("", nil), scheduler: sched.New(sched.Config{Bandwidth: 1, Processors: 1, Policy: sched.EqualShares})}
	in := host.newInstance(record{ID: "a"})
	defer in.cancel(nil)
	must(os.MkdirAll(in.dir, 0o700))

	head, err := repo.Heads.Create(ctx, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "n", Lease: "l"})
	must(err)
	writer, _, err := repo.NewWriter(ctx, head)
	must(err)
	must(writer.UseSpool(ctx, packstore.NewSpool(in.path(spoolDir))))
	upload, err := writer.Upload(ctx, snapshot.Cut{At: time.Now()})
	must(err)
	_, err = writer.Commit(ctx, upload, snapshot.CommitOptions{})
	must(err)
	spool := func() {
		_, _, err := writer.Spool(ctx, snapshot.Cut{At: time.Now(), Defer: true}, func(string) {})
		must(err)
	}
	spool()
	upload, err = writer.Promote(snapshot.Promotion{})(ctx)
	must(err)
	stopped, stop := context.WithCancel(ctx)
	stop()
	writer.Swap(stopped, upload, snapshot.CommitOptions{Memo: memoOf(&save.Step{Label: "label"})})
	spool()

	writer, err = repo.ResumeWriter(ctx, nil, packstore.NewSpool(in.path(spoolDir)), nil)
	must(err)
	in.events, err = outlog.Open(in.path("events"), eventLimit)
	must(err)
	defer in.events.Close()
	in.volume = new(volume.Volume)
	in.writer.Store(writer)
	in.running.Go(in.drive)
	defer in.running.Wait()
	defer in.cancel(nil)
	must(in.depart(ctx)) // That comes after the inherited swap.
	head, err = repo.Heads.Get(ctx, "a")
	must(err)
	_, err = repo.Packs.Open(ctx, head.Latest().Manifest)
	if must(err); head.Generation != 2 || head.Latest().Name != "label" || in.watermark.pending(in.Now()) == nil || in.Err() != nil {
		t.Errorf("the newest is %+v, all before moment %d counts as saved, and the instance has the error %v", head.Latest(), in.watermark.saved, in.Err())
	}
}
