package operator

import (
	"cmp"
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
	listers "k8s.io/client-go/listers/core/v1"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// passEvery spaces the passes over all nodes. One in which no node leaves or returns reads only the caches.
	passEvery = 500 * time.Millisecond
	// listTime bounds the wait for Stet's list of nodes. That asks every store node, so listEvery spaces the lists that no hold waits for.
	listTime, listEvery = 5 * time.Second, 5 * time.Second
	// templateEvery spaces the reads of the holds' template.
	templateEvery = 2 * time.Second
	// maxFreshReads bounds the nodes that one pass reads past the caches, so that an upgrade of all holds delays no drain.
	maxFreshReads = 25
)

// API is the part of a client.Client that [Nodes] needs.
type API interface {
	Nodes(ctx context.Context) ([]*v1.Node, error)
	DrainWith(ctx context.Context, req *v1.DrainRequest, progress func(*v1.DrainResponse)) error
	Uncordon(ctx context.Context, nodes []string) error
	RemoveNode(ctx context.Context, name string) error
	Revoke(ctx context.Context, role, name string) error
}

// Nodes makes a node's drain Stet's drain.
//
// A drain skips the workers' pods, as they are a DaemonSet's. So each of their nodes also gets a hold: a pod that any drain evicts
// and waits for, and that does not end by itself. Nodes leaves a node without one only once Stet has just said that the worker
// has no actor and no follower's only cut, and can take none. Until then it only replaces a hold, on a node that it has just found to stay.
type Nodes struct {
	Release
	Stet API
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
	// noticed has the time at which each sign of a node's departure was first seen, by worker and sign. Older is that of the last pass.
	noticed, older       map[[2]string]time.Time
	template             *holdTemplate
	listedAt, templateAt time.Time
	// down has the workers that were absent from Stet's last list.
	down map[string]bool
}

// Run works until ctx ends.
func (n Nodes) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := mirror(ctx, n.Release, n.Kube.CoreV1().Nodes(), "", &corev1.Node{})
	pods := mirror(ctx, n.Release, n.Kube.CoreV1().Pods(n.Namespace), releaseLabel+"="+n.Name, &corev1.Pod{})
	t := &term{Nodes: n, nodes: listers.NewNodeLister(nodes), pods: listers.NewPodLister(pods), jobs: map[string]*job{}}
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
	templateErr := t.readTemplate(ctx)
	all := t.survey()
	listErr := t.list(ctx, all)
	spare(all, t.down)
	plans, readErr := t.decide(ctx, all)
	entries := map[string]string{}
	for name, p := range plans {
		if p.entry != unlisted {
			entries[name] = string(p.entry)
		}
	}
	if err := t.writeLedger(ctx, entries); err != nil {
		return err
	}
	for name, f := range all {
		t.pursue(ctx, name, f, plans[name].call)
	}
	return errors.Join(templateErr, listErr, readErr, t.tendHolds(ctx, all, plans))
}

// survey returns what the caches know, by worker.
func (t *term) survey() map[string]*facts {
	all := map[string]*facts{}
	of := func(name string) *facts {
		if all[name] == nil {
			all[name] = &facts{entry: entry(t.ledger.Data[name]), holds: holds{template: t.template}, done: t.jobs[name].succeeded()}
		}
		return all[name]
	}
	for name := range t.ledger.Data {
		of(name)
	}
	pods, _ := t.pods.List(labels.Everything()) // A cache does not fail.
	for _, pod := range pods {
		switch name := workerName(pod.Spec.NodeName); {
		case pod.Spec.NodeName == "":
		case pod.Labels[componentLabel] == string(pki.Worker):
			of(name).hasWorker = true
		case pod.Name == t.holdName(mainSlot, name):
			of(name).main = pod
		case pod.Name == t.holdName(spareSlot, name):
			of(name).spare = pod
		}
	}
	nodes, _ := t.nodes.List(labels.Everything())
	for _, node := range nodes {
		if f := all[workerName(node.Name)]; f != nil {
			f.node = node
			f.hasWorker = f.hasWorker || node.Labels[workerLabel] == "true" // An upgrade leaves it without a pod for a moment.
		}
	}
	t.noticed, t.older = map[[2]string]time.Time{}, t.noticed
	for name, f := range all {
		t.noteDeparture(name, f)
	}
	return all
}

func (t *term) noteDeparture(name string, f *facts) {
	f.departure = f.findDeparture(t.Taints, func(sign string) time.Time {
		key := [2]string{name, sign}
		t.noticed[key] = cmp.Or(t.noticed[key], t.older[key], time.Now())
		return t.noticed[key]
	})
}

// decide returns each worker's plan. One that needs a fresh read, and gets none, changes nothing.
func (t *term) decide(ctx context.Context, all map[string]*facts) (plans map[string]plan, err error) {
	plans = map[string]plan{}
	reads := 0
	for name, f := range all {
		plans[name] = f.plan()
		if !f.needsFreshRead(plans[name]) {
			continue
		}
		plans[name] = plan{entry: f.entry, call: lastCall}
		if reads == maxFreshReads {
			continue
		}
		reads++
		if failure := t.readAfresh(ctx, name, f); failure != nil {
			err = cmp.Or(err, fmt.Errorf("read the node %s: %w", f.node.Name, failure))
			continue
		}
		t.noteDeparture(name, f)
		plans[name] = f.plan()
	}
	return plans, err
}

// readAfresh replaces the holds and then the node with the API server's. A drain that marks the node after that finds those holds.
func (n Nodes) readAfresh(ctx context.Context, name string, f *facts) error {
	h, err := n.readHolds(ctx, name)
	if err != nil {
		return err
	}
	node, err := n.Kube.CoreV1().Nodes().Get(ctx, f.node.Name, metav1.GetOptions{})
	if err != nil {
		return err
	}
	f.main, f.spare, f.node = h.main, h.spare, node
	return nil
}

// list adds what Stet knows, if any plan depends on that.
func (t *term) list(ctx context.Context, all map[string]*facts) error {
	needed, due := false, time.Since(t.listedAt) >= listEvery
	for _, f := range all {
		needed = needed || f.wantsList(due)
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
	t.down = map[string]bool{}
	for name, f := range all {
		t.down[name] = f.absent()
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
