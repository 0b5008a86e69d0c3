// Package localtest gives a test its own local cluster, driven through the real
// command line.
//
// The actors' outside is a networktest.World, so nothing that they send leaves
// the test. A cluster is removed when its test ends, also by a panic or a timeout.
package localtest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// Patience bounds each command and each wait.
const Patience = 3 * time.Minute

// A Cluster is a directory and the stet binary. Goroutines may share it, but
// only the test's own may call methods that fail the test.
type Cluster struct {
	// Dir is STET_DIR.
	Dir string
	// World is where actors' connections go. They reach a listener in
	// World.Outside at networktest.Public, and every name resolves to that.
	World *networktest.World
	// MoreEnv has further variables for stet, and so for the nodes that it starts.
	MoreEnv []string

	t      testing.TB
	binary string
	// token holds the variables of a tenant, and is nil for the admin.
	token map[string]string
}

// Start returns a new cluster that is up, with flags as for 'stet up'.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := New(t)
	c.Up(flags...)
	return c
}

// New returns a cluster that has not been started.
func New(t testing.TB) *Cluster {
	t.Helper()
	return NewOf(t, Binary(t))
}

// NewOf is New with another stet binary.
func NewOf(t testing.TB, binary string) *Cluster {
	t.Helper()
	c := &Cluster{t: t, binary: binary, World: networktest.NewWorld(t)}
	parent, err := os.MkdirTemp("", "stet-test-")
	c.check(err)
	// Longer than the path of a Unix socket may be, as users' paths can be too.
	c.Dir = filepath.Join(parent, "a cluster "+strings.Repeat("x", 100))
	j, err := newJanitor(`STET_DIR="$3" "$1" down --no-save && rm -rf "$2"`, c.binary, parent, c.Dir)
	c.check(err)
	t.Cleanup(func() {
		if t.Failed() {
			c.showLogs()
		}
		if err := j.run(); err != nil {
			t.Errorf("remove the cluster in %s: %v", c.Dir, err)
		}
	})
	return c
}

// With returns the same cluster as another stet binary sees it. A node runs the binary that
// started it. The path "" keeps the present one.
func (c *Cluster) With(binary string) *Cluster {
	other := *c
	other.binary = cmp.Or(binary, c.binary)
	return &other
}

// In returns the same cluster for a subtest, which its failures then end in place of the parent.
func (c *Cluster) In(t testing.TB) *Cluster {
	other := *c
	other.t = t
	return &other
}

// Tenant returns the same cluster as the holder of a new token sees it.
func (c *Cluster) Tenant(name string) *Cluster {
	c.t.Helper()
	var token struct{ Env map[string]string }
	c.JSON(&token, "token", "create", "--tenant", name)
	other := *c
	other.token = token.Env
	return &other
}

// Env returns the environment in which stet acts on this cluster.
func (c *Cluster) Env() []string {
	env := append(os.Environ(), "STET_DIR="+c.Dir, "STET_CONFIG=", "STET_API_KEY=")
	env = append(env, c.MoreEnv...)
	for name, value := range c.token {
		env = append(env, name+"="+value)
	}
	return env
}

// Up runs 'stet up' with the given flags.
func (c *Cluster) Up(flags ...string) {
	c.t.Helper()
	c.Run(append([]string{"up", "--port=0", c.World.Flag(), "--resolvers=" + networktest.NameServer.String()}, flags...)...)
}

// Command returns a stet command on this cluster that has not been started.
func (c *Cluster) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.binary, args...)
	cmd.Env = c.Env()
	return cmd
}

// Try runs stet and returns its standard output. An error holds its standard
// error, and wraps an *exec.ExitError.
func (c *Cluster) Try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := c.Command(ctx, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("stet %.200q: %w: %s", args, errors.Join(err, ctx.Err()), bytes.TrimSpace(stderr.Bytes()))
	}
	return string(out), err
}

// Run is Try, and fails the test on an error.
func (c *Cluster) Run(args ...string) string {
	c.t.Helper()
	out, err := c.Try(args...)
	c.check(err)
	return out
}

// JSON is Run with -o json, and decodes the output into v.
func (c *Cluster) JSON(v any, args ...string) {
	c.t.Helper()
	c.check(json.Unmarshal([]byte(c.Run(append([]string{"--output=json"}, args...)...)), v))
}

// An Actor is what 'stet inspect' says.
type Actor struct {
	Name, State, Node, Reason string
	Follower                  string
	Epoch, Generation         uint64
	RestoredFrom              uint64 `json:"restored_from"`
	CheckpointAgeMS           int64  `json:"checkpoint_age_ms"`
	FollowerAgeMS             *int64 `json:"follower_age_ms"`
	LastError                 string `json:"last_error"`
	DurableConnections        bool   `json:"durable_connections"`
	URLs                      map[int]string
	ExitCode                  *int `json:"exit_code"`
	Unsent                    bool
	LastLoss                  struct {
		CutTime time.Time `json:"cut_time"`
	} `json:"last_loss"`
}

// Inspect describes an actor.
func (c *Cluster) Inspect(name string) (a Actor) {
	c.t.Helper()
	c.JSON(&a, "inspect", name)
	return a
}

// Await returns an actor once the condition holds for it.
func (c *Cluster) Await(name string, condition func(Actor) bool) (a Actor) {
	c.t.Helper()
	c.Eventually(func() error {
		out, err := c.Try("inspect", name, "--output=json")
		if a = (Actor{}); err == nil {
			err = json.Unmarshal([]byte(out), &a)
		}
		if err == nil && !condition(a) {
			return fmt.Errorf("the actor is still %+v", a)
		}
		return err
	})
	return a
}

// Checkpoint saves an actor and returns the generation.
func (c *Cluster) Checkpoint(name string) uint64 {
	c.t.Helper()
	var result struct{ Generation uint64 }
	c.JSON(&result, "checkpoint", name)
	return result.Generation
}

// Eventually calls try until it returns nil, and fails the test after Patience.
func (c *Cluster) Eventually(try func() error) {
	c.t.Helper()
	for giveUp := time.Now().Add(Patience); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(giveUp) {
			c.t.Fatalf("gave up waiting: %v", err)
		}
	}
}

// Node says where a node is on the host.
func (c *Cluster) Node(name string) local.NodeInfo {
	c.t.Helper()
	info, err := local.Describe(c.Dir, name)
	c.check(err)
	return info
}

// Client returns a client of the API that lasts until the test ends.
func (c *Cluster) Client() *client.Client {
	c.t.Helper()
	f, err := config.Load(filepath.Join(c.Dir, config.AdminFile))
	c.check(err)
	conf, err := f.Client()
	c.check(err)
	if c.token != nil {
		conf = client.Config{Controllers: conf.Controllers, Token: c.token["STET_API_KEY"]}
		conf.CA, err = os.ReadFile(c.token["STET_CA"])
		c.check(err)
	}
	api, err := client.New(conf)
	c.check(err)
	c.t.Cleanup(api.Close)
	return api
}

func (c *Cluster) showLogs() {
	const tail = 15
	entries, _ := os.ReadDir(filepath.Join(c.Dir, "logs"))
	for _, e := range entries {
		if data, _ := os.ReadFile(filepath.Join(c.Dir, "logs", e.Name())); len(data) > 0 {
			lines := strings.Split(strings.TrimSpace(string(data)), "\n")
			c.t.Logf("%s ends with:\n%s", e.Name(), strings.Join(lines[max(0, len(lines)-tail):], "\n"))
		}
	}
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
