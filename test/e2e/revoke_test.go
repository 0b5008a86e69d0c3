package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestRevokedCredentialsOpenNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	endpoints, _ := local.Find(c.Dir)
	bundle, err := config.Load(config.BundlePath(c.Dir, "worker-2"))
	must(t, err)
	read := func(endpoint string) error {
		s3 := bundle.S3()
		s3.Endpoints = []string{endpoint}
		store, err := blob.NewS3(s3)
		must(t, err)
		_, _, err = store.Get(t.Context(), "leases/worker-1")
		return err
	}
	must(t, read(endpoints.S3[0]))
	c.Run("fault", "kill", "worker-2")
	c.Eventually(func() error { _, err := c.Try("node", "rm", "worker-2"); return err })
	for _, endpoint := range endpoints.S3 {
		c.Eventually(func() error {
			if err := read(endpoint); err == nil || !strings.Contains(err.Error(), "InvalidAccessKeyId") {
				return fmt.Errorf("a read with the removed worker's key gave %w", err)
			}
			return nil
		})
	}
	c.Run("fault", "start", "worker-2") // With a new bundle.
	c.AwaitReady()

	issue := func() *client.Client {
		path := filepath.Join(t.TempDir(), "ci.yaml")
		c.Run("issue", "admin", "ci", "--file", path)
		f, err := config.Load(path)
		must(t, err)
		ci, err := client.New(client.Config{Controllers: f.Controllers, Identity: []byte(f.Identity)})
		must(t, err)
		t.Cleanup(ci.Close)
		_, err = ci.Nodes(t.Context())
		must(t, err)
		return ci
	}
	old := issue()
	c.Run("revoke", "admin", "ci")
	issue()
	c.Eventually(func() error {
		if _, err := old.Nodes(t.Context()); err == nil || !strings.Contains(err.Error(), "are revoked") {
			return errors.Join(errors.New("the bundle is not refused as revoked"), err)
		}
		return nil
	})
}
