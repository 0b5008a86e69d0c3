package clustertest

import (
	"fmt"
	"testing"
)

func (c *cluster) secretVersions() string {
	versions := map[string]uint32{}
	for _, s := range must(c.Secrets(c.ctx))(c.t) {
		versions[s.Name] = s.Version
	}
	return fmt.Sprint(versions)
}

func TestARecoveryBringsNoRemovedOrReplacedSecretBack(t *testing.T) {
	t.Parallel()
	const vault = "access/secrets/@/vault"
	c := newCluster(t, 1, 1)
	for _, name := range []string{"kept", "removed", "replaced"} {
		must(c.SetSecret(c.ctx, name, "first", "a.example"))(t)
	}
	takeBack := c.keep(vault)
	check(t, c.RemoveSecret(c.ctx, "removed"))
	must(c.SetSecret(c.ctx, "replaced", "second"))(t)
	c.kill("c1")
	takeBack()
	_, revived, err := c.store.Get(c.ctx, vault)
	check(t, err)
	c.announceRecovery()
	c.start("c1")
	c.awaitReady()
	c.eventually("the leader has stored the vault without them, unasked", func() bool {
		_, now, err := c.store.Get(c.ctx, vault)
		return err == nil && now != revived
	})
	equal(t, c.secretVersions(), "map[kept:1]")
	must(c.SetSecret(c.ctx, "replaced", "third", "a.example"))(t)
	equal(t, c.secretVersions(), "map[kept:1 replaced:1]")
}
