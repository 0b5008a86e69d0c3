//go:build linux

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/join"
)

// A bundle says where a node's or a user's bundle is.
type bundle struct {
	Name string   `json:"name"`
	Role pki.Role `json:"role"`
	Host string   `json:"host"`
	Path string   `json:"path"`
	file config.File
}

func (a *app) issue() *cobra.Command {
	var (
		path  string
		token bool
		valid time.Duration
	)
	cmd := &cobra.Command{
		Use:   "issue ROLE NAME [HOST...]",
		Short: "Make the bundle with which a node joins, or a user connects",
		Long: `Make a bundle: one private file with credentials and settings. ROLE is worker,
store, gateway, egress, controller, admin, or monitor, who can read only metrics.
Other nodes reach a node at its first HOST.

The ROLE group, with --token, is for an autoscaling group: any number of workers
join with that one token, through the hosts that run 'stet issuer'.`,
		Example: "  stet issue worker worker-9 10.0.0.9 --token\n  stet issue group spot 10.0.0.1 10.0.0.2 --token --valid 2160h\n  stet issue admin ci --file ci.yaml",
		Args:    arguments(2, many),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("valid") && !token {
				return errors.New("a bundle does not expire: add --token, or leave out --valid")
			}
			dir, role, name, hosts := clusterDir(), pki.Role(args[0]), args[1], args[2:]
			cluster, err := config.OpenCluster(dir)
			if err != nil {
				return err
			}
			if controllers, isLocal := localControllers(dir); isLocal && (role.IsNode() || role == pki.Group) {
				return fmt.Errorf("%s is a cluster on this machine, which no other can reach: use 'stet up --workers N'", dir)
			} else if isLocal {
				cluster.Shared.Controllers = controllers
			}
			if role == pki.Group {
				if !token {
					return errors.New("a group has no bundle: add --token")
				}
				word, err := join.GroupToken(cluster, name, hosts, valid)
				if err != nil {
					return err
				}
				return a.say(map[string]string{"token": word}, "%s", word)
			}
			f, err := cluster.Issue(role, name, hosts...)
			if err != nil {
				return err
			}
			replaced := config.BundlePath(dir, name)
			if info, err := os.Stat(path); err == nil && path != "-" && info.Mode().IsRegular() && info.Size() > 0 {
				replaced = path
			}
			if kept, err := f.Inherit(replaced); err != nil {
				return err
			} else if len(kept) > 0 {
				fmt.Fprintf(a.stderr, "Kept from %s: %s.\n", replaced, strings.Join(kept, ", "))
			}
			if token {
				if !role.IsNode() {
					return fmt.Errorf("a token is for a node: give a user a bundle, with 'stet issue %s %s --file FILE'", role, name)
				}
				word, err := cluster.Invite(f, name, valid)
				if err != nil {
					return err
				}
				return a.say(map[string]string{"token": word}, "%s", word)
			}
			if path == "-" {
				_, err := a.stdout.Write(f.Encode())
				return err
			}
			b := bundle{Name: name, Role: role, Path: cmp.Or(path, config.BundlePath(dir, name))}
			if len(hosts) > 0 {
				b.Host = hosts[0]
			}
			if err := config.WriteBundle(dir, b.Path, f); err != nil {
				return err
			}
			if !role.IsNode() {
				return a.say(b, "Wrote %s. Use it by setting STET_CONFIG to its path.", b.Path)
			}
			return a.say(b, "Wrote %s. Copy it to %s and run 'stet %s --config FILE' there.", b.Path, b.Host, role)
		},
	}
	cmd.Flags().StringVar(&path, "file", "", "where to write it; - prints it (default: bundles/NAME.yaml in STET_DIR)")
	// A token starts a node with no file to copy. It is off because a token expires, and needs
	// a controller at the node's first start. Turn it on to provision through a variable, as with cloud-init. See
	// journal/metrics-and-tokens.md.
	cmd.Flags().BoolVar(&token, "token", false, "print it as one word, for a node's "+tokenVariable)
	cmd.Flags().DurationVar(&valid, "valid", 24*time.Hour, "how long a machine can begin to use the token")
	cmd.MarkFlagsMutuallyExclusive("file", "token")
	return cmd
}
