//go:build linux

package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
)

func (a *app) init() *cobra.Command {
	var (
		hosts  = map[pki.Role]*[]string{}
		shared config.File
	)
	cmd := &cobra.Command{
		Use:   "init --controllers HOST,... --stores HOST,...",
		Short: "Make the credentials of a cluster on real machines",
		Long: `Make a cluster's credentials in STET_DIR, with a bundle for each node. Copy each
bundle to its machine and run 'stet ROLE --config BUNDLE' there. Roles may share
a machine. Add nodes later with 'stet issue'.

Snapshots are encrypted under the key in cluster.key, which is made unless
STET_DIR has one. Keep a copy of it away from the cluster.

With --s3-endpoints in place of --stores, lasting keys in AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY go into the bundles. Without such keys, each node finds its
own credentials as AWS tools do, such as its machine's role.`,
		Args: arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			dir := clusterDir()
			if config.Exists(dir) {
				return fmt.Errorf("%s already holds a cluster: add nodes with 'stet issue', or set STET_DIR to another directory", dir)
			}
			cluster, err := newCluster(*hosts[pki.Controller], *hosts[pki.Store], shared)
			if err == nil {
				err = cluster.KeepKeys(dir)
			}
			if err != nil {
				return err
			}
			bundles, err := issueAll(cluster, dir, hosts)
			if err != nil {
				return err
			}
			for _, b := range bundles {
				if err := config.WriteBundle(dir, b.Path, b.file); err != nil {
					return err
				}
			}
			if err := cluster.Save(dir); err != nil {
				return err
			}
			defer fmt.Fprintln(a.stderr, keepKeys(dir))
			return a.report(bundles, func(w io.Writer) {
				row(w, "NAME", "HOST", "BUNDLE")
				for _, b := range bundles {
					row(w, b.Name, b.Host, b.Path)
				}
			})
		},
	}
	f := cmd.Flags()
	for _, r := range nodeRoles {
		flag, node := string(r)+"s", "a "+string(r)
		if r == pki.Egress {
			flag, node = "egress", "an egress node"
		}
		hosts[r] = f.StringSlice(flag, nil, "the `hosts` that run "+node)
	}
	f.StringVar(&shared.URL, "url", "", "base of the URLs that users are given (default: each gateway's own address)")
	f.StringSliceVar(&shared.S3Endpoints, "s3-endpoints", nil, "`URLs` of an S3 service with conditional writes, in place of stores")
	f.StringVar(&shared.S3Bucket, "s3-bucket", "stet", "the bucket")
	f.StringVar(&shared.S3Region, "s3-region", "us-east-1", "the bucket's region")
	return cmd
}

var nodeRoles = []pki.Role{pki.Controller, pki.Store, pki.Gateway, pki.Egress, pki.Worker}

func newCluster(controllers, stores []string, given config.File) (*config.Cluster, error) {
	external := len(given.S3Endpoints) > 0
	switch {
	case len(controllers) == 0:
		return nil, errors.New("no controllers: give --controllers three hosts, or one for a trial")
	case external && len(stores) > 0:
		return nil, errors.New("both --stores and --s3-endpoints are given: choose one")
	case !external && len(stores) < 3:
		return nil, errors.New("the store keeps three copies: give --stores three hosts or more, or use --s3-endpoints")
	}
	c, err := config.NewCluster(controllers, stores)
	if err != nil {
		return nil, err
	}
	s := &c.Shared
	s.Scheme, s.URL, s.S3Bucket, s.S3Region = "https", given.URL, given.S3Bucket, given.S3Region
	if external {
		s.S3Endpoints = given.S3Endpoints
	}
	if external && os.Getenv("AWS_SESSION_TOKEN") == "" { // A session's keys would expire in the bundles.
		s.S3AccessKey, s.S3SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		if (s.S3AccessKey == "") != (s.S3SecretKey == "") {
			return nil, errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set: give both, or neither")
		}
	}
	return c, nil
}

// issueAll makes the admin's bundle and that of each node.
func issueAll(c *config.Cluster, dir string, hosts map[pki.Role]*[]string) ([]bundle, error) {
	for _, r := range slices.Sorted(maps.Keys(hosts)) {
		c.Shield(*hosts[r]...)
	}
	for _, host := range *hosts[pki.Egress] {
		c.Shared.Egress = append(c.Shared.Egress, net.JoinHostPort(host, strconv.Itoa(config.EgressPort)))
	}
	admin, err := c.Issue(pki.Admin, "admin")
	bundles := []bundle{{"admin", pki.Admin, "", filepath.Join(dir, config.AdminFile), admin}}
	for _, r := range nodeRoles {
		for i, host := range *hosts[r] {
			if slices.Index(*hosts[r], host) != i {
				return nil, fmt.Errorf("%s is given twice as a %s: name each host once for a role", host, r)
			}
			name := config.NodeName(r, i+1)
			f, failed := c.Issue(r, name, host)
			if failed != nil {
				return nil, failed
			}
			bundles = append(bundles, bundle{name, r, host, config.BundlePath(dir, name), f})
		}
	}
	return bundles, err
}
