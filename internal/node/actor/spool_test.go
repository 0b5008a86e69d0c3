package actor

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A block server of version 4 offers nothing in its replies, as the zero volume has it.
func TestAVolumeThatCouldNotMakeUpForItsSpoolDoesNotRunAhead(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var cluster version.Cluster
	cluster.Raise(version.Current)
	repo, ctx := snapshot.NewRepo(blobtest.NewMemory()).WithVersion(&cluster), t.Context()
	head, err := repo.Heads.Create(ctx, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "n", Lease: "l"})
	must(err)
	writer, _, err := repo.NewWriter(ctx, head)
	must(err)
	must(writer.UseSpool(ctx, packstore.NewSpool(t.TempDir()+"/spool")))
	upload, err := writer.Upload(ctx, snapshot.Cut{At: time.Now()})
	must(err)
	_, err = writer.Commit(ctx, upload, snapshot.CommitOptions{})
	must(err)

	in := &saver{parts: &parts{host: &Host{ledger: capacity.New("", nil)}, volume: &volume.Volume{}}}
	in.writer.Store(writer)
	in.feed = ship.NewFeed("a", nil)
	in.feed.SetFollower(new(ship.Sender).Follower("elsewhere", "a"))
	if !writer.MaySpool() || in.maySpool() {
		t.Errorf("its writer may run ahead: %v; the instance may: %v", writer.MaySpool(), in.maySpool())
	}
}
