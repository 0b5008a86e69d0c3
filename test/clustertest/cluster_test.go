package clustertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/loopback"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/control/controller"
	"github.com/stet-run/stet/internal/control/gateway"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func TestMain(m *testing.M) {
	// STET_TEST_LOG shows the nodes' logs. It is off because parallel
	// tests would mix them. Set it to trace one test. It has no journal entry.
	if os.Getenv("STET_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	// The roles in this process need the share of processors that each takes for itself on a node: leases last 1.5 s.
	// That takes a session of its own, and root. Without either, the tests need a quiet machine.
	_, _ = syscall.Setsid()
	_ = priority.Raise()
	os.Exit(m.Run())
}

type cluster struct {
	*client.Client
	t     testing.TB
	ctx   context.Context
	issue func(pki.Role, string) *pki.Identity
	store *blobtest.Memory
	// net is the cluster's own part of loopback, so that fixed ports never clash.
	net         string
	controllers []string
	nodes       map[string]*node
	http        *http.Client
	// storePeers, storeSize and keys are read when a controller starts.
	storePeers map[string]string
	storeSize  int64
	keys       []keyring.Key
}

var clusterKeys = []keyring.Key{keyring.NewKey(0)}

type node struct {
	dead atomic.Bool
	dir  string
	run  func(context.Context) error
	stop func()
	// While it is isolated, a worker's traffic stalls and a controller lacks the store.
	host     *fakeHost
	isolated atomic.Bool
	// shuttingDown makes a worker take its stop for that of its host.
	shuttingDown atomic.Bool
	// killed is set from the end of its host until its next start.
	killed atomic.Bool
}

func reserveNet(t testing.TB) string {
	subnet, reservation, err := loopback.Reserve()
	check(t, err)
	t.Cleanup(func() { reservation.Close() })
	return subnet
}

// controllerDir is t.TempDir for a controller, whose last write of its revocations can come after it has stopped.
func controllerDir(t testing.TB) string {
	dir := must(os.MkdirTemp("", "stet-controller-"))(t)
	t.Cleanup(func() { _ = os.RemoveAll(dir) }) // That write would make it fail.
	return dir
}

// newCluster starts controllers c1..., workers w1... and the gateway g. With
// endpoints of an etcd, the controllers embed none.
func newCluster(t testing.TB, controllers, workers int, etcd ...string) *cluster {
	return newClusterWith(t, clusterKeys, controllers, workers, etcd...)
}

func newClusterWith(t testing.TB, keys []keyring.Key, controllers, workers int, etcd ...string) *cluster {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{
		t: t, ctx: ctx, issue: pkitest.Issuer(t), store: blobtest.NewMemory(), nodes: map[string]*node{}, keys: keys,
		net:  reserveNet(t),
		http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}},
	}
	peers := map[string]string{}
	for i := 1; i <= controllers; i++ {
		c.controllers, peers[fmt.Sprint("c", i)] = append(c.controllers, c.address(i, 7100)), c.address(i, 7101)
	}
	for i, address := range c.controllers {
		name := fmt.Sprint("c", i+1)
		config := controller.Config{
			Name: name, Dir: controllerDir(t), Listen: address, Advertise: address, Controllers: c.controllers, Peers: peers,
			Identity: c.issue(pki.Controller, name), Etcd: index.Etcd{Endpoints: etcd, Unsynced: true},
		}
		n := &node{dir: config.Dir}
		n.run = func(ctx context.Context) error {
			config.StorePeers, config.StoreSize, config.Keys = c.storePeers, c.storeSize, c.keys
			return controller.RunOn(ctx, config, cutStore{c.store, &n.isolated})
		}
		c.add(name, n)
	}
	for i := 1; i <= workers; i++ {
		c.addWorker(i)
	}
	config := gateway.Config{
		Name: "g", Listen: c.address(1, 7300), URL: "http://" + c.address(1, 7300), Controllers: c.controllers, Identity: c.issue(pki.Gateway, "g"),
		PeerListen: c.address(1, 7306), PeerAdvertise: c.address(1, 7306),
	}
	c.add("g", &node{run: func(ctx context.Context) error { return gateway.Run(ctx, config) }})
	c.Client = must(client.New(client.Config{Controllers: c.controllers, Identity: c.issue(pki.Admin, "admin").PEM()}))(t)
	t.Cleanup(c.Close)
	c.awaitReady()
	return c
}

