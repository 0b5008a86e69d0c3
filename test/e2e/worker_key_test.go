package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// storeAs reaches the store with a node's key.
func storeAs(t *testing.T, c *localtest.Cluster, node string) blob.Store {
	bundle, err := config.Load(config.BundlePath(c.Dir, node))
	must(t, err)
	ca, err := os.ReadFile(filepath.Join(c.Dir, config.CAFile))
	must(t, err)
	endpoints, _ := local.Find(c.Dir)
	s3 := bundle.S3()
	s3.Endpoints, s3.Region, s3.CA = endpoints.S3, "here", string(ca)
	store, err := blob.NewS3(s3)
	must(t, err)
	return store
}

func awaitConfinement(t *testing.T, c *localtest.Cluster) {
	store := storeAs(t, c, "store-1")
	c.Eventually(func() error { _, _, err := store.Get(t.Context(), heads.ConfinedKey); return err })
}

func TestAWorkerIsHeldToItsActorsAndStillCollectsThoseThatLeave(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, "--workers", "2"), t.Context()
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sleep", "infinity")
	var actor struct{ ID string }
	c.JSON(&actor, "inspect", "a")
	stray, first, second := "data/"+actor.ID+"/stray", storeAs(t, c, "worker-1"), storeAs(t, c, "worker-2")
	refused := func(s blob.Store) func() error {
		return func() error {
			if err := s.Delete(ctx, stray); !errors.Is(err, blob.ErrNotOwner) {
				return fmt.Errorf("a deletion gave %w", err)
			}
			return nil
		}
	}
	c.Eventually(refused(second))
	if _, err := second.Put(ctx, "meters/worker-1", []byte("another's"), blob.Condition{}); err == nil {
		t.Error("a worker has written another's meters")
	}
	must(t, storeAs(t, c, "store-1").Delete(ctx, heads.ConfinedKey)) // As a backup from before the upgrade would.
	awaitConfinement(t, c)

	c.Run("suspend", "a")
	must(t, refused(first)())
	_, err := storeAs(t, c, "store-1").Put(ctx, stray, []byte("an upload that has landed late"), blob.Condition{})
	must(t, err)
	c.Eventually(func() error {
		if _, _, err := first.Get(ctx, stray); !errors.Is(err, blob.ErrNotFound) {
			return fmt.Errorf("reading the stray pack gave %w", err)
		}
		return nil
	})

	c.Run("resume", "a")
	c.Run("fault", "kill", c.Inspect("a").Node)
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > 2 })
	c.Checkpoint("a")
}

// Such a cluster's workers have the store's own key. Once that is exposed, their certificates hold them to their actors.
func TestActorsFailOverInAClusterWithAnEarlyKeyAfterAStoreNodeIsRevoked(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("down")
	founded, err := config.OpenCluster(c.Dir)
	must(t, err)
	founded.Shared.S3AccessKey, founded.Shared.S3SecretKey = "OFANEARLYRELEASE", "a secret without a prefix"
	must(t, founded.Save(c.Dir))
	c.Up()
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sleep", "infinity")
	c.Checkpoint("a")
	bundle, err := config.Load(config.BundlePath(c.Dir, "store-1"))
	must(t, err)
	awaitConfinement(t, c)
	c.Run("revoke", "store", "store-4")
	refusedEverywhere(t, c, bundle, "a store node that was removed knows this key")

	c.Run("fault", "kill", "worker-1")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
	c.Checkpoint("a")
}

func TestAnUpgradeThatIsUndoneOnTwoControllersStopsNoFailover(t *testing.T) {
	t.Parallel()
	if *oldBinary == "" {
		t.Skip("it needs -old")
	}
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sleep", "infinity")
	c.Checkpoint("a")
	awaitConfinement(t, c)
	c.Run("fault", "kill", "controller-3")
	for _, name := range []string{"controller-1", "controller-2"} {
		c.Run("fault", "kill", name)
		c.With(*oldBinary).Run("fault", "start", name)
	}
	c.Eventually(func() error { _, err := c.Try("checkpoint", "a"); return err }) // One of the two leads.
	c.Run("fault", "start", "controller-3")
	c.Run("fault", "kill", "worker-1")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
}
