// Package chaos runs a cluster on this machine and fails it, in episodes drawn
// from a seed. It drives the stet binary as a user would. The actors' outside is
// a private network namespace, so nothing that they send leaves the run.
package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/networktest"
	"github.com/stet-run/stet/internal/node/network/world"
	"github.com/stet-run/stet/test/check/record"
)

const (
	workers  = 4
	replicas = 3
)

// sweep runs when its input closes, and so also if the checker is killed. It keeps the logs.
const sweep = `read _; "$1" down --no-save; down=$?; cd "$STET_DIR" || exit
for disk in nodes/*; do ! mountpoint -q "$disk" || umount -l "$disk" || exit; done
[ $down = 0 ] && rm -rf nodes`

// A Cluster is a local cluster with an outside service.
type Cluster struct {
	// Target is how clients reach it.
	Target record.Target

	binary, dir  string
	direct, asS3 bool
	bandwidth    int
	stores       int
	flags        []string
	world        *world.World
	names        net.PacketConn
	hearName     atomic.Pointer[func(string)]
	janitor      *exec.Cmd
	line         io.Closer
}

// Start brings up a cluster of the stet binary in a new directory, as the plan needs it. Close removes it, all but its logs.
func Start(ctx context.Context, binary, dir string, p Plan) (_ *Cluster, err error) {
	c := &Cluster{binary: cmp.Or(p.From, binary), dir: dir, direct: p.Direct, asS3: p.AsS3, bandwidth: p.bandwidth(), stores: cmp.Or(p.Stores, replicas), flags: p.Flags}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	c.janitor = exec.Command("sh", "-c", sweep, "stet-janitor", binary)
	c.janitor.Env, c.janitor.SysProcAttr = c.environment(), &syscall.SysProcAttr{Setsid: true}
	if c.line, err = c.janitor.StdinPipe(); err != nil {
		return nil, err
	}
	if err := c.janitor.Start(); err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context) error{c.buildOutside, c.serveNames, c.mountDisks, c.up, c.readBundles} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	c.binary = binary
	return c, nil
}

// Close ends every process of the cluster and frees its disks.
func (c *Cluster) Close() error {
	c.line.Close()
	err := c.janitor.Wait()
	if c.Target.Outside != nil {
		c.Target.Outside.Close()
		c.Target.Calls.Close()
	}
	if c.names != nil {
		c.names.Close()
	}
	if c.world != nil {
		c.world.Close()
	}
	if err != nil {
		return fmt.Errorf("remove the cluster in %s: %w", c.dir, err)
	}
	return nil
}

func (c *Cluster) buildOutside(context.Context) (err error) {
	if c.world, err = world.New(); err != nil {
		return err
	}
	return network.Enter(c.world.Outside, func() error { return c.Target.Listen(netip.AddrPortFrom(networktest.Public, 0).String()) })
}

func (c *Cluster) up(ctx context.Context) error {
	args := []string{"up", "--port=0", fmt.Sprint("--bandwidth=", c.bandwidth), fmt.Sprint("--direct=", c.direct), fmt.Sprint("--workers=", workers), "--resolvers=" + networktest.NameServer.String(),
		c.world.Flag()}
	if c.stores != replicas { // Earlier binaries lack these flags.
		args = append(args, fmt.Sprint("--stores=", c.stores), fmt.Sprint("--zones=", replicas))
	}
	if c.asS3 {
		args = append(args, "--as-s3")
	}
	return c.stet(ctx, append(args, c.flags...)...)
}

func (c *Cluster) readBundles(context.Context) error {
	admin, err := config.Load(filepath.Join(c.dir, config.AdminFile))
	if err != nil {
		return err
	}
	shared, err := config.Load(filepath.Join(c.dir, config.SharedFile))
	if err != nil {
		return err
	}
	endpoints, _ := local.Find(c.dir)
	shared.S3Endpoints = endpoints.S3
	identity, err := pki.Parse([]byte(admin.Identity))
	if err != nil {
		return err
	}
	c.Target.Store = shared.S3()
	c.Target.Store.Certificates = identity.ClientTLS(pki.Store).Certificates // Once a node has left, the key alone opens nothing.
	c.Target.API, err = admin.Client()
	return err
}

func (c *Cluster) environment() []string {
	return append(os.Environ(), "STET_DIR="+c.dir, "STET_CONFIG=")
}

func (c *Cluster) stet(ctx context.Context, args ...string) error {
	return c.run(ctx, c.binary, args...)
}

func (c *Cluster) run(ctx context.Context, program string, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, record.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = c.environment()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", filepath.Base(program), args, err, bytes.TrimSpace(out))
	}
	return nil
}
