package clustertest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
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

func TestARevokedSignerStaysSoWhenTheStoreGoesBack(t *testing.T) {
	t.Parallel()
	other, c := newClusterWith(t, []keyring.Key{keyring.NewKey(0)}, 1, 1), newCluster(t, 1, 1)
	file := must(exported(other.ctx, other.tenantWithASuspendedActor()))(t)
	signer := must(other.DescribeKey(other.ctx, ""))(t).Signer
	user, _, _ := c.tenant("acme")
	check(t, c.TrustSigner(c.ctx, signer, false))
	key := "access/signers/" + signer
	backup, _, err := c.store.Get(c.ctx, key)
	check(t, err)
	check(t, c.TrustSigner(c.ctx, signer, true))

	c.kill("c1")
	check(t, c.store.Delete(c.ctx, pki.RevokedOthersKey))
	c.start("c1")
	c.awaitReady()
	for _, trust := range [][]byte{backup, []byte("true")} {
		must(c.store.Put(c.ctx, key, trust, blob.Condition{}))(t)
		refused(t, errOf(user.Import(c.ctx, "b", file)), connect.CodePermissionDenied, "trusts")
		equal(t, len(must(c.DescribeKey(c.ctx, ""))(t).Trusted), 0)
	}
	check(t, c.TrustSigner(c.ctx, signer, false))
	must(user.Import(c.ctx, "b", file))(t)
}

func TestAnEarlierKeysSignerCanBeRevoked(t *testing.T) {
	t.Parallel()
	old, next := keyring.NewKey(0), keyring.NewKey(1)
	c := newClusterWith(t, []keyring.Key{old}, 1, 1)
	user := c.tenantWithASuspendedActor()
	file, signer := must(exported(c.ctx, user))(t), must(c.DescribeKey(c.ctx, ""))(t).Signer
	refused(t, c.TrustSigner(c.ctx, signer, true), connect.CodeFailedPrecondition, "change its key")
	c.restartWith(old, next)
	c.awaitKey(next)
	must(user.Import(c.ctx, "b", file))(t)
	check(t, c.TrustSigner(c.ctx, signer, true))
	refused(t, errOf(user.Import(c.ctx, "c", file)), connect.CodePermissionDenied, "trusts")
	check(t, c.TrustSigner(c.ctx, signer, false))
	must(user.Import(c.ctx, "c", file))(t)
}

func TestAClusterWithoutAKeyKnowsItsExportsWhenTheStoreGoesBack(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, nil, 1, 1)
	user, takeBack := c.tenantWithASuspendedActor(), c.keep(pki.RevokedOthersKey)
	file := must(exported(c.ctx, user))(t)
	signer := must(c.DescribeKey(c.ctx, ""))(t).Trusted[0]
	c.kill("c1")
	takeBack()
	check(t, c.store.Delete(c.ctx, "access/signers/"+signer))
	c.start("c1")
	c.awaitReady()
	must(user.Import(c.ctx, "b", file))(t)
}
