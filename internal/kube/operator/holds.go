package operator

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

const (
	holdComponent = "hold"
	// templateAnnotation has the digest of the template from which a hold was made.
	templateAnnotation = "stet.run/template"
	// maxNewHolds bounds the holds that one pass makes, so that a whole new fleet delays no drain.
	maxNewHolds = 50
)

// A slot is one of the two names that a node's hold can have.
type slot string

const (
	mainSlot slot = "hold"
	// spareSlot holds the node while the pod in mainSlot is replaced.
	spareSlot slot = "spare-hold"
)

func (r Release) holdName(s slot, worker string) string { return r.object(string(s)) + "-" + worker }

// A holdTemplate is the chart's PodTemplate, and the digest of the pods that it gives.
type holdTemplate struct {
	*corev1.PodTemplate
	digest string
}

// holds are the pods that hold one node. Any field may be nil.
type holds struct {
	main, spare *corev1.Pod
	template    *holdTemplate
}

// A holdChange is one step towards the holds that a node needs.
type holdChange struct {
	// fill is empty if no pod is to be made.
	fill    slot
	release []*corev1.Pod
}

func (h holds) all() []*corev1.Pod {
	return slices.DeleteFunc([]*corev1.Pod{h.main, h.spare}, func(pod *corev1.Pod) bool { return pod == nil })
}

// runs reports whether a drain would wait for a hold. A kubelet lets go at once of one that it has not started.
func runs(hold *corev1.Pod) bool { return hold.Status.Phase == corev1.PodRunning && !released(hold) }

// awaitsEviction reports whether a drain that begins now would wait for a hold, and for its whole time.
func awaitsEviction(hold *corev1.Pod) bool { return runs(hold) && hold.DeletionTimestamp == nil }

func ended(hold *corev1.Pod) bool {
	return hold.Status.Phase == corev1.PodFailed || hold.Status.Phase == corev1.PodSucceeded
}

// released reports whether a pod is being deleted without any grace.
func released(pod *corev1.Pod) bool {
	return pod.DeletionGracePeriodSeconds != nil && *pod.DeletionGracePeriodSeconds == 0
}

// evictedByAPI reports whether a pod was evicted, and not just deleted. The API server notes that before it deletes the pod.
func evictedByAPI(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(c corev1.PodCondition) bool {
		return c.Type == corev1.DisruptionTarget && c.Status == corev1.ConditionTrue && c.Reason == "EvictionByEvictionAPI"
	})
}

// spent reports whether a hold needs a successor.
func (h holds) spent(hold *corev1.Pod) bool {
	outdated := h.template != nil && hold.Annotations[templateAnnotation] != h.template.digest
	return hold.DeletionTimestamp != nil || ended(hold) || outdated
}

// evictions returns the times until which those wait who have evicted or deleted a hold. One that an uninstall has left does not count.
func (h holds) evictions() (ends []time.Time) {
	for _, hold := range h.all() {
		own := h.template == nil || metav1.IsControlledBy(hold, h.template)
		if own && hold.DeletionTimestamp != nil && !released(hold) {
			ends = append(ends, hold.DeletionTimestamp.Time)
		}
	}
	return ends
}

// supply gives a leaving node a hold if it has none. It takes none away that a drain may be waiting for.
func (h holds) supply() holdChange {
	all := h.all()
	switch {
	case len(all) == 0:
		return holdChange{fill: mainSlot}
	case ended(all[0]):
		return holdChange{release: all[:1]}
	}
	return holdChange{}
}

// renew leaves a node that stays with one hold, which is not spent. A pod that runs goes only while the other does.
func (h holds) renew() holdChange {
	without := func(hold *corev1.Pod) holdChange { return holdChange{release: []*corev1.Pod{hold}} }
	switch {
	case h.main == nil:
		return holdChange{fill: mainSlot}
	case !h.spent(h.main):
		if h.spare != nil && runs(h.main) {
			return without(h.spare)
		}
	case !runs(h.main):
		return without(h.main)
	case h.spare == nil:
		return holdChange{fill: spareSlot}
	case h.spent(h.spare):
		return without(h.spare)
	case runs(h.spare):
		return without(h.main)
	}
	return holdChange{}
}

