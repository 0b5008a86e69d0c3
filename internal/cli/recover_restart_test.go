package cli_test

import (
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A recovery has let the instance carry on, and its worker restarts before it has saved it again.
func TestAnInstanceThatIsToCatchUpOutlivesItsWorker(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, "--workers=1", "--lease=5s"), t.Context()
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	addFile(c, "a", "first")
	var a struct {
		ID                string
		Epoch, Generation uint64
	}
	c.JSON(&a, "inspect", "a")
	store, key := storeOf(t, c), "heads/"+a.ID
	survivor, _, err := store.Get(ctx, key)
	if err != nil {
		t.Fatal(err)
	}
	// It commits by itself, so that the leader knows no better than the head.
	c.Run("exec", "a", "--", "sh", "-c", `head -c 1M /dev/urandom >second; sha1sum second >>sums; sync
		curl -fsS -X POST --unix-socket /run/stet/socket http://stet/checkpoint`)
	c.JSON(&a, "inspect", "a")
	if _, err := store.Put(ctx, key, survivor, blob.Condition{}); err != nil {
		t.Fatal(err)
	}
	repo := snapshot.NewRepo(store)
	if _, err := repo.Heads.Mark(ctx, a.ID, "recovery"); err != nil {
		t.Fatal(err)
	}
	if _, err := repo.Recovery.CatchUp(ctx, a.ID, a.Epoch, a.Generation); err != nil {
		t.Fatal(err)
	}
	c.Run("fault", "restart", "worker-1")
	c.Eventually(func() error { _, err := c.Try("checkpoint", "a"); return err })
	c.Run("suspend", "a")
	c.Run("resume", "a")
	files, err := c.Try("exec", "a", "--", "sha1sum", "-c", "sums")
	if now := c.Inspect("a"); err != nil || files != "first: OK\nsecond: OK\n" || now.RestoredFrom <= a.Generation {
		t.Errorf("it is %+v, with %q: %v", now, files, err)
	}
}
