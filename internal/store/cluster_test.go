package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/base/loopback"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/data"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/trust"
)

// patience bounds every wait for something that must happen.
const patience = time.Minute

// A cluster is a store in this process, on loopback addresses of its own.
type cluster struct {
	t         testing.TB
	authority *pki.Authority
	subnet    string
	nodes     []*testNode
	admin     *Admin
	onDisk    bool

	mu  sync.Mutex
	cut map[[2]string]bool // pairs of peer addresses that cannot talk
}

type testNode struct {
	cfg  Config
	env  environment
	disk *vfs.MemFS
	// host is the machine, which has a volume of its own.
	host  trust.Machine
	stop  func() // nil while the node is down
	s3    blob.Store
	blobs atomic.Pointer[blobdir.Dir]
	// outages is odd while the node's power is being cut. What it answers then would never have been sent.
	outages atomic.Int64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func reserveSubnet(t testing.TB) string {
	subnet, reservation, err := loopback.Reserve()
	must(reservation, err)
	t.Cleanup(func() { reservation.Close() })
	return subnet
}

// newCluster describes a store whose founders are not started yet.
func newCluster(t testing.TB, founders int, options ...func(*cluster)) *cluster {
	c := &cluster{
		t: t, authority: must(pki.NewAuthority()), cut: map[[2]string]bool{},
		subnet: reserveSubnet(t),
	}
	for _, option := range options {
		option(c)
	}
	c.admin = NewAdmin(must(c.authority.Issue(pki.Controller, "controller")).ClientTLS(pki.Store))
	t.Cleanup(c.admin.Close)
	var peers []string
	for range founders {
		peers = append(peers, c.nodes[c.add()].cfg.PeerListen)
	}
	for _, n := range c.nodes {
		n.cfg.Peers = peers
	}
	return c
}

func onDisk(c *cluster) { c.onDisk = true }

func startCluster(t testing.TB, founders int, options ...func(*cluster)) *cluster {
	c := newCluster(t, founders, options...)
	for i := range founders {
		c.start(i)
	}
	c.waitReady()
	return c
}

// add describes one more node, and returns its number.
func (c *cluster) add() int {
	i := len(c.nodes)
	name, host := fmt.Sprintf("store-%d", i), fmt.Sprint(c.subnet, i+1)
	level := slog.LevelInfo
	if _, benchmark := c.t.(*testing.B); benchmark {
		level = slog.LevelError
	}
	n := &testNode{env: production(), cfg: Config{
		Name: name, Dir: "/node", Identity: must(c.authority.Issue(pki.Store, name, host)),
		Listen: host + ":9900", PeerListen: host + ":9901",
		Bucket: "stet", AccessKey: "access", SecretKey: "secret",
		Log: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: level})).With("node", name),
	}}
	n.host = trust.Machine{FS: vfs.NewCrashableMem(), Dir: "/anchors", Boot: "first"}
	if i > 0 {
		n.cfg.Peers = c.nodes[0].cfg.Peers
	}
	if c.onDisk {
		n.cfg.Dir = c.t.TempDir()
	} else {
		n.cfg.Groups, n.env.seats = 8, 0
		n.env.pace = replicator.Pace{Audit: time.Second, Orphan: time.Hour, Scrub: time.Hour}
		n.setDisk(vfs.NewCrashableMem())
	}
	n.env.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		link := &gatedConn{c: c, pair: [2]string{n.cfg.PeerListen, addr}, closed: make(chan struct{})}
		if c.isCut(link.pair) {
			return nil, os.ErrDeadlineExceeded
		}
		var err error
		if link.Conn, err = (&net.Dialer{}).DialContext(ctx, network, addr); err != nil {
			return nil, err
		}
		return link, nil
	}
	c.nodes = append(c.nodes, n)
	n.s3 = must(blob.NewS3(c.clientConfig(i)))
	c.t.Cleanup(func() {
		c.shutDown(i)
		n.eraseDisk()
	})
	return i
}

func (n *testNode) setDisk(disk *vfs.MemFS) {
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
	n.disk, n.env.fs = disk, disk
}

// eraseDisk frees the disk's memory, which idle connections would otherwise hold on to while other tests run.
func (n *testNode) eraseDisk() {
	if n.disk != nil {
		_ = n.disk.RemoveAll(n.cfg.Dir)
		_ = blobdir.SyncDir(n.disk, "/")
	}
}

