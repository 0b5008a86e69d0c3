package clustertest

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/fake"
	typed "k8s.io/client-go/kubernetes/typed/core/v1"
	clienttesting "k8s.io/client-go/testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/kube/operator"
)

// A kube is a cluster whose workers are on the nodes of a fake Kubernetes, and that has an operator.
type kube struct {
	*cluster
	api  *fake.Clientset
	core typed.CoreV1Interface
	stop func()

	mu     sync.Mutex
	events []string
}

func newKube(t *testing.T, workers int) *kube {
	k := &kube{cluster: newCluster(t, 1, workers)}
	labelled := func(component string) metav1.ObjectMeta {
		return metav1.ObjectMeta{Namespace: "ns", Labels: map[string]string{"app.kubernetes.io/instance": "r", "app.kubernetes.io/component": component}}
	}
	objects := []runtime.Object{&corev1.PodTemplate{ObjectMeta: metav1.ObjectMeta{Namespace: "ns", Name: "r-hold"}, Template: corev1.PodTemplateSpec{ObjectMeta: labelled("hold")}}}
	for name, n := range k.nodes {
		objects = append(objects, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: name}})
		if n.host != nil {
			pod := &corev1.Pod{ObjectMeta: labelled("worker"), Spec: corev1.PodSpec{NodeName: name}}
			pod.Name, objects = "r-worker-"+name, append(objects, pod)
		}
	}
	k.api = fake.NewClientset(objects...)
	k.api.PrependReactor("create", "pods", func(action clienttesting.Action) (bool, runtime.Object, error) {
		action.(clienttesting.CreateAction).GetObject().(*corev1.Pod).Status.Phase = corev1.PodRunning // As a kubelet would.
		return false, nil, nil
	})
	k.core = k.api.CoreV1()
	k.startOperator()
	t.Cleanup(func() { k.stop() })
	k.eventually("each worker's node is held", func() bool {
		return len(must(k.core.Pods("ns").List(k.ctx, metav1.ListOptions{}))(t).Items) == 2*workers
	})
	return k
}

// startOperator returns once that watches nodes and pods, as the fake drops what changes between a list and its watch.
func (k *kube) startOperator() {
	ctx, cancel := context.WithCancel(k.ctx)
	var running sync.WaitGroup
	watching := make(chan struct{}, 2)
	k.api.PrependWatchReactor("*", func(action clienttesting.Action) (bool, watch.Interface, error) {
		defer func() { watching <- struct{}{} }()
		w, err := k.api.Tracker().Watch(action.GetResource(), action.GetNamespace())
		return true, w, err
	})
	nodes := operator.Nodes{
		Release: operator.Release{Kube: k.api, Namespace: "ns", Name: "r"}, Stet: k.Client, Events: recorder{k},
		Taints: map[string]time.Duration{"autoscaler": 0, "spot": time.Second, "maintenance": time.Hour},
	}
	running.Go(func() { _ = nodes.Run(ctx) })
	k.stop = func() { cancel(); running.Wait() }
	<-watching
	<-watching
}

type recorder struct{ *kube }

func (r recorder) Event(node runtime.Object, _, reason, message string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events = append(r.events, node.(*corev1.Node).Name+" "+reason+" "+message)
}

func (k *kube) awaitEvent(prefix string) {
	k.t.Helper()
	k.eventually("the event "+prefix, func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		return slices.ContainsFunc(k.events, func(event string) bool { return strings.HasPrefix(event, prefix) })
	})
}

func (k *kube) set(node string, spec corev1.NodeSpec) {
	must(k.core.Nodes().Update(k.ctx, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: node}, Spec: spec}, metav1.UpdateOptions{}))(k.t)
}

func tainted(key string) corev1.NodeSpec {
	return corev1.NodeSpec{Taints: []corev1.Taint{{Key: key, Effect: corev1.TaintEffectNoSchedule}}}
}

var cordoned = corev1.NodeSpec{Unschedulable: true}

func (k *kube) held(node string) bool {
	return errOf(k.core.Pods("ns").Get(k.ctx, "r-hold-"+node, metav1.GetOptions{})) == nil
}

// evict does to a node's hold what the API server does for an eviction.
func (k *kube) evict(node string, grace time.Duration) {
	hold := must(k.core.Pods("ns").Get(k.ctx, "r-hold-"+node, metav1.GetOptions{}))(k.t)
	hold.DeletionTimestamp, hold.DeletionGracePeriodSeconds = new(metav1.NewTime(time.Now().Add(grace))), new(int64(grace.Seconds()))
	must(k.core.Pods("ns").Update(k.ctx, hold, metav1.UpdateOptions{}))(k.t)
}

