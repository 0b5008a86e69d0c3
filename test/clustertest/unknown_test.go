package clustertest

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestInspectSaysWhenItDoesNotKnowTheGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	equal(t, must(c.Suspend(c.ctx, "a"))(t).GenerationUnknown, false)
	c.store.SetFault(func(blobtest.Op, func() error) error { return errCut })
	equal(t, c.inspect("a").GenerationUnknown, true)
}

func TestAnActorIsShownAsExitedOnlyWithItsCode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.get(c.run("a", "") + "/exit")
	c.eventually("the leader knows of its exit", func() bool { return must(c.Overview(c.ctx))(t).States["exited"] == 1 })
	c.store.SetFault(func(blobtest.Op, func() error) error { return errCut })
	a := c.inspect("a")
	equal(t, a.State == "exited" && a.ExitCode == nil, false)
	c.store.SetFault(nil)
	equal(t, c.inspect("a").GetExitCode(), 3)
}

func TestACallThatOutlastsItsLeaderIsAnsweredByTheNext(t *testing.T) {
	t.Parallel()
	endpoint := outsideEtcd(t, 0)
	etcd := must(clientv3.NewFromURL(endpoint))(t)
	defer etcd.Close()
	c := newCluster(t, 1, 1, endpoint)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	reading, deposed := make(chan struct{}), make(chan struct{})
	var once atomic.Bool
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if !strings.HasSuffix(op.Key, id) || once.Swap(true) {
			return apply()
		}
		close(reading)
		<-deposed
		return context.Canceled
	})
	unknown := background(func() bool { return c.inspect("a").GenerationUnknown })
	<-reading
	for _, lease := range must(etcd.Leases(c.ctx))(t).Leases {
		_, _ = etcd.Revoke(c.ctx, lease.ID) // The term gives up its others as it ends.
	}
	c.eventually("the next term begins", func() bool { return len(must(etcd.Leases(c.ctx))(t).Leases) > 0 })
	close(deposed)
	equal(t, unknown(), false)
}

func TestAnActorThatWasNeverSavedIsAtRisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	started := time.Now()
	c.nodes["w1"].isolated.Store(true)
	defer c.nodes["w1"].isolated.Store(false)
	least := time.Since(started)
	if a := c.inspect("a"); a.Usage != nil || a.Generation != 0 || a.CheckpointAge.AsDuration() < least {
		t.Errorf("after %v it is %v", least, a)
	}
}
