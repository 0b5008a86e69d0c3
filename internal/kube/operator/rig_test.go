package operator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/fake"
	listers "k8s.io/client-go/listers/core/v1"
	clienttesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/cache"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
)

// A fakeWorker is Stet's API for a cluster whose only worker is "n".
type fakeWorker struct {
	mu               sync.Mutex
	joined, cordoned bool
	// expected says that a drain has made it known before it joined, which none does under an older leader.
	expected, olderLeader bool
	// busy says that it has an actor, or a follower's only cut, that cannot leave.
	busy bool
	// forcedAt is when a drain has stopped that actor.
	forcedAt time.Time
}

func (w *fakeWorker) with(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *fakeWorker) state() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.joined && w.expected:
		return "down"
	case !w.joined:
		return ""
	case !w.cordoned:
		return "ready"
	case w.busy:
		return "draining"
	}
	return "drained"
}

func (w *fakeWorker) Nodes(context.Context) ([]*v1.Node, error) {
	if state := w.state(); state != "" {
		return []*v1.Node{{Name: "n", Role: "worker", State: state}}, nil
	}
	return nil, nil
}

func (w *fakeWorker) DrainWith(ctx context.Context, req *v1.DrainRequest, _ func(*v1.DrainResponse)) error {
	w.with(func() { w.expected = w.expected || req.Expected && !w.olderLeader })
	if w.state() == "" {
		return connect.NewError(connect.CodeNotFound, errors.New("no worker is named n"))
	}
	w.with(func() { w.cordoned = true })
	for began := time.Now(); w.state() == "draining"; {
		if req.Force && time.Since(began) >= req.Timeout.AsDuration() {
			w.with(func() { w.busy, w.forcedAt = false, time.Now() })
		}
		if err := timers.Sleep(ctx, 170*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func (w *fakeWorker) Uncordon(context.Context, []string) error {
	w.with(func() { w.cordoned = false })
	return nil
}

func (*fakeWorker) RemoveNode(context.Context, string) error     { return nil }
func (*fakeWorker) Revoke(context.Context, string, string) error { return nil }

type noEvents struct{}

func (noEvents) Event(runtime.Object, string, string, string) {}

// A rig has an operator whose passes and caches a test drives, and the node "n". It runs in a synctest bubble.
type rig struct {
	*testing.T
	*term
	api                 *fake.Clientset
	worker              *fakeWorker
	nodeCache, podCache cache.Indexer
	// These keep a cache as it is, and the kubelet from starting pods.
	nodesLag, podsLag, kubeletLags bool
	// deletes makes evict a plain deletion, as by 'kubectl delete pod' or 'kubectl drain --disable-eviction'.
	deletes bool
}

func (r *rig) must(_ any, err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// newRig leaves the worker's pod starting, and the node without a hold.
func newRig(t *testing.T) *rig {
	meta := func(name, component string) metav1.ObjectMeta {
		return metav1.ObjectMeta{Namespace: "ns", Name: name, UID: types.UID(name), Labels: map[string]string{releaseLabel: "r", componentLabel: component}}
	}
	pod := &corev1.Pod{ObjectMeta: meta("r-worker-x", "worker"), Spec: corev1.PodSpec{NodeName: "n"}}
	pod.OwnerReferences = []metav1.OwnerReference{{Kind: "DaemonSet", Name: "r-worker", Controller: new(true)}}
	r := &rig{
		T: t, worker: &fakeWorker{}, nodeCache: cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil), podCache: cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil),
		api: fake.NewSimpleClientset(pod,
			&corev1.PodTemplate{ObjectMeta: meta("r-hold", "hold"), Template: corev1.PodTemplateSpec{ObjectMeta: meta("", "hold")}},
			&corev1.Node{
				ObjectMeta: metav1.ObjectMeta{Name: "n", Labels: map[string]string{"stet.run/worker": "true"}},
				Status:     corev1.NodeStatus{Addresses: []corev1.NodeAddress{{Type: corev1.NodeInternalIP, Address: "10.0.0.1"}}},
			}),
	}
	made := 0
	r.api.PrependReactor("create", "pods", func(action clienttesting.Action) (bool, runtime.Object, error) {
		made++
		action.(clienttesting.CreateAction).GetObject().(*corev1.Pod).UID = types.UID(fmt.Sprint(made))
		return false, nil, nil
	})
	r.api.PrependReactor("delete", "pods", func(action clienttesting.Action) (bool, runtime.Object, error) {
		deletion := action.(clienttesting.DeleteAction)
		wanted := deletion.GetDeleteOptions().Preconditions
		stored, err := r.api.Tracker().Get(action.GetResource(), "ns", deletion.GetName())
		if err == nil && wanted != nil && *wanted.UID != stored.(*corev1.Pod).UID {
			return true, nil, apierrors.NewConflict(action.GetResource().GroupResource(), deletion.GetName(), errors.New("it has another UID"))
		}
		return false, nil, nil
	})
	r.api.PrependReactor("create", "tokenreviews", func(clienttesting.Action) (bool, runtime.Object, error) {
		user := authenticationv1.UserInfo{Username: "system:serviceaccount:ns:r-worker", Extra: map[string]authenticationv1.ExtraValue{podNameKey: {pod.Name}, podUIDKey: {pod.Name}}}
		return true, &authenticationv1.TokenReview{Status: authenticationv1.TokenReviewStatus{Authenticated: true, Audiences: []string{audience}, User: user}}, nil
	})
	r.term = &term{
		Nodes: Nodes{Release: Release{Kube: r.api, Namespace: "ns", Name: "r"}, Stet: r.worker, Events: noEvents{}, Taints: map[string]time.Duration{"autoscaler": 0}},
		nodes: listers.NewNodeLister(r.nodeCache), pods: listers.NewPodLister(r.podCache), jobs: map[string]*job{},
	}
	t.Cleanup(func() { time.Sleep(callAgain) })
	return r
}

// newBusyRig has a held node whose worker has an actor with nowhere to go.
func newBusyRig(t *testing.T) *rig {
	r := newRig(t)
	r.worker.joined, r.worker.busy = true, true
	r.run(2 * time.Second)
	return r
}

func (r *rig) allPods() []corev1.Pod {
	pods, err := r.api.CoreV1().Pods("ns").List(r.Context(), metav1.ListOptions{})
	r.must(nil, err)
	return pods.Items
}

func (r *rig) holds() (holds []*corev1.Pod) {
	for _, pod := range r.allPods() {
		if pod.Labels[componentLabel] == holdComponent {
			holds = append(holds, &pod)
		}
	}
	return holds
}

func (r *rig) updatePod(pod *corev1.Pod) {
	r.must(r.api.CoreV1().Pods("ns").Update(r.Context(), pod, metav1.UpdateOptions{}))
}

func (r *rig) deletePod(name string) {
	r.must(nil, r.api.CoreV1().Pods("ns").Delete(r.Context(), name, metav1.DeleteOptions{}))
}

// step lets the kubelet and the caches catch up, unless they lag, and makes one pass.
func (r *rig) step() {
	for _, hold := range r.holds() {
		if hold.Status.Phase == "" && !r.kubeletLags {
			hold.Status.Phase = corev1.PodRunning
			r.updatePod(hold)
		}
	}
	if !r.podsLag {
		r.must(nil, r.podCache.Replace(nil, ""))
		for _, pod := range r.allPods() {
			r.must(nil, r.podCache.Add(&pod))
		}
	}
	if !r.nodesLag {
		r.must(nil, r.nodeCache.Replace(nil, ""))
		if node, err := r.api.CoreV1().Nodes().Get(r.Context(), "n", metav1.GetOptions{}); err == nil {
			r.must(nil, r.nodeCache.Add(node))
		}
	}
	r.must(nil, r.pass(r.Context()))
	time.Sleep(passEvery)
	synctest.Wait()
}

func (r *rig) run(d time.Duration) {
	for range d / passEvery {
		r.step()
	}
}

func (r *rig) mark(spec corev1.NodeSpec) {
	node, err := r.api.CoreV1().Nodes().Get(r.Context(), "n", metav1.GetOptions{})
	r.must(nil, err)
	node.Spec = spec
	r.must(r.api.CoreV1().Nodes().Update(r.Context(), node, metav1.UpdateOptions{}))
}

var cordon, noMark = corev1.NodeSpec{Unschedulable: true}, corev1.NodeSpec{}

func taint(key string) corev1.NodeSpec { return corev1.NodeSpec{Taints: []corev1.Taint{{Key: key}}} }

// evict is a drain's second half. It returns a function that reports whether that drain has returned.
func (r *rig) evict(grace time.Duration) (returned func() bool) {
	awaited := map[types.UID]bool{}
	for _, hold := range r.holds() {
		if hold.Status.Phase != corev1.PodRunning {
			r.deletePod(hold.Name)
			continue
		}
		awaited[hold.UID] = true
		if !r.deletes {
			hold.Status.Conditions = []corev1.PodCondition{{Type: corev1.DisruptionTarget, Status: corev1.ConditionTrue, Reason: "EvictionByEvictionAPI"}}
			r.updatePod(hold)
		}
		if hold.DeletionTimestamp == nil {
			hold.DeletionTimestamp, hold.DeletionGracePeriodSeconds = new(metav1.NewTime(time.Now().Add(grace))), new(int64(grace.Seconds()))
			r.updatePod(hold)
		}
	}
	return func() bool {
		for _, hold := range r.holds() {
			if awaited[hold.UID] {
				return false
			}
		}
		return true
	}
}

// drain is kubectl's.
func (r *rig) drain() (returned func() bool) {
	r.mark(cordon)
	return r.evict(time.Hour)
}

func (r *rig) expectState(want string) {
	r.Helper()
	if got := r.worker.state(); got != want {
		r.Fatalf("the worker is %q, not %q", got, want)
	}
}

// expectWait wants a drain to wait for the worker's actor, and to return once that has left.
func (r *rig) expectWait(returned func() bool) {
	r.Helper()
	r.run(20 * time.Second)
	if returned() {
		r.Fatalf("the drain has returned, and the worker is %s", r.worker.state())
	}
	r.expectState("draining")
	r.worker.with(func() { r.worker.busy = false })
	r.nodesLag, r.podsLag = false, false
	r.run(time.Second)
	if !returned() {
		r.Fatal("the drain still waits")
	}
}

// expectService wants the node to take actors, under one hold that a drain would wait for.
func (r *rig) expectService() *corev1.Pod {
	r.Helper()
	r.run(10 * time.Second)
	r.expectState("ready")
	holds := r.holds()
	if len(holds) != 1 || holds[0].Name != "r-hold-n" || holds[0].DeletionTimestamp != nil {
		r.Fatalf("the holds are %v", holds)
	}
	return holds[0]
}

func (r *rig) setGrace(seconds int64) {
	templates := r.api.CoreV1().PodTemplates("ns")
	template, err := templates.Get(r.Context(), "r-hold", metav1.GetOptions{})
	r.must(nil, err)
	template.Template.Spec.TerminationGracePeriodSeconds = &seconds
	r.must(templates.Update(r.Context(), template, metav1.UpdateOptions{}))
}
