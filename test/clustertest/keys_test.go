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
	c.eventually("the move has begun", func() bool { return source.all()[0].(*fakeInstance).rounds.Load() > 0 })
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

// changedKey returns a cluster that has changed its key, and a function that puts the suspended actor a under the old one again.
func changedKey(t *testing.T) (c *cluster, old, key keyring.Key, takeBack func()) {
	t.Helper()
	c, old, key = newCluster(t, 1, 1), clusterKeys[0], keyring.NewKey(1)
	c.run("a", "")
	takeBack = c.keep("heads/" + must(c.Suspend(c.ctx, "a"))(t).Id)
	c.restartWith(old, key)
	c.awaitKey(key)
	return c, old, key, takeBack
}

// lackingAKey returns a cluster whose leader has found that actor under a key that it lacks.
func lackingAKey(t *testing.T) (c *cluster, old, key keyring.Key) {
	t.Helper()
	c, old, key, takeBack := changedKey(t)
	c.wipe("c1")
	takeBack()
	c.restartWith(key)
	c.run("b", "")
	c.awaitLacking(old)
	return c, old, key
}

func (c *cluster) awaitLacking(old keyring.Key) {
	c.eventually("the status names the key that is lacking", func() bool {
		status := must(c.DescribeKey(c.ctx, ""))(c.t)
		return !status.Complete && strings.Contains(fmt.Sprint(status.Obstacles), old.ID())
	})
}

func TestAnActorUnderADeletedKeyComesBackWithThatKey(t *testing.T) {
	t.Parallel()
	c, old, key := lackingAKey(t)
	c.restartWith(old, key)
	c.awaitKey(key)
	equal(t, c.storedHead(must(c.Resume(c.ctx, "a"))(t).Id).Keys.By, key.ID())
}

func TestALeaderStoresThatAnActorIsUnderAnEarlierKey(t *testing.T) {
	t.Parallel()
	c, _, key := lackingAKey(t)
	c.expectIncomplete(key)
}

// expectIncomplete ends the leader, and fails if the next would read that every actor is under the key.
func (c *cluster) expectIncomplete(key keyring.Key) {
	c.t.Helper()
	c.kill("c1")
	choice, _, err := keyring.NewCluster(key).ReadChoice(c.ctx, c.store)
	check(c.t, err)
	equal(c.t, choice.Complete, false)
}

func TestALeaderWithAWholeIndexStoresThatToo(t *testing.T) {
	t.Parallel()
	c, old, key, takeBack := changedKey(t)
	c.restartWith(key)
	takeBack()
	_, _ = c.History(c.ctx, "a") // It reads the head, which it cannot open.
	c.awaitLacking(old)
	c.expectIncomplete(key)
}

// It could otherwise index that actor, and die before it has stored what it found.
func TestALeaderWithoutAnIndexVouchesForNoHeadThatItHasNotRead(t *testing.T) {
	t.Parallel()
	c, _, key, _ := changedKey(t)
	c.hideHead("a")
	c.start("c1")
	c.awaitReady()
	equal(t, must(c.DescribeKey(c.ctx, ""))(t).Complete, false)
	c.expectIncomplete(key)
}
