package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
	"github.com/stet-run/stet/internal/store/blobdir"
)

// waitLost waits until the store notes just these objects as lost, and has a notice only if there are any.
func (c *cluster) waitLost(want ...string) {
	c.t.Helper()
	c.eventually("note the lost objects", func() error {
		packs := packstore.New(c.nodes[0].s3)
		noted, err := packs.KeysUnder(c.t.Context(), format.LostPrefix)
		for i := range noted {
			noted[i] = strings.TrimPrefix(noted[i], format.LostPrefix)
		}
		if notice := packs.FreshLosses(c.t.Context()); err == nil && (!slices.Equal(noted, want) || (notice != "") != (len(want) > 0)) {
			err = fmt.Errorf("it notes %q under the notice %q", noted, notice)
		}
		return err
	})
}

// startWithLostPack returns a store in which every copy of the object "pack" has a bad bit in one block.
func startWithLostPack(t *testing.T, block int) *cluster {
	c := startCluster(t, 3)
	c.put(0, "pack", content(1, blobdir.Small))
	c.waitBlobs(3, c.all()...)
	c.waitReady() // A scrub passes over an object that its node has yet to apply.
	for i := range 3 {
		c.damage(i, block)
	}
	c.scrub(1)
	c.waitLost("pack")
	return c
}

func TestALostObjectIsNotedUntilItIsWholeAgain(t *testing.T) {
	t.Parallel()
	c := startWithLostPack(t, 30)
	c.damage(2, 30) // That turns the bit back.
	c.waitLost()
	c.expect(0, map[string][]byte{"pack": content(1, blobdir.Small)})
}

func TestARecoveryDropsALostObjectOfAGroupThatHasAQuorum(t *testing.T) {
	t.Parallel()
	c := startWithLostPack(t, 30)
	admin, _ := c.operator(0)
	d := c.rebuild(admin, 0)
	if len(d.Survivors) != 1 || !slices.Equal(d.Dropped, []string{"stet/pack"}) {
		t.Fatalf("the damage is %+v", d)
	}
	c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[0].cfg.Listen, d) })
	c.waitReady()
	c.waitLost()
}

func TestALostStripeIsNoted(t *testing.T) {
	c := startCoded(t, 9)
	c.putStripes(1, mib)
	c.waitWhole(erasure.Narrow)
	lost := []int{3, 4, 5, 6, 7, 8}
	for _, i := range lost {
		c.shutDown(i)
	}
	for _, i := range lost {
		c.eraseShards(i)
	}
	for _, i := range lost {
		c.start(i)
	}
	c.waitLost(slices.Sorted(maps.Keys(c.objects))...)
}

func TestEveryNodeAnswersACommitWithAnAlertAfterALoss(t *testing.T) {
	t.Parallel()
	c := startWithLostPack(t, 30)
	for i := range c.nodes {
		client := c.committer(i)
		c.eventually("hear of the loss", func() error {
			_, err := client.Commit(t.Context(), blob.Commit{Key: "head", Data: []byte(format.NewID())})
			if client.Alerts() == 0 {
				return errors.Join(errors.New("no alert"), err)
			}
			return nil
		})
	}
}
