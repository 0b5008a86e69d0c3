//go:build linux && amd64

package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/controller"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/reclaim"
	"github.com/stet-run/stet/internal/node/relay"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Controller returns a controller's settings.
func (f File) Controller() (controller.Config, error) {
	id, err := f.identity(pki.Controller)
	if err != nil {
		return controller.Config{}, err
	}
	c := controller.Config{
		Name: id.Node, Dir: f.dir(id), Identity: id, Store: f.nodeS3(id), Controllers: f.Controllers, StorePeers: f.StorePeers, AsS3: f.AsS3,
		Listen: cmp.Or(f.Listen, hostPort("", ControllerPort)), Advertise: f.Advertise,
		Peers: f.ControllerPeers, PeerListen: cmp.Or(f.PeerListen, hostPort("0.0.0.0", ControllerPeerPort)),
		Etcd:      index.Etcd{Endpoints: f.EtcdEndpoints, Cert: f.EtcdCert, Key: f.EtcdKey, CA: f.EtcdCA},
		HostFiles: engine.HostFilesOf, StoreSize: int64(f.S3Size), Reserve: int(f.Reserve),
	}
	if c.Keys, err = parseKeys("cluster-keys", f.ClusterKeys); err != nil {
		return c, err
	}
	if !slices.Contains([]string{"", "same", "other"}, f.FollowerZone) {
		return c, fmt.Errorf("follower-zone: invalid value %.40q: write same or other", f.FollowerZone)
	}
	c.NearFollowers = f.FollowerZone == "same" || f.FollowerZone == "" && !c.OwnStore()
	if f.S3Size != 0 && c.OwnStore() {
		return c, errors.New("s3-size is for another maker's service: leave it out, as Stet's own store knows its room")
	}
	if len(f.EtcdEndpoints) == 0 {
		err = addresses("controller-peers", slices.Collect(maps.Values(c.Peers))...)
	}
	return c, errors.Join(err, addresses("advertise", c.Advertise), f.checkS3())
}

// Worker returns a worker's settings.
func (f File) Worker() (worker.Config, error) {
	id, err := f.identity(pki.Worker)
	if err != nil {
		return worker.Config{}, err
	}
	c := worker.Config{
		Name: id.Node, Zone: f.Zone, Dir: f.dir(id), Identity: id, Store: f.nodeS3(id), Controllers: f.Controllers,
		Listen: cmp.Or(f.Listen, hostPort("", WorkerPort)), Advertise: f.Advertise, ShuttingDown: worker.SystemStopping,
		Hide: f.Hide, SharedDisk: f.SharedDisk, Memory: int64(f.Memory), Bandwidth: int64(f.Bandwidth), StageMemory: int64(f.StageMemory), Lease: f.Lease,
		DenySandboxes: f.Sandboxes == "deny", Show: f.Show, Swap: reclaim.Setting(f.Swap),
		DrainOnStop: f.OnStop == "drain", StopTimeout: f.StopTimeout,
	}
	if !slices.Contains([]string{"", "restart", "drain"}, f.OnStop) {
		return c, fmt.Errorf("on-stop: invalid value %.40q: write restart or drain", f.OnStop)
	}
	if !slices.Contains([]string{"", "allow", "deny"}, f.Sandboxes) {
		return c, fmt.Errorf("sandboxes: invalid value %.40q: write allow or deny", f.Sandboxes)
	}
	if err := c.Swap.Check(); err != nil {
		return c, fmt.Errorf("swap: %w", err)
	}
	for _, path := range f.Hide {
		if _, err := os.Lstat(path); err != nil && (!filepath.IsAbs(path) || strings.ContainsAny(path, "*?[")) {
			return c, fmt.Errorf("hide: %.80q would hide nothing: write an absolute path, without a pattern", path)
		}
	}
	for _, path := range f.Show {
		if clean := filepath.Clean(path) + "/"; !strings.HasPrefix(clean, "/etc/") && !strings.HasPrefix(clean, "/opt/") {
			return c, fmt.Errorf("show: invalid path %.80q: name /etc, /opt or something in them", path)
		}
	}
	if f.StopTimeout < 0 {
		return c, fmt.Errorf("stop-timeout: invalid time %v: write it like 30s", f.StopTimeout)
	}
	c.Network, err = f.Network()
	if c.Egress = f.Egress; len(c.Egress) > 0 {
		err = errors.Join(err, addresses("egress", c.Egress...))
	}
	return c, errors.Join(err, addresses("advertise", c.Advertise), addresses("controllers", c.Controllers...), f.checkS3(), lease.CheckTerm(f.Lease))
}

// EgressNode returns an egress node's settings.
func (f File) EgressNode() (relay.EgressConfig, error) {
	id, err := f.identity(pki.Egress)
	if err != nil {
		return relay.EgressConfig{}, err
	}
	if len(f.Controllers) > 0 {
		err = addresses("controllers", f.Controllers...)
	}
	return relay.EgressConfig{
		Identity: id, Dir: f.dir(id), Controllers: f.Controllers, Listen: cmp.Or(f.Listen, hostPort("", EgressPort)), StopTimeout: f.StopTimeout,
	}, err
}

// nodeS3 is [File.S3] for a node, which shows its certificate, remembers in its directory which store it belongs to, and leaves store nodes that are revoked.
func (f File) nodeS3(id *pki.Identity) blob.Config {
	c := f.S3()
	c.IDFile, c.Verify = filepath.Join(f.dir(id), "store-id"), id.VerifyConnection
	shown := id.ClientTLS(pki.Store)
	c.Certificates, c.GetCertificate = shown.Certificates, shown.GetClientCertificate
	return c
}

// Network returns what actors may reach.
func (f File) Network() (c network.Config, err error) {
	if c.Allow, err = ranges("allow", f.Allow); err != nil {
		return c, err
	}
	if c.Deny, err = ranges("deny", f.Deny); err != nil {
		return c, err
	}
	for _, text := range f.Resolvers {
		server, err := netip.ParseAddrPort(text)
		if err != nil {
			server, err = netip.ParseAddrPort(hostPort(text, 53))
		}
		if err != nil {
			return c, fmt.Errorf("resolvers: invalid address %.80q: write it like 10.0.0.2 or 10.0.0.2:53", text)
		}
		c.Resolvers = append(c.Resolvers, server)
	}
	return c, c.Validate()
}

func ranges(key string, list []string) (out []netip.Prefix, err error) {
	for _, text := range list {
		p, err := netip.ParsePrefix(text)
		if addr, single := netip.ParseAddr(text); single == nil {
			p, err = addr.Prefix(addr.BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: invalid range %.80q: write it like 10.1.0.0/16 or 10.1.2.3", key, text)
		}
		out = append(out, p)
	}
	return out, nil
}