// readHolds asks the API server for a node's holds.
func (r Release) readHolds(ctx context.Context, worker string) (h holds, _ error) {
	for s, hold := range map[slot]**corev1.Pod{mainSlot: &h.main, spareSlot: &h.spare} {
		pod, err := r.Kube.CoreV1().Pods(r.Namespace).Get(ctx, r.holdName(s, worker), metav1.GetOptions{})
		if err == nil {
			*hold = pod
		} else if !apierrors.IsNotFound(err) {
			return h, err
		}
	}
	return h, nil
}

// readTemplate keeps the term's template up with the chart's. It is nil while that cannot be read.
func (t *term) readTemplate(ctx context.Context) error {
	if t.template != nil && time.Since(t.templateAt) < templateEvery {
		return nil
	}
	t.template = nil
	template, err := t.Kube.CoreV1().PodTemplates(t.Namespace).Get(ctx, t.object(holdComponent), metav1.GetOptions{})
	if err != nil {
		return fmt.Errorf("read the holds' template: %w", err)
	}
	text, err := json.Marshal(template.Template)
	if err != nil {
		return err
	}
	t.template, t.templateAt = &holdTemplate{template, fmt.Sprintf("%.8x", sha256.Sum256(text))}, time.Now()
	return nil
}

// tendHolds makes and deletes the pods that hold nodes.
func (t *term) tendHolds(ctx context.Context, all map[string]*facts, plans map[string]plan) error {
	var unheld, unreleased error
	made := 0
	for name, p := range plans {
		for _, hold := range p.release {
			unreleased = errors.Join(unreleased, t.release(ctx, hold))
		}
		if p.fill == "" || made == maxNewHolds {
			continue
		}
		made++
		err := t.makeHold(ctx, t.holdName(p.fill, name), all[name].node)
		if err != nil && unheld == nil {
			unheld = fmt.Errorf("cannot make the pod for which a drain of %s would wait: %w", name, err)
			t.Events.Event(all[name].node, corev1.EventTypeWarning, "StetNotHeld", unheld.Error())
		}
	}
	return errors.Join(unheld, unreleased)
}

// makeHold gives the pod its template as its controller. A drain refuses a pod that has none, and an uninstall would leave it.
func (t *term) makeHold(ctx context.Context, name string, node *corev1.Node) error {
	if t.template == nil {
		return fmt.Errorf("the PodTemplate %s cannot be read", t.object(holdComponent))
	}
	from := t.template.Template.DeepCopy()
	pod := &corev1.Pod{ObjectMeta: from.ObjectMeta, Spec: from.Spec}
	pod.Name, pod.Spec.NodeName = name, node.Name
	metav1.SetMetaDataAnnotation(&pod.ObjectMeta, templateAnnotation, t.template.digest)
	pod.OwnerReferences = []metav1.OwnerReference{{APIVersion: "v1", Kind: "PodTemplate", Name: t.template.Name, UID: t.template.UID, Controller: new(true)}}
	if _, err := t.Kube.CoreV1().Pods(t.Namespace).Create(ctx, pod, metav1.CreateOptions{}); !apierrors.IsAlreadyExists(err) {
		return err
	}
	return nil
}

// release deletes a hold, unless that has changed since it was read, as by an eviction.
func (t *term) release(ctx context.Context, hold *corev1.Pod) error {
	err := t.Kube.CoreV1().Pods(t.Namespace).Delete(ctx, hold.Name, metav1.DeleteOptions{
		GracePeriodSeconds: new(int64(0)), Preconditions: &metav1.Preconditions{UID: &hold.UID, ResourceVersion: &hold.ResourceVersion},
	})
	if apierrors.IsNotFound(err) || apierrors.IsConflict(err) {
		return nil
	}
	return err
}
