//go:build known

package store

import (
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestKnownAWorkersKeyChangesAnotherWorkersActor(t *testing.T) {
	c, key, ctx := newCluster(t, 3), pki.NewStoreKey(), t.Context()
	for i, n := range c.nodes {
		n.cfg.AccessKey, n.cfg.SecretKey = key.Access, key.Secret
		c.start(i)
	}
	c.waitReady()
	cfg := c.clientConfig(0)
	own := must(blob.NewS3(cfg))
	must(snapshot.NewRepo(own).Create(ctx, "a", spec.Actor{Name: "a"}, snapshot.Owner{Node: "owner", Lease: "1"}))
	must(own.Put(ctx, "data/a/1", []byte("pack"), blob.Condition{}))

	key = key.ForWorker("other")
	cfg.AccessKey, cfg.SecretKey = key.Access, key.Secret
	other := must(blob.NewS3(cfg))
	if _, err := other.Put(ctx, "heads/a", nil, blob.Condition{}); err == nil {
		t.Error("it has overwritten the head")
	}
	if other.Delete(ctx, "data/a/1") == nil {
		t.Error("it has deleted a pack")
	}
}