func (c *cluster) clientConfig(nodes ...int) blob.Config {
	first := c.nodes[0].cfg
	cfg := blob.Config{Bucket: first.Bucket, AccessKey: first.AccessKey, SecretKey: first.SecretKey, CA: string(first.Identity.AuthorityPEM())}
	for _, i := range nodes {
		cfg.Endpoints = append(cfg.Endpoints, "https://"+c.nodes[i].cfg.Listen)
	}
	return cfg
}

func (c *cluster) all() (nodes []int) {
	for i := range c.nodes {
		nodes = append(nodes, i)
	}
	return nodes
}

func (c *cluster) start(i int) {
	n := c.nodes[i]
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	cfg, env, host := n.cfg, n.env, n.host
	env.machine = func(string) trust.Machine { return host }
	env.opened = n.blobs.Store
	n.blobs.Store(nil)
	go func() {
		defer close(done)
		if err := run(ctx, cfg, env); err != nil {
			c.t.Errorf("%s: %v", cfg.Name, err)
		}
	}()
	n.stop = func() { cancel(); <-done }
}

func (c *cluster) shutDown(i int) {
	if n := c.nodes[i]; n.stop != nil {
		n.stop()
		n.stop = nil
	}
}

// powerOff stops nodes at one instant. Each keeps what it had synced, and a random share of the rest.
func (c *cluster) powerOff(rng *rand.Rand, nodes ...int) { c.end(rng, restarted, nodes) }

// crash is like powerOff, but the nodes' machines stay up.
func (c *cluster) crash(rng *rand.Rand, nodes ...int) {
	c.end(rng, func(m trust.Machine) trust.Machine {
		m.FS = m.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		return m
	}, nodes)
}

func (c *cluster) end(rng *rand.Rand, after func(trust.Machine) trust.Machine, nodes []int) {
	// Nothing that a node does after its disk is copied may reach another.
	for _, i := range nodes {
		c.nodes[i].outages.Add(1)
		c.isolate(i)
	}
	var disks []*vfs.MemFS
	var hosts []trust.Machine
	for _, i := range nodes {
		hosts = append(hosts, after(c.nodes[i].host))
		disks = append(disks, c.nodes[i].disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(2), RNG: rng}))
	}
	for j, i := range nodes {
		c.shutDown(i)
		c.nodes[i].setDisk(disks[j])
		c.nodes[i].host = hosts[j]
	}
	for _, i := range nodes {
		c.reconnect(i)
		c.nodes[i].outages.Add(1)
	}
}

// restarted returns the machine as it would come back from a power cut now.
func restarted(m trust.Machine) trust.Machine {
	m.FS, m.Boot = m.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), fmt.Sprint(rand.Uint64())
	return m
}

func (c *cluster) wipe(i int) {
	c.shutDown(i)
	c.nodes[i].setDisk(vfs.NewCrashableMem())
}

func (c *cluster) setCut(a, b int, cut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	x, y := c.nodes[a].cfg.PeerListen, c.nodes[b].cfg.PeerListen
	c.cut[[2]string{x, y}], c.cut[[2]string{y, x}] = cut, cut
}

// isolate cuts a node off from its peers. Clients still reach it, and must not be told old news.
func (c *cluster) isolate(i int) {
	for j := range c.nodes {
		c.setCut(i, j, true)
	}
}

func (c *cluster) reconnect(i int) {
	for j := range c.nodes {
		c.setCut(i, j, false)
	}
}

func (c *cluster) isCut(pair [2]string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cut[pair]
}

// A gatedConn holds its bytes back during a partition, as TCP does.
type gatedConn struct {
	net.Conn
	c      *cluster
	pair   [2]string
	closed chan struct{}
	once   sync.Once
	hurry  atomic.Bool
}

// SetWriteDeadline is called only for TLS's last words, which real TCP would buffer without waiting.
func (g *gatedConn) SetWriteDeadline(time.Time) error {
	g.hurry.Store(true)
	return nil
}

