// Package local runs a whole cluster on one machine, and fails its nodes.
//
// A node is a cgroup, a network namespace and a mount namespace, with a keeper
// that runs the role's process in them as an init system would. A bridge in a
// further namespace, the hub's, joins the nodes. The hub process carries
// connections between that namespace and the host in user space, so the host's
// own network never changes.
//
// No daemon is in charge. What runs is read from the cgroups, and the rest from
// the cluster's directory, so every operation works after any process has died.
// A program that uses this package must be the stet binary.
package local

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// The shape of a local cluster.
const (
	DefaultWorkers = 3
	MaxWorkers     = 200
	DefaultStores  = replicas
	MaxStores      = 250
	MaxZones       = 16
	replicas       = 3 // controllers, and the stores that the host reaches
)

const stateFile = "local.json"

// A node's address is 10.213.R.N, where R follows from its role.
var (
	subnet  = netip.MustParsePrefix("10.213.0.0/16")
	hubAddr = netip.MustParseAddr("10.213.0.1")
	roles   = map[pki.Role]struct {
		octet byte
		port  uint16
	}{
		pki.Controller: {1, config.ControllerPort},
		pki.Store:      {2, config.StorePort},
		pki.Gateway:    {3, config.GatewayPort},
		pki.Worker:     {4, config.WorkerPort},
		pki.Egress:     {5, config.EgressPort},
	}
)

type node struct {
	name string
	role pki.Role
	addr netip.Addr
}

func (n node) service() netip.AddrPort { return netip.AddrPortFrom(n.addr, roles[n.role].port) }

func nodesOf(role pki.Role, count int) (list []node) {
	for i := 1; i <= count; i++ {
		addr := subnet.Addr().As4()
		addr[2], addr[3] = roles[role].octet, byte(i)
		list = append(list, node{config.NodeName(role, i), role, netip.AddrFrom4(addr)})
	}
	return list
}

// published lists the nodes that have a port on the host's loopback.
func published() []node {
	return append(append(nodesOf(pki.Gateway, 1), nodesOf(pki.Controller, replicas)...), nodesOf(pki.Store, replicas)...)
}

// Settings are what a user chooses about a cluster. It remembers them.
type Settings struct {
	Workers int `json:"workers"`
	Stores  int `json:"stores"`
	// Zones is the number of zones to which each role's nodes are dealt in turn. With zero, nodes name none.
	Zones int `json:"zones,omitempty"`
	// Allow, Deny and Resolvers, and the workers' limits, are as in config.File.
	Allow       []string      `json:"allow,omitempty"`
	Deny        []string      `json:"deny,omitempty"`
	Resolvers   []string      `json:"resolvers,omitempty"`
	Bandwidth   config.Size   `json:"bandwidth,omitempty"`
	StageMemory config.Size   `json:"stage_memory,omitempty"`
	Lease       time.Duration `json:"lease,omitempty"`
	// Egress is the path of a network namespace from which actors' outbound
	// connections are made. Empty means the host's.
	Egress string `json:"egress,omitempty"`
	// Direct has workers use no egress node.
	Direct bool `json:"direct,omitempty"`
	// AsS3 has the store pass for a cloud's S3. The shared settings then name no store peers, as those of such a cluster
	// do. That is how it is remembered, so a release that does not know the setting neither drops it nor needs it.
	AsS3 bool `json:"-"`
	// Binary, unless empty, is another stet binary, which the nodes run that are started now. It is not remembered.
	Binary string `json:"-"`
	// FirstPort is where the search for free ports begins. Zero takes any.
	FirstPort int `json:"first_port"`
}

// state is what the cluster's directory remembers.
type state struct {
	Settings
	// Ports gives each published node's port on the host.
	Ports map[string]int `json:"ports"`
	// Cgroup holds the cgroups of the hub and of the nodes.
	Cgroup cgroup.Paths `json:"cgroup"`
	Cuts   []cut        `json:"cuts,omitempty"`
}

// A cluster is a directory, as of the time it was loaded.
type cluster struct {
	state
	dir    string
	exists bool
}

