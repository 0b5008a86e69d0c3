package clustertest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// exported returns what writes an export of the actor a.
func exported(ctx context.Context, user *client.Client) (func(io.Writer) error, error) {
	var file bytes.Buffer
	_, err := user.Export(ctx, "a", 0, &file, func() error { file.Reset(); return nil })
	return func(w io.Writer) error { return errOf(w.Write(file.Bytes())) }, err
}

func (c *cluster) tenantWithASuspendedActor() *client.Client {
	user, _, _ := c.tenant("acme")
	must(user.Run(c.ctx, specOf("a", "agent"), "", nil))(c.t)
	must(user.Suspend(c.ctx, "a"))(c.t)
	return user
}

func TestATenantImportsItsExportFromAClusterWithoutAKey(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, nil, 1, 1)
	user := c.tenantWithASuspendedActor()
	file := must(exported(c.ctx, user))(t)
	key := keyring.NewKey(1)
	c.restartWith(key)
	c.awaitKey(key)
	must(user.Import(c.ctx, "b", file))(t)
}

func TestAnExportWaitsUntilANewLeaderKnowsTheKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	user := c.tenantWithASuspendedActor()
	c.kill("c1")
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == keyring.ChoiceKey {
			return errors.New("the store does not answer")
		}
		return apply()
	})
	c.start("c1")
	c.eventually("the leader answers", func() bool { return errOf(user.Inspect(c.ctx, "a")) == nil })
	brief, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	file, err := exported(brief, user)
	if c.store.SetFault(nil); err != nil {
		file = must(exported(c.ctx, user))(t)
	}
	must(user.Import(c.ctx, "b", file))(t)
}
