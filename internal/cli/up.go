//go:build linux && amd64

package cli

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/doctor"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/control/lease"
)

func (a *app) up() *cobra.Command {
	given := local.Settings{}
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster on this machine, and bring back its actors",
		Long: `Start three controllers, a gateway, an egress node, and some stores and workers in the
background, in the directory that STET_DIR names, and return when they are ready.
The directory remembers the flags. On a running cluster, this ends every fault.`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := lease.CheckTerm(given.Lease); err != nil {
				return err
			}
			if given.Egress != "" {
				if given.Egress, err = filepath.Abs(given.Egress); err != nil {
					return err
				}
			}
			if given.Binary != "" {
				if given.Binary, err = findBinary(given.Binary); err != nil {
					return fmt.Errorf("--stet: %w", err)
				}
			}
			if os.Geteuid() == 0 {
				if err := needs(doctor.Run()); err != nil {
					return err
				}
			}
			e, err := local.Up(cmd.Context(), clusterDir(), func(s *local.Settings) { overrideSettings(cmd.Flags(), s, given) }, a)
			if err != nil {
				return err
			}
			return a.report(e, func(w io.Writer) { fmt.Fprintf(w, "The cluster in %s is up. Its gateway is %s.\n", e.Dir, e.Gateway) })
		},
	}
	f := cmd.Flags()
	f.IntVar(&given.Workers, "workers", local.DefaultWorkers, "number of workers")
	f.IntVar(&given.Stores, "stores", local.DefaultStores, "number of store nodes")
	f.IntVar(&given.Zones, "zones", 0, "deal the nodes of each role in turn to so many zones, zone-1 and on")
	f.IntVar(&given.FirstPort, "port", config.GatewayPort, "where to start looking for free ports on 127.0.0.1; 0 takes any")
	f.StringSliceVar(&given.Allow, "allow", nil, "private `ranges` that actors may reach, such as 10.1.0.0/16")
	f.StringSliceVar(&given.Deny, "deny", nil, "further `ranges` that actors may not reach")
	f.StringSliceVar(&given.Resolvers, "resolvers", nil, "name `servers` for actors (default: the host's)")
	f.StringVar(&given.Egress, "egress-netns", "", "`path` of a network namespace from which actors' connections leave (default: the host's)")
	// Direct saves the egress node's hop, which cost 2.5 ms for each request and 8 ms for each connection between
	// machines; on a local cluster the gain was not measured. It is off because a drain then waits for actors'
	// connections, mostly until its timeout. Turn it on to rehearse a cluster that has no egress node. See
	// journal/carrying-connections.md.
	f.BoolVar(&given.Direct, "direct", false, "use no egress node: a worker then forwards the connections of actors that have left, and its drain waits for them")
	// AsS3 rehearses a cluster on a cloud's S3, and is off because that is slower. See journal/followers-on-s3.md.
	f.BoolVar(&given.AsS3, "as-s3", false, "treat the store as a cloud's S3: only plain calls, each 40 ms late, and the defaults for such a service")
	f.StringVar(&given.Binary, "stet", "", "`path` of another release's binary for the nodes that start now, to rehearse an upgrade")
	f.Var(&given.Bandwidth, "bandwidth", "each worker's bytes a second for routine checkpoints")
	f.Var(&given.StageMemory, "stage-memory", "each worker's memory for changed pages before they spill to disk")
	f.DurationVar(&given.Lease, "lease", lease.DefaultTerm, "silence after which a worker counts as dead, from 500ms to 5s")
	return cmd
}

// findBinary returns the absolute path of a program.
func findBinary(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// overrideSettings copies to s those settings whose flags were given.
func overrideSettings(flags *pflag.FlagSet, s *local.Settings, given local.Settings) {
	list := func(l []string) []string { return slices.Concat(l) } // nil if empty, as it is remembered
	for name, set := range map[string]func(){
		"workers":      func() { s.Workers = given.Workers },
		"stores":       func() { s.Stores = given.Stores },
		"zones":        func() { s.Zones = given.Zones },
		"port":         func() { s.FirstPort = given.FirstPort },
		"allow":        func() { s.Allow = list(given.Allow) },
		"deny":         func() { s.Deny = list(given.Deny) },
		"resolvers":    func() { s.Resolvers = list(given.Resolvers) },
		"egress-netns": func() { s.Egress = given.Egress },
		"direct":       func() { s.Direct = given.Direct },
		"as-s3":        func() { s.AsS3 = given.AsS3 },
		"stet":         func() { s.Binary = given.Binary },
		"bandwidth":    func() { s.Bandwidth = given.Bandwidth },
		"lease":        func() { s.Lease = given.Lease },
		"stage-memory": func() { s.StageMemory = given.StageMemory },
	} {
		if flags.Changed(name) {
			set()
		}
	}
}
