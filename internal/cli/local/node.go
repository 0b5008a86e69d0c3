package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/network"
)

// startNode boots a node unless it runs.
func (c *cluster) startNode(hub *os.File, n node) error {
	g := c.group(n.name)
	if g.find(keeperName) != 0 {
		return nil
	}
	if err := c.boot(hub, n, g); err != nil {
		return fmt.Errorf("start %s: %w", n.name, err)
	}
	return nil
}

func (c *cluster) boot(hub *os.File, n node, g group) error {
	if err := errors.Join(unplug(hub, n), c.powerOff(n), c.writeBundle(n), c.forgetFailure(n)); err != nil {
		return err
	}
	ns, err := network.NewNamespace()
	if err != nil {
		return err
	}
	defer ns.Close()
	if err := errors.Join(plug(hub, ns, n), os.MkdirAll(c.diskPath(n), 0o700)); err != nil {
		return err
	}
	return g.start(launch{binary: c.binary(n), args: []string{keeperName, c.dir, n.name}, log: c.logPath(n.name), netns: ns, files: []*os.File{hub}, resident: n.role != pki.Worker})
}

// binary returns the other binary that a node is to run, if any. A store that passes for a cloud's is no part of a release.
func (c *cluster) binary(n node) string {
	if n.role == pki.Store && c.AsS3 {
		return ""
	}
	return c.Binary
}

func passesForS3(authority *config.Cluster) bool { return len(authority.Shared.StorePeers) == 0 }

func (c *cluster) writeBundle(n node) error {
	authority, err := config.OpenCluster(c.dir)
	if err != nil {
		return err
	}
	f, err := authority.Issue(n.role, n.name, n.addr.String(), "127.0.0.1", "localhost")
	if err != nil {
		return err
	}
	f.Dir = c.diskPath(n)
	if n.role == pki.Store || n.role == pki.Worker {
		if f.Zone = c.zone(n); c.binary(n) == "" { // An earlier release refuses a setting that it does not know.
			f.SharedDisk = c.path("disk")
		}
	}
	if len(f.S3Endpoints) > 0 && len(authority.Shared.StorePeers) > 0 {
		for _, later := range nodesOf(pki.Store, c.Stores)[min(len(authority.Shared.StorePeers), c.Stores):] {
			f.S3Endpoints = append(f.S3Endpoints, "https://"+later.service().String())
		}
	}
	if passesForS3(authority) && (n.role == pki.Store || n.role == pki.Controller) && c.binary(n) == "" {
		f.AsS3, f.StorePeers = true, map[string]string{}
		for _, founder := range nodesOf(pki.Store, replicas) {
			f.StorePeers[founder.name] = netip.AddrPortFrom(founder.addr, config.StorePeerPort).String()
		}
	}
	switch n.role {
	case pki.Gateway:
		if f.URL = c.endpoints().Gateway; f.TLSCert != "" {
			f.URL = strings.Replace(f.URL, "http:", "https:", 1)
		}
	case pki.Worker:
		f.Allow, f.Deny, f.Resolvers = c.Allow, append([]string{subnet.String()}, c.Deny...), []string{hubAddr.String()}
		f.Bandwidth, f.StageMemory, f.Lease, f.Hide = c.Bandwidth, c.StageMemory, c.Lease, append(f.Hide, c.dir)
		for _, egress := range c.egressNodes() {
			f.Egress = append(f.Egress, egress.service().String())
		}
	}
	return config.WriteBundle(c.dir, config.BundlePath(c.dir, n.name), f)
}

// killNode is the death of a host. The link goes first: the kernel would
// otherwise say goodbye on each of the node's connections.
func (c *cluster) killNode(hub *os.File, n node) error {
	return errors.Join(silence(hub, n), c.powerOff(n))
}

// powerOff kills a node's processes, and frees what its actors hold on the host
// outside any namespace, as the reboot of a real machine would.
func (c *cluster) powerOff(n node) error {
	if n.role != pki.Worker {
		return c.group(n.name).destroy()
	}
	// A directory that was copied names the original's actors.
	if err := c.destroyAll(n, "sandbox.json", func(dir string) error { return sandbox.Disown(dir, c.cgroupName()) }); err != nil {
		return err
	}
	g, remains := c.group(n.name), sandbox.Outlast(c.dirsWith(n, "sandbox.json"))
	// The volumes go side by side, and while the actors are still dying. Their successors wait for their device numbers.
	err := g.destroy(func() {
		var volumes sync.WaitGroup
		defer volumes.Wait()
		volumes.Go(func() { _ = c.destroyAll(n, "volume.json", volume.Destroy) }) // It is tried again below.
		ctx, cancel := context.WithTimeout(context.Background(), killTimeout)
		defer cancel()
		worker := cgroup.Paths{Unified: filepath.Join(g.Unified, cgroup.Leaf)}
		_ = poll(ctx, func() (bool, error) { return !worker.Populated() && remains.ReleaseEnded(), nil }) // destroy names what does not end.
	})
	if remains.Release(); err != nil {
		return err
	}
	return errors.Join(c.destroyAll(n, "sandbox.json", sandbox.Destroy), c.destroyAll(n, "volume.json", volume.Destroy))
}

// dirsWith lists the directories of a node that hold a file with that name.
func (c *cluster) dirsWith(n node, name string) (dirs []string) {
	// An unreadable directory holds nothing that could be freed.
	_ = filepath.WalkDir(c.diskPath(n), func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == name {
			dirs = append(dirs, filepath.Dir(path))
		}
		return nil
	})
	return dirs
}

// destroyAll calls destroy, all at once, for each of those directories.
func (c *cluster) destroyAll(n node, name string, destroy func(dir string) error) error {
	var g errgroup.Group
	for _, dir := range c.dirsWith(n, name) {
		g.Go(func() error { return destroy(dir) })
	}
	return g.Wait()
}

// resumeNode ends both kinds of pause.
func (c *cluster) resumeNode(n node) error {
	g := c.group(n.name)
	if !g.Populated() {
		return nil
	}
	if pid := c.process(n); pid != 0 {
		_ = unix.Kill(pid, unix.SIGCONT) // it may have just ended
	}
	return g.write("cgroup.freeze", "0")
}

// process returns the pid of a node's role, or 0.
func (c *cluster) process(n node) int { return c.group(n.name).find(binaryName, string(n.role)) }

// each runs f for all the nodes at once.
func each(nodes []node, f func(node) error) error {
	var g errgroup.Group
	for _, n := range nodes {
		g.Go(func() error { return f(n) })
	}
	return g.Wait()
}

func (c *cluster) forgetFailure(n node) error {
	if err := os.Remove(c.failurePath(n)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// checkStarted returns an error if a node has failed by itself since it was started.
func (c *cluster) checkStarted(n node) error {
	if _, err := os.Stat(c.failurePath(n)); err == nil || !c.group(n.name).Populated() {
		return c.failure(n.name)
	}
	return nil
}

// failure explains a process's end by the last lines of its log.
func (c *cluster) failure(name string) error {
	const tailBytes, tailLines = 4096, 6
	var tail []byte
	if log, err := os.Open(c.logPath(name)); err == nil {
		defer log.Close()
		_, _ = log.Seek(-tailBytes, io.SeekEnd) // a shorter log is read whole
		tail, _ = io.ReadAll(log)
	}
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	lines = lines[max(0, len(lines)-tailLines):]
	return fmt.Errorf("%s failed; 'stet doctor' checks this host, and %s ends with:\n  %s", name, c.logPath(name), strings.Join(lines, "\n  "))
}
