//go:build linux

package cli

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/join"
)

func (a *app) issuer() *cobra.Command {
	var (
		listen string
		issuer join.Issuer
	)
	cmd := &cobra.Command{
		Use: "issuer", Short: "Give the workers of autoscaling groups their certificates", Args: arguments(0, 0),
		Long: `Give a bundle to each worker that shows a token from 'stet issue group', and renew
its certificate. STET_DIR must hold the cluster's credentials, as for 'stet issue',
so never run this on a worker.`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := join.CheckLifetime(issuer.Lifetime); err != nil {
				return err
			}
			if issuer.Cluster, err = config.OpenCluster(clusterDir()); err != nil {
				return err
			}
			l, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			return issuer.Serve(cmd.Context(), l)
		},
	}
	cmd.Flags().StringVar(&listen, "listen", fmt.Sprintf(":%d", config.IssuerPort), "`host:port` to bind")
	cmd.Flags().DurationVar(&issuer.Lifetime, "lifetime", join.DefaultLifetime, "how long a worker's certificate lasts unless it is renewed")
	return cmd
}