func load(dir string) (*cluster, error) {
	c := &cluster{dir: dir}
	c.Workers, c.Stores, c.FirstPort = DefaultWorkers, DefaultStores, config.GatewayPort
	if real, err := filepath.EvalSymlinks(dir); err == nil {
		c.dir = real
	}
	var err error
	if c.dir, err = filepath.Abs(c.dir); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(c.path(stateFile))
	if c.exists = !errors.Is(err, fs.ErrNotExist); c.exists {
		if err == nil {
			err = json.Unmarshal(data, &c.state)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", c.path(stateFile), err)
		}
	}
	// A directory that was copied must not claim the original's processes.
	if filepath.Base(c.Cgroup.Unified) != c.cgroupName() {
		if c.Cgroup, err = cgroup.Below(c.cgroupName()); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *cluster) save() error {
	data, err := json.MarshalIndent(c.state, "", "  ")
	if err != nil {
		return err
	}
	return config.WritePrivate(c.path(stateFile), append(data, '\n'))
}

// exclusive runs f on the cluster in dir while no other operation changes it.
func exclusive(ctx context.Context, dir string, f func(*cluster) error) error {
	if os.Geteuid() != 0 {
		return errors.New("a local cluster needs root for its namespaces: run this with sudo")
	}
	lock, err := os.Open(dir)
	if err == nil {
		defer lock.Close()
		err = poll(ctx, func() (bool, error) {
			err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
			if errors.Is(err, unix.EWOULDBLOCK) {
				return false, nil
			}
			return true, err
		})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("lock %s: %w", dir, err)
	}
	c, err := load(dir)
	if err != nil {
		return err
	}
	return f(c)
}

// poll calls check until it is done or fails, or ctx ends.
func poll(ctx context.Context, check func() (done bool, err error)) error {
	for wait := time.Millisecond; ; wait = min(2*wait, 50*time.Millisecond) {
		if done, err := check(); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(wait):
		}
	}
}

func (c *cluster) path(parts ...string) string {
	return filepath.Join(append([]string{c.dir}, parts...)...)
}

func (c *cluster) diskPath(n node) string     { return c.path("nodes", n.name) }
func (c *cluster) logPath(name string) string { return c.path("logs", name+".log") }

func (c *cluster) cgroupName() string {
	sum := sha256.Sum256([]byte(c.dir))
	return fmt.Sprintf("stet-local-%x", sum[:6])
}

func (c *cluster) nodes() []node {
	return slices.Concat(c.servers(), c.egressNodes(), nodesOf(pki.Worker, c.Workers))
}

// servers lists the nodes that the API needs.
func (c *cluster) servers() []node {
	return slices.Concat(c.oneOrTwo(pki.Gateway), nodesOf(pki.Controller, replicas), nodesOf(pki.Store, c.Stores))
}

// oneOrTwo returns the fewest nodes of a role that outlive any one zone.
func (c *cluster) oneOrTwo(role pki.Role) []node { return nodesOf(role, min(max(c.Zones, 1), 2)) }

// zone returns the name of a node's zone, or "" if the cluster has none.
func (c *cluster) zone(n node) string {
	if c.Zones == 0 {
		return ""
	}
	return fmt.Sprint("zone-", (int(n.addr.As4()[3])-1)%c.Zones+1)
}

// named returns the nodes of the zone with that name, or else the node.
func (c *cluster) named(name string) ([]node, error) {
	if zone := slices.DeleteFunc(c.nodes(), func(n node) bool { return c.zone(n) != name }); len(zone) > 0 && name != "" {
		return zone, nil
	}
	n, err := c.node(name)
	return []node{n}, err
}

func (c *cluster) egressNodes() []node {
	if c.Direct {
		return nil
	}
	return c.oneOrTwo(pki.Egress)
}

func (c *cluster) node(name string) (node, error) {
	var names []string
	for _, n := range c.nodes() {
		if n.name == name {
			return n, nil
		}
		names = append(names, n.name)
	}
	return node{}, fmt.Errorf("no node %.80q: the nodes are %s", name, strings.Join(names, ", "))
}

// hostAddrs returns the addresses on the host of a role's nodes, after a prefix.
func (c *cluster) hostAddrs(role pki.Role, prefix string) (list []string) {
	for _, n := range published() {
		if n.role == role {
			list = append(list, fmt.Sprintf("%s127.0.0.1:%d", prefix, c.Ports[n.name]))
		}
	}
	return list
}

// Endpoints are the addresses of a local cluster on the host.
type Endpoints struct {
	Dir         string   `json:"dir"`
	Gateway     string   `json:"gateway"`
	Controllers []string `json:"controllers"`
	S3          []string `json:"s3"`
}

func (c *cluster) endpoints() Endpoints {
	return Endpoints{c.dir, c.hostAddrs(pki.Gateway, "http://")[0], c.hostAddrs(pki.Controller, ""), c.hostAddrs(pki.Store, "https://")}
}

// Find returns the endpoints of the local cluster in dir, and whether there is one.
func Find(dir string) (Endpoints, bool) {
	c, err := load(dir)
	if err != nil || !c.exists {
		return Endpoints{}, false
	}
	return c.endpoints(), true
}
