// Package kubernetes checks the Helm chart without a Kubernetes. run.sh installs it on one.
package kubernetes

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
)

const chart = "../../deploy/helm/stet"

type helm string

func (h helm) run(verb string, args ...string) (string, error) {
	cmd := exec.Command(string(h), append([]string{verb, chart, "--kube-version=1.34.0", "--set=image=stet:1"}, args...)...)
	cmd.Env = append(os.Environ(), "KUBECONFIG="+os.DevNull)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// pods lints and renders the chart, checks each object against Kubernetes's types, and returns the pods' specs by the name of their container.
func (h helm) pods(t *testing.T, args ...string) map[string]corev1.PodSpec {
	t.Helper()
	if out, err := h.run("lint", append(args, "--strict")...); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	out, err := h.run("template", append(args, "--name-template=r", "--namespace=ns")...)
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	pods, decoder := map[string]corev1.PodSpec{}, serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer()
	for _, document := range strings.Split(out, "---\n# Source: ")[1:] {
		object, _, err := decoder.Decode([]byte("# "+document), nil, nil)
		if err != nil {
			t.Fatalf("%v in:\n%s", err, document)
		}
		var spec corev1.PodSpec
		switch o := object.(type) {
		case *appsv1.StatefulSet:
			spec = o.Spec.Template.Spec
		case *appsv1.DaemonSet:
			spec = o.Spec.Template.Spec
		case *appsv1.Deployment:
			spec = o.Spec.Template.Spec
		case *corev1.PodTemplate:
			spec = o.Template.Spec
		default:
			continue
		}
		pods[spec.Containers[0].Name] = spec
	}
	return pods
}

// settings returns what a role makes of its pod's arguments.
func settings(t *testing.T, pods map[string]corev1.PodSpec, role pki.Role) (f config.File) {
	t.Helper()
	flags := pflag.NewFlagSet(string(role), pflag.ContinueOnError)
	override := config.Flags(flags, role)
	if err := flags.Parse(pods[string(role)].Containers[0].Args); err != nil {
		t.Fatalf("%s: %v", role, err)
	}
	override(&f)
	if err := f.CheckIssuers(); err != nil {
		t.Errorf("%s: %v", role, err)
	}
	return f
}

func TestTheChart(t *testing.T) {
	dir := t.TempDir()
	install := exec.Command("go", "install", "-ldflags=-s", "helm.sh/helm/v3/cmd/helm@v3.22.2")
	install.Env = append(os.Environ(), "GOBIN="+dir)
	if out, err := install.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	h := helm(filepath.Join(dir, "helm"))

	t.Run("runs every role on its own store", func(t *testing.T) {
		values := filepath.Join(dir, "values.yaml") // As Notepad saves it.
		text := "\ufeffstores: {replicas: 4}\r\nworkers:\r\n  settings: {bandwidth: 200000000, lease: 3s, allow: [10.8.0.0/16, 10.9.0.1]}\r\n"
		if err := os.WriteFile(values, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		pods := h.pods(t, "--values", values)
		for _, role := range []pki.Role{pki.Controller, pki.Store, pki.Gateway, pki.Egress} {
			settings(t, pods, role)
		}
		f := settings(t, pods, pki.Worker)
		if f.Bandwidth != 200e6 || len(f.Allow) != 2 || f.OnStop != "drain" || len(f.Egress) != 2 || !slices.Contains(f.S3Endpoints, "https://r-store-4.r-nodes.ns.svc.cluster.local:7303") {
			t.Errorf("the worker's settings are %+v", f)
		}
		if grace := *pods["worker"].TerminationGracePeriodSeconds; float64(grace) <= f.StopTimeout.Seconds() {
			t.Errorf("a worker is killed after %d s, and may drain for %v", grace, f.StopTimeout)
		}
		for name, spec := range pods {
			apart := spec.Affinity != nil && spec.Affinity.NodeAffinity != nil
			if apart == (name == "worker" || name == "hold") {
				t.Errorf("%s: kept off the workers' nodes: %v", name, apart)
			}
		}
		for _, toleration := range pods["hold"].Tolerations {
			if toleration.Effect != corev1.TaintEffectNoExecute {
				t.Errorf("Karpenter would not wait for a hold that tolerates %+v", toleration)
			}
		}
	})

	t.Run("has no worker ended that still has actors", func(t *testing.T) {
		const year = 365 * 24 * 60 * 60
		probe := h.pods(t)["worker"].Containers[0].ReadinessProbe
		if seconds := int64(probe.FailureThreshold) * int64(probe.PeriodSeconds); seconds < year {
			t.Errorf("an outage of the store makes all workers unready after %d s, and an upgrade then deletes them together", seconds)
		}
		out, err := h.run("template", "--show-only=templates/workers.yaml")
		if err != nil || !strings.Contains(out, `cluster-autoscaler.kubernetes.io/enable-ds-eviction: "false"`) {
			t.Errorf("the cluster autoscaler would evict a worker: %v", err)
		}
	})

	t.Run("has a hold that no early signal ends", func(t *testing.T) {
		checkHoldOutlastsSignals(t, h.pods(t)["hold"].Containers[0].Command)
	})

	t.Run("runs no store beside a bucket", func(t *testing.T) {
		pods := h.pods(t, "--set=s3.endpoint=https://s3.example.com,s3.secret=keys,egress.replicas=0,gateways.tlsSecret=tls,gateways.url=https://a.example.com")
		_, store := pods["store"]
		_, egress := pods["egress"]
		if store || egress || len(settings(t, pods, pki.Worker).Egress) > 0 || settings(t, pods, pki.Gateway).TLSCert == "" {
			t.Errorf("the pods are %+v", pods)
		}
		for _, role := range []pki.Role{pki.Controller, pki.Worker} {
			if f := settings(t, pods, role); !slices.Equal(f.S3Endpoints, []string{"https://s3.example.com"}) || len(pods[string(role)].Containers[0].EnvFrom) != 1 {
				t.Errorf("%s has the endpoints %v, or no keys", role, f.S3Endpoints)
			}
		}
	})

	t.Run("has a monitor for Prometheus", func(t *testing.T) {
		if out, err := h.run("template", "--api-versions=monitoring.coreos.com/v1/PodMonitor"); err != nil || !strings.Contains(out, "kind: PodMonitor") {
			t.Errorf("%v: %s", err, out)
		}
	})

	t.Run("names a bad value", func(t *testing.T) {
		for set, want := range map[string]string{
			"image=":                           "image is not set",
			"stores.replicas=2":                "replicas",
			"worker.hostPath=/data":            "worker",
			"s3.endpoint=s3.example.com":       "endpoint",
			"s3.secret=keys":                   "no endpoint",
			"drain.taints.spot=soon":           "spot",
			"workers.settings.on-stop=restart": "the chart itself sets the worker's setting on-stop",
		} {
			if out, err := h.run("template", "--set", set); err == nil || !strings.Contains(out, want) {
				t.Errorf("%s: want %q, got %v: %.300s", set, want, err, out)
			}
		}
	})
}
