package operator

import (
	"context"
	"errors"
	"fmt"
	"sync"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

const (
	holdComponent = "hold"
	// maxNewHolds bounds the holds that one pass makes, so that a whole new fleet delays no drain.
	maxNewHolds = 50
)

// tendHolds makes and deletes the pods that hold nodes.
func (t *term) tendHolds(ctx context.Context, all map[string]*facts, plans map[string]plan) (err error) {
	template := sync.OnceValues(func() (*corev1.PodTemplate, error) {
		return t.Kube.CoreV1().PodTemplates(t.Namespace).Get(ctx, t.object(holdComponent), metav1.GetOptions{})
	})
	made := 0
	for name, f := range all {
		switch {
		case f.hold == nil && plans[name].hold && made < maxNewHolds:
			from, failure := template()
			if failure == nil {
				failure = t.makeHold(ctx, from, name, f.node)
			}
			if made++; failure != nil && err == nil {
				err = fmt.Errorf("no drain will wait for the actors on %s: %w", name, failure)
				t.Events.Event(f.node, corev1.EventTypeWarning, "StetNotHeld", err.Error())
			}
		case f.hold != nil && (!plans[name].hold || f.leaving == "" && spent(f.hold)):
			err = errors.Join(err, t.release(ctx, f.hold))
		}
	}
	return err
}

// spent reports whether a later drain could not count on a hold.
func spent(hold *corev1.Pod) bool {
	return hold.DeletionTimestamp != nil || hold.Status.Phase == corev1.PodFailed || hold.Status.Phase == corev1.PodSucceeded
}

// makeHold gives the pod its template as its controller. A drain refuses a pod that has none, and an uninstall would leave it.
func (t *term) makeHold(ctx context.Context, template *corev1.PodTemplate, worker string, node *corev1.Node) error {
	from := template.Template.DeepCopy()
	pod := &corev1.Pod{ObjectMeta: from.ObjectMeta, Spec: from.Spec}
	pod.Name, pod.Spec.NodeName = template.Name+"-"+worker, node.Name
	pod.OwnerReferences = []metav1.OwnerReference{{APIVersion: "v1", Kind: "PodTemplate", Name: template.Name, UID: template.UID, Controller: new(true)}}
	if _, err := t.Kube.CoreV1().Pods(t.Namespace).Create(ctx, pod, metav1.CreateOptions{}); !apierrors.IsAlreadyExists(err) {
		return err
	}
	return nil
}

func (t *term) release(ctx context.Context, hold *corev1.Pod) error {
	err := t.Kube.CoreV1().Pods(t.Namespace).Delete(ctx, hold.Name,
		metav1.DeleteOptions{GracePeriodSeconds: new(int64(0)), Preconditions: &metav1.Preconditions{UID: &hold.UID}})
	if apierrors.IsNotFound(err) || apierrors.IsConflict(err) {
		return nil
	}
	return err
}