func (k *kube) awaitState(node, state string) {
	k.t.Helper()
	k.eventually(node+" is "+state, func() bool { states, _ := k.states(); return states[node] == state })
}

func TestANodeThatLeavesKubernetesIsHeldUntilItsActorsHaveMoved(t *testing.T) {
	t.Parallel()
	for name, spec := range map[string]corev1.NodeSpec{"cordon": cordoned, "taint": tainted("autoscaler")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := newKube(t, 2)
			urls, w1 := k.counting("w1", 3), k.nodes["w1"].host
			k.set("w2", tainted("dedicated")) // That one means nothing.
			w1.unsavable.Store(true)
			k.set("w1", spec)
			k.evict("w1", time.Hour)
			k.awaitEvent("w1 StetDrainWaits")
			equal(t, k.held("w1"), true)

			k.stop() // The next replica goes on with it.
			k.startOperator()
			w1.unsavable.Store(false)
			k.eventually("the node is let go", func() bool { return !k.held("w1") })
			equal(t, len(w1.all()), 0)
			k.expect(urls, "w2")

			k.stop()
			k.set("w1", corev1.NodeSpec{})
			k.startOperator()
			k.awaitState("w1", "ready")
			equal(t, k.held("w1"), true)
		})
	}
}

func TestAtItsNodesDeadlineAnActorWithNowhereToGoIsSaved(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*kube){
		"spot notice": func(k *kube) { k.set("w1", tainted("spot")) },
		"eviction after a cordon": func(k *kube) {
			k.set("w1", cordoned)
			k.awaitEvent("w1 StetDrainWaits")
			k.evict("w1", time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := newKube(t, 1)
			urls := k.counting("w1", 3)
			leave(k)
			k.eventually("the node is let go", func() bool { return !k.held("w1") })
			equal(t, len(k.nodes["w1"].host.all()), 0)
			k.kill("w1")
			k.addWorker(2)
			k.expect(urls, "w2")
		})
	}
}

func TestADeadlineThatIsWithdrawnStopsNoActor(t *testing.T) {
	t.Parallel()
	k := newKube(t, 1)
	urls := k.counting("w1", 1)
	k.set("w1", corev1.NodeSpec{Unschedulable: true, Taints: tainted("maintenance").Taints})
	k.awaitEvent("w1 StetDraining The node's actors are being moved, as it has the taint maintenance. It will be gone")
	k.set("w1", cordoned)
	k.awaitEvent("w1 StetDraining The node's actors are being moved, as it is cordoned")
	k.expect(urls, "w1")
}

func TestAnUncordonEndsOnlyTheOperatorsOwnDrain(t *testing.T) {
	t.Parallel()
	k := newKube(t, 2)
	urls := k.counting("w1", 1)
	check(t, k.Drain(k.ctx, []string{"w2"}, nil))
	k.set("w1", cordoned)
	k.evict("w1", time.Hour)
	k.awaitEvent("w1 StetDrainWaits")
	k.set("w1", corev1.NodeSpec{})
	k.awaitEvent("w1 StetUncordoned")
	k.eventually("a new hold has replaced the evicted one", func() bool {
		hold, err := k.core.Pods("ns").Get(k.ctx, "r-hold-w1", metav1.GetOptions{})
		return err == nil && hold.DeletionTimestamp == nil
	})
	states, _ := k.states()
	equal(t, states["w1"]+" "+states["w2"], "ready drained")
	k.expect(urls, "w1")
}

func TestAWorkerWhoseNodeIsGoneIsForgottenAndRevoked(t *testing.T) {
	t.Parallel()
	k := newKube(t, 3)
	k.addWorker(4) // Kubernetes has never had this one.
	k.awaitReady()
	urls := k.counting("w1", 2)
	k.kill("w3", "w4")
	k.awaitState("w3", "down")
	k.awaitState("w4", "down")

	check(t, k.core.Nodes().Delete(k.ctx, "w1", metav1.DeleteOptions{})) // Its machine still runs.
	k.awaitState("w1", "drained")
	k.expect(urls, "w2")
	k.kill("w1")
	k.eventually("the ledger has dropped it", func() bool {
		return must(k.core.ConfigMaps("ns").Get(k.ctx, "r-workers", metav1.GetOptions{}))(t).Data["w1"] == ""
	})
	states, _ := k.states()
	equal(t, states["w1"]+" "+states["w3"]+" "+states["w4"], " down down")
	revoked, _, err := k.store.Get(k.ctx, pki.RevokedWorkersKey)
	check(t, err)
	contains(t, string(revoked), `"worker/w1"`)
}
