package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/informers"
	listers "k8s.io/client-go/listers/core/v1"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// passEvery spaces the passes over all nodes. One in which no node leaves or returns reads only the informers' caches.
	passEvery = 500 * time.Millisecond
	// listTime bounds the wait for Stet's list of nodes. That asks every store node, so listEvery spaces the lists that no hold waits for.
	listTime, listEvery = 5 * time.Second, 5 * time.Second
)

// Nodes makes a node's drain Stet's drain.
//
// A drain skips the workers' pods, as they are a DaemonSet's. So each of their nodes also gets a hold: a pod that any drain evicts
// and waits for, and that does not end by itself. Nodes deletes it once the worker is empty.
type Nodes struct {
	Release
	Stet *client.Client
	// Taints lists the keys that mean that a node is leaving, each with the time that it then has left, or 0 if it waits for its pods.
	Taints map[string]time.Duration
	// Events is the part of a record.EventRecorder that it needs.
	Events interface {
		Event(node runtime.Object, kind, reason, message string)
	}
}

// A term is one run of [Nodes]. One goroutine uses it.
type term struct {
	Nodes
	nodes listers.NodeLister
	pods  listers.PodLister
	// ledger lists the workers that the release has had, until they are forgotten. It is nil while it must be read again.
	ledger *corev1.ConfigMap
	jobs   map[string]*job
	// noticed has the time at which each node's taints were first seen.
	noticed  map[[2]string]time.Time
	listedAt time.Time
}

// Run works until ctx ends.
func (n Nodes) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all := informers.NewSharedInformerFactory(n.Kube, 0)
	own := informers.NewSharedInformerFactoryWithOptions(n.Kube, 0, informers.WithNamespace(n.Namespace),
		informers.WithTweakListOptions(func(o *metav1.ListOptions) { o.LabelSelector = releaseLabel + "=" + n.Name }))
	t := &term{Nodes: n, nodes: all.Core().V1().Nodes().Lister(), pods: own.Core().V1().Pods().Lister(), jobs: map[string]*job{}}
	for _, factory := range []informers.SharedInformerFactory{all, own} {
		factory.Start(ctx.Done())
		factory.WaitForCacheSync(ctx.Done()) // It fails only when ctx ends.
	}
	var last string
	for ctx.Err() == nil {
		err := t.pass(ctx)
		if text := fmt.Sprint(err); text != last && ctx.Err() == nil {
			if last = text; err != nil {
				slog.Warn("cannot tend every node", "error", err)
			}
		}
		_ = timers.Sleep(ctx, passEvery) // The loop checks.
	}
	return ctx.Err()
}

// pass brings each worker one step closer to what its node calls for.
func (t *term) pass(ctx context.Context) error {
	if err := t.readLedger(ctx); err != nil {
		return err
	}
	all, deadlines := t.survey()
	listErr := t.list(ctx, all)
	plans, entries := map[string]plan{}, map[string]string{}
	for name, f := range all {
		if plans[name] = f.plan(); plans[name].entry != unlisted {
			entries[name] = string(plans[name].entry)
		}
	}
	if err := t.writeLedger(ctx, entries); err != nil {
		return err
	}
	for name, f := range all {
		if plans[name].call != uncordonCall || !plans[name].hold || f.hold != nil { // No actor comes to a node that nothing holds.
			t.pursue(ctx, name, f, plans[name].call, deadlines[name])
		}
	}
	return errors.Join(listErr, t.tendHolds(ctx, all, plans))
}

// survey returns what Kubernetes knows, by worker.
func (t *term) survey() (all map[string]*facts, deadlines map[string]time.Time) {
	all, deadlines = map[string]*facts{}, map[string]time.Time{}
	of := func(name string) *facts {
		if all[name] == nil {
			all[name] = &facts{entry: entry(t.ledger.Data[name]), done: t.jobs[name].succeeded()}
		}
		return all[name]
	}
	for name := range t.ledger.Data {
		of(name)
	}
	pods, _ := t.pods.List(labels.Everything()) // A cache does not fail.
	for _, pod := range pods {
		switch component := pod.Labels[componentLabel]; {
		case pod.Spec.NodeName == "":
		case component == string(pki.Worker):
			of(workerName(pod.Spec.NodeName)).hasWorker = true
		case component == holdComponent:
			of(workerName(pod.Spec.NodeName)).hold = pod
		}
	}
	nodes, _ := t.nodes.List(labels.Everything())
	noticed := map[[2]string]time.Time{}
	for _, node := range nodes {
		name := workerName(node.Name)
		if f := all[name]; f != nil {
			f.node = node
			f.leaving, deadlines[name] = departure(node, f.hold, t.Taints, func(taint string) time.Time {
				key := [2]string{name, taint}
				if noticed[key] = t.noticed[key]; noticed[key].IsZero() {
					noticed[key] = time.Now()
				}
				return noticed[key]
			})
		}
	}
	t.noticed = noticed
	return all, deadlines
}

// list adds what Stet knows, if any plan depends on that.
func (t *term) list(ctx context.Context, all map[string]*facts) error {
	needed, due := false, time.Since(t.listedAt) >= listEvery
	for _, f := range all {
		needed = needed || due && f.node == nil || f.done == drainCall && (due || f.hold != nil)
	}
	if !needed {
		return nil
	}
	defer func() { t.listedAt = time.Now() }()
	ctx, cancel := context.WithTimeout(ctx, listTime)
	defer cancel()
	nodes, err := t.Stet.Nodes(ctx)
	if err != nil {
		return fmt.Errorf("list Stet's nodes: %w", err)
	}
	for _, f := range all {
		f.listed = true
	}
	for _, n := range nodes {
		if f := all[n.Name]; f != nil && n.Role == string(pki.Worker) {
			f.state = n.State
		}
	}
	return nil
}

func (t *term) readLedger(ctx context.Context) error {
	if t.ledger != nil {
		return nil
	}
	configMaps, name := t.Kube.CoreV1().ConfigMaps(t.Namespace), t.object("workers")
	ledger, err := configMaps.Get(ctx, name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) {
		ledger, err = configMaps.Create(ctx, &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: name}}, metav1.CreateOptions{})
	}
	if err == nil {
		t.ledger = ledger
	}
	return err
}

func (t *term) writeLedger(ctx context.Context, entries map[string]string) (err error) {
	if maps.Equal(t.ledger.Data, entries) {
		return nil
	}
	t.ledger.Data = entries
	if t.ledger, err = t.Kube.CoreV1().ConfigMaps(t.Namespace).Update(ctx, t.ledger, metav1.UpdateOptions{}); err != nil {
		t.ledger = nil
	}
	return err
}
