package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot"
)

func TestAForkSavesTheSharedFilesThatTheStoreHasLost(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, "--workers", "2"), t.Context()
	c.Run("run", "--name", "parent", "--node", "worker-1", "--", "sleep", "infinity")
	c.Run("exec", "parent", "--", "sh", "-c", "head -c 30M /dev/urandom >tools; sha256sum tools >sum")
	c.Run("suspend", "parent")
	c.Run("fork", "parent", "fork", "--node", "worker-2")
	c.Checkpoint("fork")
	c.Eventually(func() error {
		if copies, _ := filepath.Glob(filepath.Join(c.Dir, "nodes/worker-2/images/*/stocked")); len(copies) != 1 { // The pattern is sound.
			return fmt.Errorf("the whole copies are %v", copies)
		}
		return nil
	})

	var parent, fork struct{ ID string }
	c.JSON(&parent, "inspect", "parent")
	c.JSON(&fork, "inspect", "fork")
	store := storeAs(t, c, "store-1")
	for o, err := range store.List(ctx, "data/"+parent.ID) {
		must(t, err)
		must(t, store.Delete(ctx, o.Key))
	}
	repo := snapshot.NewRepo(store)
	_, err := repo.Heads.Mark(ctx, fork.ID, "recovery")
	must(t, err)
	must(t, repo.Recovery.Announce(ctx, "recovery"))

	c.Checkpoint("fork") // It finds the loss, and waits for the fork to copy them.
	awaitScript(c, "fork", "echo late >note; sha256sum note >>sum; echo done", "done")
	c.Checkpoint("fork")
	c.Run("fault", "wipe", "worker-2")
	awaitScript(c, "fork", "sha256sum --quiet -c sum && cat note", "late")
}
