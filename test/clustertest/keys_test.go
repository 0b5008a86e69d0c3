package clustertest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func TestAFirstKeyFailsNoMoveThatIsUnderWay(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, nil, 3, 2)
	c.run("a", "w1")
	c.run("b", "w2")
	c.keys = []keyring.Key{keyring.NewKey(1)}
	restart := func(name string) {
		c.kill(name)
		c.start(name)
		c.awaitReady()
	}
	restart("c1")
	restart("c2")
	c.kill("c3") // The key waits for it.

	source, moved := c.nodes["w1"].host, make(chan error, 1)
	source.stalledRounds.Store(true)
	go func() { moved <- errOf(c.Move(c.ctx, "a", "w2")) }()
	c.eventually("the move has begun", func() bool { return source.all()[0].(*fakeInstance).departing.Load() })
	c.start("c3")
	c.eventually("the other actor has keys", func() bool { return c.storedHead(c.inspect("b").Id).Encrypted() })
	must(c.Checkpoint(c.ctx, "b", ""))(t)
	source.stalledRounds.Store(false)
	check(t, <-moved)
	c.awaitKey(c.keys[0])
	equal(t, c.storedHead(c.inspect("a").Id).Encrypted(), true)
}

// A new cluster that is given the keys of an earlier one begins so too.
func TestAStoreThatNamesNoKeyGetsNoPlainActorWhileAControllerIsDown(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, slices.Concat(clusterKeys, []keyring.Key{keyring.NewKey(1)}), 3, 1)
	c.kill("c1", "c2", "c3")
	check(t, c.store.Delete(c.ctx, keyring.ChoiceKey))
	c.start("c1", "c2")
	c.eventually("the worker is ready", func() bool { states, _ := c.states(); return states["w1"] == "ready" })
	c.run("a", "")
	equal(t, c.storedHead(c.inspect("a").Id).Encrypted(), true)
}

// restartWith gives the only controller other keys.
func (c *cluster) restartWith(keys ...keyring.Key) {
	c.kill("c1")
	c.keys = keys
	c.start("c1")
	c.awaitReady()
}

func (c *cluster) awaitKey(key keyring.Key) {
	c.eventually("every actor is under the key", func() bool {
		status := must(c.DescribeKey(c.ctx, ""))(c.t)
		return status.Id == key.ID() && status.Complete
	})
}

func TestAnActorMovesAfterARecoveryHasLostItsFirstKey(t *testing.T) {
	t.Parallel()
	c, key := newClusterWith(t, nil, 1, 2), keyring.NewKey(1)
	c.run("a", "w1")
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	c.restartWith(key)
	c.awaitKey(key)
	id := must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Publish: []uint32{9000}}))(t).Id // The leader has read its keys.
	operators := snapshot.NewRepo(c.store).WithKeys(keyring.NewCluster(key))
	must(operators.Heads.Update(c.ctx, id, func(h *heads.Head, _ bool) error {
		h.Keys, h.Private = keyring.Wrapped{}, nil
		return nil
	}))(t)
	c.announceRecovery()
	c.eventually("it has keys again", func() bool { return c.storedHead(id).Encrypted() })
	must(c.Move(c.ctx, "a", "w2"))(t)
}

// lackingAKey returns a cluster whose leader has found the suspended actor a under a key that it lacks.
func lackingAKey(t *testing.T) (c *cluster, old, key keyring.Key) {
	t.Helper()
	c, old, key = newCluster(t, 1, 1), clusterKeys[0], keyring.NewKey(1)
	c.run("a", "")
	takeBack := c.keep("heads/" + must(c.Suspend(c.ctx, "a"))(t).Id)
	c.restartWith(old, key)
	c.awaitKey(key)
	c.wipe("c1")
	takeBack()
	c.restartWith(key)
	c.run("b", "")
	c.eventually("the status names the key that is lacking", func() bool {
		status := must(c.DescribeKey(c.ctx, ""))(t)
		return !status.Complete && strings.Contains(fmt.Sprint(status.Obstacles), old.ID())
	})
	return c, old, key
}

func TestAnActorUnderADeletedKeyComesBackWithThatKey(t *testing.T) {
	t.Parallel()
	c, old, key := lackingAKey(t)
	c.restartWith(old, key)
	id := must(c.Resume(c.ctx, "a"))(t).Id
	c.awaitKey(key)
	equal(t, c.storedHead(id).Keys.By, key.ID())
}