func (g *gatedConn) wait() error {
	for g.c.isCut(g.pair) {
		if g.hurry.Load() {
			return os.ErrDeadlineExceeded
		}
		select {
		case <-g.closed:
			return net.ErrClosed
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}

func (g *gatedConn) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	if err := g.wait(); err != nil {
		return 0, err
	}
	return n, err
}

func (g *gatedConn) Write(p []byte) (int, error) {
	if err := g.wait(); err != nil {
		return 0, err
	}
	return g.Conn.Write(p)
}

func (g *gatedConn) Close() error {
	g.once.Do(func() { close(g.closed) })
	return g.Conn.Close()
}

func (c *cluster) eventually(what string, try func() error) {
	c.t.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Since(start) > patience {
			c.t.Fatalf("%s: %v", what, err)
		}
	}
}

func (c *cluster) status(i int) (Status, error) {
	return c.admin.Status(c.t.Context(), c.nodes[i].cfg.PeerListen)
}

func (c *cluster) waitState(want State, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(fmt.Sprintf("node %d is not %s", i, want), func() error {
			s, err := c.status(i)
			if err == nil && s.State != want {
				err = fmt.Errorf("%s: %s", s.State, s.Reason)
			}
			return err
		})
	}
}

// waitJoined waits until a node's disk is trusted. It need not have caught up.
func (c *cluster) waitJoined(i int) {
	c.t.Helper()
	c.eventually(fmt.Sprintf("node %d has not joined", i), func() error {
		s, err := c.status(i)
		if err == nil && s.State == Joining {
			err = errors.New(s.Reason)
		}
		return err
	})
}

// waitReady waits for these nodes, or else for all that run.
func (c *cluster) waitReady(nodes ...int) {
	c.t.Helper()
	if len(nodes) == 0 {
		nodes = slices.DeleteFunc(c.all(), func(i int) bool { return c.nodes[i].stop == nil })
	}
	c.waitState(Ready, nodes...)
}

// content returns bytes that depend on the seed alone.
func content(seed, size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data))
	return data
}

// settled returns a node's client for calls that must have a definite answer.
func (c *cluster) settled(i int) blob.Store { return blobtest.Settled{Store: c.nodes[i].s3} }

// put writes an object through a node, trying until that is acknowledged.
func (c *cluster) put(i int, key string, data []byte) (etag string) {
	c.t.Helper()
	c.eventually("put "+key, func() (err error) {
		etag, err = c.nodes[i].s3.Put(c.t.Context(), key, data, blob.Condition{})
		return err
	})
	return etag
}

// fill writes objects of sizes on both sides of the inline limit.
func (c *cluster) fill(i int, prefix string, count int) map[string][]byte {
	c.t.Helper()
	objects := map[string][]byte{}
	for j := range count {
		key := fmt.Sprint(prefix, j)
		objects[key] = content(j+len(prefix)<<16, []int{100, data.MaxInline + 1, 200_000}[j%3])
		c.put(i, key, objects[key])
	}
	return objects
}

// expect reads objects through a node. It waits out a refusal, but never a wrong answer.
func (c *cluster) expect(i int, objects map[string][]byte) {
	c.t.Helper()
	for key, want := range objects {
		c.eventually("get "+key, func() error {
			got, _, err := c.nodes[i].s3.Get(c.t.Context(), key)
			if errors.Is(err, blob.ErrNotFound) || err == nil && !bytes.Equal(got, want) {
				c.t.Fatalf("node %d has lost %s: got %d bytes, %v", i, key, len(got), err)
			}
			return err
		})
	}
}

// blobs returns a path for each of a node's blobs. A large one is that file.
func (c *cluster) blobs(i int) (names []string) {
	n := c.nodes[i]
	if dir := n.blobs.Load(); dir != nil {
		for g := range dir.Groups() {
			for blob := range must(dir.List(g)) {
				names = append(names, fmt.Sprintf("%s/%s/%d/%s", n.cfg.Dir, dataDir, g, blob))
			}
		}
	}
	return names
}

// waitBlobs waits until these nodes have so many blobs between them.
func (c *cluster) waitBlobs(want int, nodes ...int) {
	c.t.Helper()
	c.eventually("count blobs", func() error {
		got := 0
		for _, i := range nodes {
			got += len(c.blobs(i))
		}
		if got != want {
			return fmt.Errorf("%d, want %d", got, want)
		}
		return nil
	})
}
