//go:build linux && amd64

package cli

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
)

func (a *app) s3() *cobra.Command {
	return &cobra.Command{
		Use:     "s3-env",
		Short:   "Print the environment with which AWS tools reach the store",
		Example: "  eval \"$(stet s3-env)\" && aws s3 ls \"s3://$STET_BUCKET/\"",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			dir, err := filepath.Abs(clusterDir())
			if err != nil {
				return err
			}
			cluster, err := config.OpenCluster(dir)
			if err != nil {
				return err
			}
			s3 := cluster.Shared.S3()
			if e, isLocal := local.Find(dir); isLocal {
				s3.Endpoints = e.S3
			}
			if len(s3.Endpoints) == 0 {
				return fmt.Errorf("%s names no store: set s3-endpoints there", filepath.Join(dir, config.SharedFile))
			}
			env := map[string]string{"AWS_ENDPOINT_URL": s3.Endpoints[0], "AWS_REGION": s3.Region, "STET_BUCKET": s3.Bucket}
			if s3.AccessKey != "" {
				env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"] = s3.AccessKey, s3.SecretKey
			}
			if s3.CA != "" {
				env["AWS_CA_BUNDLE"] = filepath.Join(dir, config.CAFile)
			}
			if a.format == asJSON {
				return a.report(env, nil)
			}
			var script strings.Builder
			for _, name := range slices.Sorted(maps.Keys(env)) {
				fmt.Fprintf(&script, "export %s='%s'\n", name, strings.ReplaceAll(env[name], "'", `'\''`))
			}
			_, err = io.WriteString(a.stdout, script.String())
			return err
		},
	}
}
