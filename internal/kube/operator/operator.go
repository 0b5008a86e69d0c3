// Package operator ties one release of the Helm chart to its Kubernetes.
//
// Every replica makes sure that the cluster has its credentials, and gives the release's pods their bundles.
// The one that holds a Lease also drains the workers of nodes that are leaving, holds those nodes meanwhile, and forgets the ones that are gone.
package operator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	typedcorev1 "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"
	"k8s.io/client-go/tools/record"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/join"
)

// workerLabel is "true" on the nodes that the chart gives a worker.
const workerLabel = "stet.run/worker"

// The chart puts these on each of its pods.
const (
	releaseLabel   = "app.kubernetes.io/instance"
	componentLabel = "app.kubernetes.io/component"
)

// A Release is one installation of the chart. The names of its objects begin with its own.
type Release struct {
	Kube            kubernetes.Interface
	Namespace, Name string
	// Domain is that of the cluster's DNS, such as cluster.local.
	Domain string
}

func (r Release) object(suffix string) string { return r.Name + "-" + suffix }

// podHost returns the DNS name of one of the release's StatefulSets' pods.
func (r Release) podHost(pod string) string {
	return strings.Join([]string{pod, r.object("nodes"), r.Namespace, "svc", r.Domain}, ".")
}

// workerName returns that of the worker on a node. It is the node's own, unless that is too long.
func workerName(node string) string {
	if pki.CheckNode(node) == nil {
		return node
	}
	return fmt.Sprintf("%.52s-%.5x", node, sha256.Sum256([]byte(node)))
}

// Config describes one replica.
type Config struct {
	Release
	// IssuerKube is a client with a rate limit of its own. Workers that ask again and again must not delay the holds that they wait for.
	IssuerKube kubernetes.Interface
	// Pod is the replica's own name.
	Pod string
	// OwnStore says that the chart runs Stet's own store.
	OwnStore bool
	// S3CA, unless it is empty, is the authority of another maker's S3 service, in PEM.
	S3CA string
	// APIAddresses are the host:port at which admins reach the controllers.
	APIAddresses []string
	// Lifetime is that of a worker's certificate.
	Lifetime time.Duration
	// Taints is as in [Nodes].
	Taints map[string]time.Duration
}

// Run serves until ctx ends, or until the replica has lost its Lease. The issuer answers on l.
func Run(ctx context.Context, c Config, l net.Listener) error {
	cluster, err := c.OpenCredentials(ctx, c.OwnStore)
	if err != nil {
		return err
	}
	cluster.Shared.S3CA = cmp.Or(c.S3CA, cluster.Shared.S3CA)
	if err := c.PublishCredentials(ctx, cluster, c.APIAddresses); err != nil {
		return err
	}
	admin, err := cluster.Authority().Issue(pki.Admin, c.object("operator"))
	if err != nil {
		return err
	}
	stet, err := client.New(client.Config{Controllers: cluster.Shared.Controllers, Identity: admin.PEM()})
	if err != nil {
		return err
	}
	defer stet.Close()
	events := record.NewBroadcaster(record.WithContext(ctx))
	defer events.Shutdown()
	events.StartRecordingToSink(&typedcorev1.EventSinkImpl{Interface: c.Kube.CoreV1().Events("")})
	nodes := Nodes{Release: c.Release, Stet: stet, Taints: c.Taints, Events: events.NewRecorder(scheme.Scheme, corev1.EventSource{Component: c.object("operator")})}

	gate := nodes
	gate.Kube = c.IssuerKube

	group, running := errgroup.WithContext(ctx)
	group.Go(func() error {
		return (&join.Issuer{Cluster: cluster, Lifetime: c.Lifetime, Review: gate.Admit}).Serve(running, l)
	})
	group.Go(func() error { return c.lead(running, nodes.Run) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// lead waits for the Lease, and calls work for as long as it has that.
func (c Config) lead(ctx context.Context, work func(context.Context) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{
		Lock: &resourcelock.LeaseLock{
			LeaseMeta: metav1.ObjectMeta{Namespace: c.Namespace, Name: c.object("operator")},
			Client:    c.Kube.CoordinationV1(), LockConfig: resourcelock.ResourceLockConfig{Identity: c.Pod},
		},
		LeaseDuration: 15 * time.Second, RenewDeadline: 10 * time.Second, RetryPeriod: 2 * time.Second, ReleaseOnCancel: true,
		Callbacks: leaderelection.LeaderCallbacks{
			OnStartedLeading: func(ctx context.Context) { fail(work(ctx)) },
			OnStoppedLeading: func() { fail(errors.New("this replica has lost its Lease")) },
		},
	})
	return context.Cause(ctx)
}