func (c *cluster) address(host, port int) string { return fmt.Sprint(c.net, host, ":", port) }

func (c *cluster) addWorker(i int) {
	name, n := fmt.Sprint("w", i), &node{}
	n.host = &fakeHost{dir: c.t.TempDir(), instances: map[string]*fakeInstance{}}
	store := cutStore{cutStore{c.store, &n.isolated}, &n.host.storeless}
	n.host.repo = snapshot.NewRepo(store)
	config := worker.Config{Name: name, Listen: c.address(10+i, 7200), Identity: c.issue(pki.Worker, name), ShuttingDown: n.shuttingDown.Load}
	config.Advertise = c.relay(config.Listen, &n.isolated)
	for _, address := range c.controllers {
		config.Controllers = append(config.Controllers, c.relay(c.relay(address, &n.host.leaderless), &n.isolated))
	}
	n.run = func(ctx context.Context) error {
		return worker.RunOn(ctx, config, mortalHost{n.host, &n.dead}, mortalStore{store, &n.killed})
	}
	c.add(name, n)
	c.t.Cleanup(func() { c.kill(name) })
}

func (c *cluster) add(name string, n *node) {
	c.nodes[name] = n
	c.start(name)
	c.t.Cleanup(func() { n.stop() })
}

func (c *cluster) start(names ...string) {
	for _, name := range names {
		n, done := c.nodes[name], make(chan struct{})
		ctx, cancel := context.WithCancel(c.ctx)
		n.stop = func() {
			cancel()
			<-done
			// A fake's tunnels end with its worker, unlike a real one's. The gateway may not have seen that yet, and keeps them for this client.
			if n.host != nil {
				c.http.CloseIdleConnections()
			}
		}
		n.dead.Store(false)
		n.killed.Store(false)
		go func() {
			defer close(done)
			if err := n.run(ctx); err != nil {
				c.t.Errorf("%s: %v", name, err)
			}
		}()
	}
}

// A mortalHost ends its worker at the next renewal, once it is dead.
type mortalHost struct {
	*fakeHost
	dead *atomic.Bool
}

func (h mortalHost) Extend(lease string, deadline time.Duration) error {
	if h.dead.Load() {
		return errors.New("the host died")
	}
	return h.fakeHost.Extend(lease, deadline)
}

func (h mortalHost) Recover(ctx context.Context) ([]worker.Instance, error) {
	time.Sleep(h.recoveryTime)
	return h.fakeHost.Recover(ctx)
}

// A mortalStore keeps a worker from announcing a restart when its stop stands for the death of its host.
type mortalStore struct {
	blob.Store
	killed *atomic.Bool
}

func (s mortalStore) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	if s.killed.Load() && strings.HasPrefix(key, "leases/") {
		data = bytes.Replace(data, []byte(`"restarting":true`), []byte(`"restarting":false`), 1)
	}
	return s.Store.Put(ctx, key, data, cond)
}

// kill stops nodes, and the actors on them.
func (c *cluster) kill(names ...string) {
	var wg sync.WaitGroup
	for _, name := range names {
		wg.Go(func() {
			n := c.nodes[name]
			n.killed.Store(true)
			// A worker that is asked to stop waits for the actors that are on their way to it.
			defer time.AfterFunc(time.Second, func() { n.dead.Store(!n.shuttingDown.Load()) }).Stop()
			if n.stop(); n.host != nil {
				for _, in := range n.host.all() {
					in.End(errors.New("the host died"))
				}
			}
		})
	}
	wg.Wait()
}

func (c *cluster) wipe(names ...string) {
	c.kill(names...)
	for _, name := range names {
		check(c.t, os.RemoveAll(filepath.Join(c.nodes[name].dir, "etcd")))
	}
}

