package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/blobdir"
)

// recoverWhole fails if a recovery through the last node deletes anything, and returns a way to end it.
func (c *codedCluster) recoverWhole() (reopen func()) {
	c.t.Helper()
	last := len(c.nodes) - 1
	admin, _ := c.operator(last)
	d := c.rebuild(admin, last)
	if len(d.Dropped) > 0 {
		c.t.Fatalf("the recovery deleted %v", d.Dropped)
	}
	return func() {
		c.eventually("reopen", func() error { return admin.Reopen(c.t.Context(), c.nodes[last].cfg.Listen, d) })
	}
}

// Closed groups do not split, so the second try meets groups that have no replica yet.
func TestACodedStoreIsRecoveredInMidSplit(t *testing.T) {
	c := startCoded(t, 9)
	c.putStripes(16, packSize)
	c.waitWhole(erasure.Narrow)
	c.wipe(0)
	c.wipe(1)
	c.start(0)
	c.start(1)
	c.recoverWhole()
	c.beginSplit(5)
	c.waitGroups(8, 16)
	c.recoverWhole()()
	c.waitWhole(erasure.Narrow)
	c.expectAll()
}

func TestARecoveryDropsDamagedStripesOnlyIfSomeBlockIsLost(t *testing.T) {
	for alike, lost := range map[int]int{erasure.Narrow.Parity: 0, erasure.Narrow.Parity + 1: 3} { // So many shards have lost the same block.
		t.Run(fmt.Sprint(alike), func(t *testing.T) {
			c := startCoded(t, 9)
			c.putStripes(3, packSize)
			c.waitWhole(erasure.Narrow)
			for i := range c.nodes {
				c.shutDown(i)
			}
			repairs := refusal{under: "/node/data/shards/"}
			for i, n := range c.nodes {
				c.damageShards(i, i/alike, erasure.Narrow.ShardSize(packSize))
				repairs.on(n)
				c.start(i)
			}
			c.waitReady()
			for i := range c.nodes {
				c.scrub(i)
			}
			admin, _ := c.operator(8)
			var dropped []string
			c.eventually("recover", func() error { // A holder that is slow to answer spares its stripes.
				if dropped = append(dropped, c.rebuild(admin, 8).Dropped...); len(dropped) < lost {
					return fmt.Errorf("only %v are deleted", dropped)
				}
				return nil
			})
			if len(dropped) > lost {
				t.Fatalf("the recovery deleted %v", dropped)
			} else if lost == 0 {
				c.expectAll()
			}
		})
	}
}

// The founders form fixed triples, so one group has only the first three.
func TestARecoveryFindsTheShardsThatMovedBehindItsSurvivorsBack(t *testing.T) {
	c := startCoded(t, 9, func(n *testNode) { n.cfg.Groups = 3 })
	c.putStripes(12, packSize)
	c.waitWhole(erasure.Narrow)
	c.shutDown(0)
	for range 6 {
		c.join(c.add())
	}
	c.waitReady(c.all()[9:]...)
	for i := 3; i < 9; i++ {
		c.eventually("remove", func() error { return c.admin.Remove(t.Context(), c.nodes[1].cfg.PeerListen, c.nodes[i].cfg.Name) })
	}
	c.waitState(Left, c.all()[3:9]...)
	c.wipe(1)
	c.wipe(2)
	for i := range 3 {
		c.start(i)
	}
	c.recoverWhole()()
	for i := 3; i < 9; i++ {
		c.shutDown(i)
	}
	c.waitWhole(erasure.Narrow)
	c.expectAll()
}

func TestADeadNodeIsRemovedInMidSplit(t *testing.T) {
	const dead = 9
	c := startCoded(t, 10)
	for i := range 24 { // With a condition, as that is never coded.
		key := fmt.Sprint("copies", i)
		c.objects[key] = content(i, blobdir.Small)
		c.eventually("put "+key, func() error {
			if _, err := c.client.Put(t.Context(), key, c.objects[key], blob.Condition{Absent: true}); !errors.Is(err, blob.ErrPrecondition) {
				return err
			}
			return nil
		})
	}
	c.waitReady()
	copies := refusal{under: "/node/data/tmp/"} // So the split cannot end before the node dies.
	c.each(func(i int) { copies.on(c.nodes[i]) })
	c.beginSplit(4)
	c.waitCount(&copies.count, 1)
	c.shutDown(dead)
	copies.over.Store(true)
	c.eventually("wait only for the split", func() error {
		s, err := c.status(0)
		if err == nil && !s.Splitting {
			err = fmt.Errorf("%s: %s", s.State, s.Reason)
		}
		return err
	})
	c.eventually("remove", func() error { return c.admin.Remove(t.Context(), c.nodes[0].cfg.PeerListen, c.nodes[dead].cfg.Name) })
	c.waitReady()
	c.expect(0, c.objects)
}
