// Stet-kube has the programs that only the Helm chart's pods run. Kubernetes's client would make every start of stet slower.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/join"
	"github.com/stet-run/stet/internal/kube/operator"
	"github.com/stet-run/stet/internal/kube/pod"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGINT, unix.SIGTERM)
	defer stop()
	root := &cobra.Command{Use: "stet-kube", Short: "The programs of Stet's Helm chart", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(operatorCommand(), workerCommand(), holdCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "stet-kube:", err)
		os.Exit(1)
	}
}

func operatorCommand() *cobra.Command {
	var (
		c      = operator.Config{Taints: map[string]time.Duration{}}
		taints map[string]string
	)
	cmd := &cobra.Command{
		Use: "operator", Short: "Issue the pods' bundles, and drain the workers of nodes that are leaving", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := join.CheckLifetime(c.Lifetime); err != nil {
				return err
			}
			for key, text := range taints {
				notice, err := time.ParseDuration(text)
				if err != nil || notice < 0 {
					return fmt.Errorf("the taint %s has an invalid time %q: write it like 2m, or 0s if the node waits for its pods", key, text)
				}
				c.Taints[key] = notice
			}
			server, err := rest.InClusterConfig()
			if err != nil {
				return err
			}
			server.QPS, server.Burst = 200, 400 // A worker's join takes six requests, and a fleet's come together.
			if c.Kube, err = kubernetes.NewForConfig(server); err != nil {
				return err
			}
			if c.IssuerKube, err = kubernetes.NewForConfig(server); err != nil {
				return err
			}
			l, err := net.Listen("tcp", fmt.Sprintf(":%d", config.IssuerPort))
			if err != nil {
				return err
			}
			return operator.Run(cmd.Context(), c, l)
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.Namespace, "namespace", "", "the release's namespace")
	f.StringVar(&c.Name, "release", "", "the release's name")
	f.StringVar(&c.Domain, "cluster-domain", "cluster.local", "the domain of the cluster's DNS")
	f.StringVar(&c.Pod, "pod", "", "this pod's name")
	f.BoolVar(&c.OwnStore, "own-store", false, "the release runs Stet's own store")
	f.StringVar(&c.S3CA, "s3-ca", "", "the S3 service's authority, in PEM (default: the system's)")
	f.StringSliceVar(&c.APIAddresses, "api", nil, "each host:port at which admins reach the controllers")
	f.DurationVar(&c.Lifetime, "lifetime", join.DefaultLifetime, "how long a worker's certificate lasts unless it is renewed")
	f.StringToStringVar(&taints, "taints", nil, "KEY=TIME of each taint that drains a node")
	return cmd
}

const workerHealth = "127.0.0.1:7308"

func workerCommand() *cobra.Command {
	c, keeper := pod.Config{Run: "/run/stet-pod", Data: config.DefaultDir, Health: workerHealth}, false
	cmd := &cobra.Command{
		Use: "worker -- COMMAND...", Short: "Run a worker that outlives this container", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, worker []string) error {
			if keeper {
				return pod.Keep(cmd.Context(), c, worker)
			}
			if err := pod.Check(c.Data); err != nil {
				return err
			}
			return pod.Attend(cmd.Context(), c, slices.Concat([]string{os.Args[0], "worker", "--keeper", "--"}, worker), os.Stderr)
		},
	}
	cmd.Flags().StringVar(&c.UID, "pod-uid", "", "this pod's UID")
	cmd.Flags().BoolVar(&keeper, "keeper", false, "be the process that runs outside the container")
	return cmd
}

func holdCommand() *cobra.Command {
	return &cobra.Command{
		Use: "hold", Short: "Keep an evicted pod running until the operator deletes it, or the worker is gone", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return pod.AwaitSilence(context.WithoutCancel(cmd.Context()), workerHealth, 30*time.Second)
		},
	}
}