// relay returns an address that leads to another, and passes nothing while cut is set.
func (c *cluster) relay(to string, cut *atomic.Bool) string {
	l := must(net.Listen("tcp", c.address(200, 0)))(c.t)
	c.t.Cleanup(func() { l.Close() })
	pump := func(to, from net.Conn) {
		defer to.Close()
		defer from.Close()
		for buf := make([]byte, 32<<10); ; {
			n, err := from.Read(buf)
			for cut.Load() && c.ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			if _, werr := to.Write(buf[:n]); err != nil || werr != nil {
				return
			}
		}
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", to); err != nil {
				in.Close()
			} else {
				go pump(in, out)
				go pump(out, in)
			}
		}
	}()
	return l.Addr().String()
}

// A cutStore fails while cut is set.
type cutStore struct {
	blob.Store
	cut *atomic.Bool
}

var errCut = errors.New("the network is cut")

func (s cutStore) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	if s.cut.Load() {
		return "", errCut
	}
	return s.Store.Put(ctx, key, data, cond)
}

func (s cutStore) Commit(ctx context.Context, c blob.Commit) (string, error) {
	return blob.CommitInTurn(ctx, s, c)
}

func (s cutStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	if s.cut.Load() {
		return nil, "", errCut
	}
	return s.Store.Get(ctx, key)
}

func (c *cluster) eventually(what string, ok func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("never: %s", what)
		}
	}
}

// states returns each node's state, and the leader's name.
func (c *cluster) states() (states map[string]string, leader string) {
	nodes, _ := c.Nodes(c.ctx)
	states = map[string]string{}
	for _, n := range nodes {
		if states[n.Name] = n.State; n.Detail == "leader" {
			leader = n.Name
		}
	}
	return states, leader
}

func (c *cluster) awaitReady() {
	c.t.Helper()
	c.eventually("all nodes are ready", func() bool {
		states, _ := c.states()
		for name := range c.nodes {
			if states[name] != "ready" {
				return false
			}
		}
		return true
	})
}

func specOf(name, command string) *v1.Spec {
	return &v1.Spec{Name: name, Args: []string{command}, Ports: []uint32{httpPort, echoPort, 9}}
}

// run starts an actor and returns its URL for HTTP.
func (c *cluster) run(name, node string) string {
	c.t.Helper()
	return must(c.Run(c.ctx, specOf(name, "agent"), node, nil))(c.t).Urls[httpPort]
}

func (c *cluster) inspect(name string) *v1.Actor {
	c.t.Helper()
	return must(c.Inspect(c.ctx, name))(c.t)
}

// get returns a reply's body, after its status if that is not 200, or the error.
func (c *cluster) get(url string) string {
	res, err := c.http.Get(url)
	if err != nil {
		return err.Error()
	}
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	if err != nil || res.StatusCode != http.StatusOK {
		return fmt.Sprint(res.StatusCode, " ", string(body), err)
	}
	return string(body)
}

func (c *cluster) logs(name string) string {
	c.t.Helper()
	var out strings.Builder
	check(c.t, c.Logs(c.ctx, name, false, func(r *v1.Record) error { out.Write(r.Data); return nil }))
	return out.String()
}

func collect[T any](t testing.TB, seq iter.Seq2[T, error]) (list []T) {
	t.Helper()
	for v, err := range seq {
		check(t, err)
		list = append(list, v)
	}
	return list
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func errOf[T any](_ T, err error) error { return err }

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func contains(t testing.TB, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Fatalf("got %q, want it to hold %q", got, want)
	}
}

func refused(t testing.TB, err error, code connect.Code, text string) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != code || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v (%v), want %q (%v)", err, connect.CodeOf(err), text, code)
	}
}

// A buffer is a strings.Builder that goroutines may share.
type buffer struct {
	mu sync.Mutex
	b  strings.Builder
}

func (b *buffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.b.Write(p)
}

func (b *buffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.b.String()
}

// background runs f, and returns a function that waits for its result.
func background[T any](f func() T) func() T {
	result := make(chan T, 1)
	go func() { result <- f() }()
	return func() T { return <-result }
}
