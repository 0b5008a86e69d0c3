package cli_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// storeOf returns a client of a local cluster's store.
func storeOf(t *testing.T, c *localtest.Cluster) blob.Store {
	cluster, err := config.OpenCluster(c.Dir)
	if err != nil {
		t.Fatal(err)
	}
	s3 := cluster.Shared.S3()
	endpoints, _ := local.Find(c.Dir)
	s3.Endpoints = endpoints.S3
	store, err := blob.NewS3(s3)
	if err != nil {
		t.Fatal(err)
	}
	return blobtest.Settled{Store: store}
}

func TestAWorkerDeletesWhatItsRemovedActorHasUploadedLate(t *testing.T) {
	t.Parallel()
	c, empty := uploadLate(t)
	c.Run("fault", "resume", "worker-1")
	c.Eventually(empty)
}

func TestALateUploadIsDeletedThoughItsWorkerDies(t *testing.T) {
	t.Parallel()
	c, empty := uploadLate(t)
	c.Run("fault", "kill", "worker-1")
	c.Run("fault", "start", "worker-1")
	c.Eventually(empty)
}

func TestAnActorWhoseRemovalARecoveryLosesIsListedAgain(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--interval=0", "--", "sleep", "infinity")
	c.Checkpoint("a")
	c.Eventually(func() error {
		if out := c.Run("node", "ls"); strings.Contains(out, "catching-up") {
			return errors.New(out)
		}
		return nil
	})
	c.Run("fault", "kill", "store-1")
	c.Run("rm", "a")
	c.Run("fault", "wipe", "store-2")
	c.Run("fault", "wipe", "store-3")
	for _, node := range []string{"store-1", "store-2", "store-3"} {
		c.Run("fault", "start", node)
	}
	c.Eventually(func() error {
		if _, err := c.Try("node", "recover"); err == nil || !strings.Contains(err.Error(), "24 of the store's 24 groups are left with one copy") {
			return errors.Join(err, errors.New("no plan"))
		}
		return nil
	})
	c.Run("node", "recover", "--accept-loss")
	c.Eventually(func() error { _, err := c.Try("inspect", "a"); return err })
	c.Run("rm", "a")
	c.Eventually(func() error {
		for o, err := range storeOf(t, c).List(t.Context(), "data/") {
			return errors.Join(err, fmt.Errorf("%s is left", o.Key))
		}
		return nil
	})
}

// uploadLate has an upload land after the removal's own sweep, while the actor's host is paused. Empty fails while it is stored.
func uploadLate(t *testing.T) (_ *localtest.Cluster, empty func() error) {
	c, ctx := localtest.Start(t, "--workers=1"), t.Context()
	c.Run("run", "--name", "a", "--interval=0", "--", "sleep", "infinity")
	c.Checkpoint("a")
	store, pack := storeOf(t, c), ""
	empty = func() error {
		for o, err := range store.List(ctx, "data/") {
			pack = o.Key
			return errors.Join(err, fmt.Errorf("%s is left", o.Key))
		}
		return nil
	}
	c.Eventually(func() error {
		if err := empty(); pack == "" {
			return errors.Join(err, errors.New("no pack is listed"))
		}
		return nil
	})
	late := pack + "0000"
	c.Run("fault", "pause", "worker-1")
	c.Run("rm", "a")
	c.Eventually(empty)
	if _, err := store.Put(ctx, late, []byte("late"), blob.Condition{}); err != nil {
		t.Fatal(err)
	}
	return c, empty
}
