package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/join"
)

const (
	// audience is that of the tokens which the chart projects. The API server takes none of those as a credential.
	audience = "stet"
	// The API server gives these for a token that is bound to a pod.
	podNameKey, podUIDKey = "authentication.kubernetes.io/pod-name", "authentication.kubernetes.io/pod-uid"
	// hostsAnnotation lists further hosts for a pod's certificate.
	hostsAnnotation = "stet.run/hosts"
)

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", join.ErrRefused, fmt.Sprintf(format, args...))
}

// review returns the holder that a service account's token stands for, and its Node. The account gives its role, and the pod
// to which the token is bound gives its name: for a worker, that of the pod's node.
func (r Release) review(ctx context.Context, token string) (join.Holder, *corev1.Node, error) {
	role, pod, err := r.podOf(ctx, token)
	if err != nil {
		return join.Holder{}, nil, err
	}
	node, err := r.Kube.CoreV1().Nodes().Get(ctx, pod.Spec.NodeName, metav1.GetOptions{})
	if err != nil {
		return join.Holder{}, nil, fmt.Errorf("the node of the pod %s: %w", pod.Name, err)
	}
	holder := join.Holder{Role: role, Zone: node.Labels[corev1.LabelTopologyZone]}
	if role != pki.Worker {
		holder.Name = strings.TrimPrefix(pod.Name, r.object(""))
		holder.Hosts = append([]string{r.podHost(pod.Name)}, strings.Fields(pod.Annotations[hostsAnnotation])...)
		return holder, node, nil
	}
	i := slices.IndexFunc(node.Status.Addresses, func(a corev1.NodeAddress) bool { return a.Type == corev1.NodeInternalIP })
	if i < 0 {
		return join.Holder{}, nil, fmt.Errorf("the node %s has no InternalIP, at which the cluster would reach its worker", node.Name)
	}
	holder.Name, holder.Hosts = workerName(node.Name), []string{node.Status.Addresses[i].Address}
	return holder, node, nil
}

// podOf returns the pod to which a token is bound, if the chart has made that for a role.
func (r Release) podOf(ctx context.Context, token string) (pki.Role, *corev1.Pod, error) {
	review, err := r.Kube.AuthenticationV1().TokenReviews().Create(ctx,
		&authenticationv1.TokenReview{Spec: authenticationv1.TokenReviewSpec{Token: token, Audiences: []string{audience}}}, metav1.CreateOptions{})
	if err != nil {
		return "", nil, fmt.Errorf("review the token: %w", err)
	}
	if !review.Status.Authenticated || !slices.Contains(review.Status.Audiences, audience) {
		return "", nil, refuse("Kubernetes does not accept the token for the audience %s: %s", audience, review.Status.Error)
	}
	user := review.Status.User
	suffix, ours := strings.CutPrefix(user.Username, "system:serviceaccount:"+r.Namespace+":"+r.object(""))
	role := pki.Role(suffix)
	if !ours || !role.IsNode() {
		return "", nil, refuse("%s is not the service account of a role in the release %s/%s", user.Username, r.Namespace, r.Name)
	}
	name, uid := user.Extra[podNameKey], user.Extra[podUIDKey]
	if len(name) != 1 || len(uid) != 1 {
		return "", nil, refuse("the token is bound to no pod")
	}
	pod, err := r.Kube.CoreV1().Pods(r.Namespace).Get(ctx, name[0], metav1.GetOptions{})
	if apierrors.IsNotFound(err) || err == nil && string(pod.UID) != uid[0] {
		return "", nil, refuse("the token's pod %s is gone", name[0])
	} else if err != nil {
		return "", nil, err
	}
	kind := "StatefulSet"
	if role == pki.Worker {
		kind = "DaemonSet"
	}
	if owner := metav1.GetControllerOf(pod); owner == nil || owner.Kind != kind || owner.Name != r.object(suffix) {
		return "", nil, refuse("the pod %s does not belong to the %s %s", pod.Name, kind, r.object(suffix))
	}
	return role, pod, nil
}
