package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func (a *app) key() *cobra.Command {
	cmd := group("key", "Show or change the key under which snapshots are encrypted")
	cmd.AddCommand(a.keyStatus(), a.keyNew(), a.keyTrust())
	return cmd
}

// keepKeys tells the operator what cannot be replaced.
func keepKeys(dir string) string {
	return fmt.Sprintf("Keep a copy of %s away from the cluster: no snapshot can be read without it.", filepath.Join(dir, config.KeyFile))
}

type keyStatus struct {
	// InUse is empty if snapshots are not encrypted.
	InUse    string `json:"in_use"`
	Complete bool   `json:"complete"`
	// Newest is the newest in STET_DIR.
	Newest    string   `json:"newest"`
	Obstacles []string `json:"obstacles"`
	// Signer is that of the cluster's exports, and Trusted has those of other clusters.
	Signer  string   `json:"signer"`
	Trusted []string `json:"trusted"`
}

func (a *app) keyStatus() *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Say which key is in use, and whether every actor is under it", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			var s keyStatus
			keys, _ := config.LoadKeys(clusterDir()) // An admin need not have them.
			if newest, ok := keyring.NewCluster(keys...).Newest(); ok {
				s.Newest = newest.ID()
			}
			res, err := c.DescribeKey(ctx, s.Newest)
			if err != nil {
				return err
			}
			s.InUse, s.Complete, s.Obstacles = res.Id, res.Complete, append([]string{}, res.Obstacles...)
			s.Signer, s.Trusted = res.Signer, append([]string{}, res.Trusted...)
			return a.report(s, s.print)
		}),
	}
}

func (s keyStatus) print(w io.Writer) {
	switch {
	case s.InUse == "" && s.Newest == "":
		fmt.Fprintln(w, "Snapshots are not encrypted. 'stet key new' makes a key.")
	case s.InUse == "":
		fmt.Fprintln(w, "Snapshots are not encrypted.")
	case s.Complete:
		fmt.Fprintf(w, "Key %s is in use, for every actor.\n", s.InUse)
	default:
		fmt.Fprintf(w, "Key %s is in use for new actors, and the others are being brought under it.\n", s.InUse)
	}
	if s.Newest != "" && s.Newest != s.InUse {
		fmt.Fprintf(w, "Key %s is the newest in %s, and is not in use.\n", s.Newest, config.KeyFile)
	}
	for _, obstacle := range s.Obstacles {
		fmt.Fprintln(w, "  "+printable(obstacle))
	}
	if s.Signer != "" {
		fmt.Fprintln(w, "Its exports are signed by", s.Signer)
	}
	for _, signer := range s.Trusted {
		fmt.Fprintln(w, "It trusts those signed by", signer)
	}
}

func (a *app) keyTrust() *cobra.Command {
	var revoke bool
	cmd := &cobra.Command{
		Use: "trust SIGNER", Short: "Let tenants import what another cluster has exported", Args: arguments(1, 1),
		Long: `SIGNER is what 'stet key status' shows in the other cluster. Take it only from
that cluster's operator, whom you then trust with your workers' kernels.`,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.TrustSigner(ctx, args[0], revoke); err != nil {
				return err
			}
			may := "now"
			if revoke {
				may = "no longer"
			}
			return a.say(map[string]any{"signer": args[0], "trusted": !revoke}, "tenants may %s import the exports of %s", may, args[0])
		}),
	}
	cmd.Flags().BoolVar(&revoke, "revoke", false, "end that trust")
	return cmd
}

func (a *app) keyNew() *cobra.Command {
	return &cobra.Command{
		Use: "new", Short: "Make the cluster's next key, or the first of an upgraded cluster", Args: arguments(0, 0),
		Long: `Add a key to ` + config.KeyFile + ` in STET_DIR. Once every controller has been restarted
with a new bundle, the cluster uses it for all actors, which run on meanwhile.`,
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			dir := clusterDir()
			keys, err := config.LoadKeys(dir)
			if err != nil {
				return err
			}
			res, err := c.DescribeKey(ctx, "")
			if err != nil {
				return err
			}
			// Bundles with only the new key would replace the last copies of the one in use.
			if have := keyring.NewCluster(keys...).IDs(); res.Id != "" && !slices.Contains(have, res.Id) {
				return &keyring.MissingError{Needed: res.Id, Given: have}
			}
			key, err := config.AddKey(dir)
			if err != nil {
				return err
			}
			return a.say(map[string]string{"id": key.ID()}, "Made key %s. %s Then issue each controller's bundle again, and restart them one at a time. 'stet key status' shows the progress.", key.ID(), keepKeys(dir))
		}),
	}
}
