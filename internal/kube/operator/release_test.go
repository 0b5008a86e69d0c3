package operator

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/fake"
	clienttesting "k8s.io/client-go/testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/join"
)

func TestOnlyTheReleasesOwnPodsGetABundle(t *testing.T) {
	pod := func(name, kind, owner string) *corev1.Pod {
		return &corev1.Pod{Spec: corev1.PodSpec{NodeName: "n1"}, ObjectMeta: metav1.ObjectMeta{
			Namespace: "ns", Name: name, UID: types.UID(name), Annotations: map[string]string{hostsAnnotation: "extra"},
			OwnerReferences: []metav1.OwnerReference{{Kind: kind, Name: owner, Controller: new(true)}},
		}}
	}
	api := fake.NewClientset(
		pod("r-worker-x", "DaemonSet", "r-worker"), pod("r-store-2", "StatefulSet", "r-store"), pod("job", "Job", "r-worker"), pod("r-admin-1", "StatefulSet", "r-admin"),
		&corev1.Node{
			ObjectMeta: metav1.ObjectMeta{Name: "n1", Labels: map[string]string{corev1.LabelTopologyZone: "b"}},
			Status:     corev1.NodeStatus{Addresses: []corev1.NodeAddress{{Type: corev1.NodeExternalIP, Address: "192.0.2.1"}, {Type: corev1.NodeInternalIP, Address: "10.0.0.1"}}},
		})
	// A token here is its audience, its account, and the name and UID of its pod.
	api.PrependReactor("create", "tokenreviews", func(action clienttesting.Action) (bool, runtime.Object, error) {
		review := action.(clienttesting.CreateAction).GetObject().(*authenticationv1.TokenReview)
		if words := strings.Fields(review.Spec.Token); len(words) >= 2 {
			review.Status = authenticationv1.TokenReviewStatus{Authenticated: true, Audiences: words[:1], User: authenticationv1.UserInfo{Username: "system:serviceaccount:" + words[1]}}
			if len(words) == 4 {
				review.Status.User.Extra = map[string]authenticationv1.ExtraValue{podNameKey: words[2:3], podUIDKey: words[3:]}
			}
		}
		return true, review, nil
	})
	release := Release{Kube: api, Namespace: "ns", Name: "r", Domain: "d"}
	for token, want := range map[string]string{
		"stet ns:r-worker r-worker-x r-worker-x":    "{worker n1 [10.0.0.1] b}",
		"stet ns:r-store r-store-2 r-store-2":       "{store store-2 [r-store-2.r-nodes.ns.svc.d extra] b}",
		"nonsense":                                  "does not accept the token",
		"api ns:r-worker r-worker-x r-worker-x":     "does not accept the token",
		"stet other:r-worker r-worker-x r-worker-x": "is not the service account of a role",
		"stet ns:default r-worker-x r-worker-x":     "is not the service account of a role",
		"stet ns:r-admin r-admin-1 r-admin-1":       "is not the service account of a role",
		"stet ns:r-worker":                          "bound to no pod",
		"stet ns:r-worker r-worker-x earlier":       "is gone",
		"stet ns:r-worker r-worker-y r-worker-y":    "is gone",
		"stet ns:r-worker job job":                  "does not belong to the DaemonSet r-worker",
		"stet ns:r-controller r-store-2 r-store-2":  "does not belong to the StatefulSet r-controller",
	} {
		holder, _, err := release.review(t.Context(), token)
		if got := fmt.Sprint(holder, err); !strings.Contains(got, want) || errors.Is(err, join.ErrRefused) == strings.HasPrefix(want, "{") {
			t.Errorf("%s: want %s, got %s", token, want, got)
		}
	}
}

func TestEveryNodesNameMakesAWorkers(t *testing.T) {
	long := strings.Repeat("n", 252)
	if a, b := workerName(long+"a"), workerName(long+"b"); a == b || pki.CheckNode(a) != nil || workerName("ip-10-0-0-1.ec2.internal") != "ip-10-0-0-1.ec2.internal" {
		t.Errorf("got %s and %s", a, b)
	}
}

func TestAClusterIsFoundedOnceAndItsKeysAreNeverReplaced(t *testing.T) {
	ctx, release := t.Context(), Release{Kube: fake.NewClientset(), Namespace: "ns", Name: "r", Domain: "d"}
	secrets := release.Kube.CoreV1().Secrets("ns")
	start := func(address string) (admin config.File, authority []byte) {
		cluster, err := release.OpenCredentials(ctx, true)
		if err == nil {
			err = release.PublishCredentials(ctx, cluster, []string{address})
		}
		secret, getErr := secrets.Get(ctx, "r-admin", metav1.GetOptions{})
		if err == nil && getErr == nil {
			admin, err = config.Parse("admin", bytes.NewReader(secret.Data[config.AdminFile]))
		}
		if err := errors.Join(err, getErr); err != nil {
			t.Fatal(err)
		}
		return admin, cluster.Authority().PEM()
	}
	first, authority := start("a:1")
	if second, again := start("b:1"); !bytes.Equal(again, authority) || second.Identity != first.Identity || second.Controllers[0] != "b:1" {
		t.Errorf("the second start has changed a key, or has left the addresses %v", second.Controllers)
	}

	refuses := func(r Release, ownStore bool, want string) {
		t.Helper()
		if _, err := r.OpenCredentials(ctx, ownStore); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	refuses(release, false, "the other kind of store")
	elsewhere := release
	elsewhere.Domain = "e"
	refuses(elsewhere, true, "does not list the controller")
	if _, err := secrets.Update(ctx, &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: "r-cluster"}}, metav1.UpdateOptions{}); err != nil {
		t.Fatal(err)
	}
	refuses(release, true, "it lacks cluster.key")
	if err := secrets.Delete(ctx, "r-cluster", metav1.DeleteOptions{}); err != nil {
		t.Fatal(err)
	}
	refuses(release, true, "restore it from your copy")
}
