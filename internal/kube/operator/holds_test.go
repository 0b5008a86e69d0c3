package operator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// A worker's pod is ready only once it has joined, and an upgrade replaces no pod while maxUnavailable others are not.
func TestANewWorkerJoinsCordonedOnANodeThatIsCordoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.mark(cordon)
		if _, err := r.Admit(t.Context(), "token"); err == nil {
			t.Error("it joins before Stet has cordoned it")
		}
		r.run(10 * time.Second)
		if _, err := r.Admit(t.Context(), "token"); err != nil {
			t.Errorf("the worker's pod stays unavailable: %v", err)
		}
		r.worker.with(func() { r.worker.joined = true })
		r.expectState("drained")
		r.mark(noMark)
		r.expectService()
	})
}

// twoWorkers is Stet's API for the rig's worker and for "m".
type twoWorkers struct {
	*fakeWorker
	m *fakeWorker
}

func (w twoWorkers) named(names []string) *fakeWorker {
	if names[0] == "m" {
		return w.m
	}
	return w.fakeWorker
}

func (w twoWorkers) Nodes(context.Context) ([]*v1.Node, error) {
	return []*v1.Node{{Name: "n", Role: "worker", State: w.state()}, {Name: "m", Role: "worker", State: w.m.state()}}, nil
}

func (w twoWorkers) DrainWith(ctx context.Context, req *v1.DrainRequest, progress func(*v1.DrainResponse)) error {
	return w.named(req.Nodes).DrainWith(ctx, req, progress)
}

func (w twoWorkers) Uncordon(ctx context.Context, names []string) error {
	return w.named(names).Uncordon(ctx, names)
}

// evictBoth gives the rig a second worker, and evicts the holds of both. It returns the one that drains, and the other.
func evictBoth(t *testing.T) (r *rig, first, second *fakeWorker, returned func() bool) {
	r, m := newBusyRig(t), &fakeWorker{joined: true, busy: true}
	r.Stet = twoWorkers{r.worker, m}
	node := &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "m", Labels: map[string]string{workerLabel: "true"}}}
	r.must(r.api.CoreV1().Nodes().Create(t.Context(), node, metav1.CreateOptions{}))
	r.nodesLag = true // A step would drop the second node from the cache.
	r.must(nil, r.nodeCache.Add(node))
	r.ledger.Data["m"] = string(serving)
	r.run(2 * time.Second)
	returned = r.evict(15 * time.Minute)
	r.run(time.Minute)
	if m.state() != "draining" || r.worker.state() != "ready" {
		t.Fatalf("no node has a mark, and the workers are %s and %s", m.state(), r.worker.state())
	}
	return r, m, r.worker, returned
}

func TestEvictingAllHoldsDrainsHalfOfTheWorkersAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, first, second, returned := evictBoth(t)
		first.with(func() { first.busy = false })
		r.run(time.Minute)
		if first.state() != "ready" || second.state() != "draining" || returned() {
			t.Fatalf("the workers are %s and %s, and the eviction has returned: %t", first.state(), second.state(), returned())
		}
		second.with(func() { second.busy = false })
		r.run(time.Minute)
		if second.state() != "ready" || !returned() {
			t.Errorf("the second is %s, and the eviction has returned: %t", second.state(), returned())
		}
	})
}

func TestAnEvictionDoesNotKeepTheLastWorkerCordoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, first, second, _ := evictBoth(t)
		second.with(func() { second.joined, second.expected = false, true })
		r.run(10 * time.Second)
		if first.state() != "ready" {
			t.Errorf("the other is down, and it is %s", first.state())
		}
	})
}
