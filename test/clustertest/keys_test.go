package clustertest

import (
	"slices"
	"testing"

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
	c.eventually("the key is complete", func() bool { return must(c.DescribeKey(c.ctx, ""))(t).Complete })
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
