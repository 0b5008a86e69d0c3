package local

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/trust"
)

const (
	readyTimeout = 2 * time.Minute
	askTimeout   = 3 * time.Second
)

// A Reporter hears what an operation is doing, and what went less than well.
type Reporter interface {
	Step(format string, args ...any)
	Warn(format string, args ...any)
}

// Up starts the cluster in dir, or mends the one that runs there, and returns
// once its nodes are ready and its actors run. Change edits the settings that
// the directory remembers. If Up fails, it leaves nothing running that was not,
// unless the store needs a recovery.
func Up(ctx context.Context, dir string, change func(*Settings), r Reporter) (e Endpoints, err error) {
	if os.Geteuid() == 0 {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return e, fmt.Errorf("%w: set STET_DIR to a directory that can be written", err)
		}
	}
	err = exclusive(ctx, dir, func(c *cluster) (err error) {
		if !c.exists && config.Exists(c.dir) {
			return fmt.Errorf("%s belongs to a cluster on other machines: set STET_DIR to another directory", c.dir)
		}
		hub, stopped := c.hubNamespace()
		if stopped == nil {
			defer hub.Close()
		}
		if err := c.configure(change, stopped == nil && c.exists); err != nil {
			return err
		}
		if stopped != nil || !c.exists {
			if hub, err = c.found(); err != nil {
				return errors.Join(err, c.destroy())
			}
			defer hub.Close()
		}
		if err := c.launch(ctx, hub, c.nodes(), c.nodes(), r); err != nil {
			if stopped != nil && !awaitsOperator(err) {
				err = errors.Join(err, c.destroy())
			}
			return err
		}
		if err := each(c.egressNodes(), func(n node) error { return c.awaitListening(ctx, n, 0) }); err != nil {
			return err
		}
		e = c.endpoints()
		return c.wake(ctx, r)
	})
	return e, err
}

func (c *cluster) configure(change func(*Settings), running bool) error {
	founded := config.Exists(c.dir)
	if founded {
		authority, err := config.OpenCluster(c.dir)
		if err != nil {
			return err
		}
		c.AsS3 = passesForS3(authority)
	}
	old := c.Settings
	change(&c.Settings)
	if old.Binary = c.Binary; founded && old.AsS3 != c.AsS3 {
		return fmt.Errorf("the cluster in %s was made with --as-s3=%v, which cannot change: set STET_DIR to another directory", c.dir, old.AsS3)
	}
	if c.Workers < 1 || c.Workers > MaxWorkers {
		return fmt.Errorf("cannot run %d workers: use 1 to %d", c.Workers, MaxWorkers)
	}
	if c.Stores < replicas || c.Stores > MaxStores {
		return fmt.Errorf("cannot run %d stores: use %d to %d", c.Stores, replicas, MaxStores)
	}
	if c.exists && c.Stores < old.Stores {
		return fmt.Errorf("the cluster's data lies on %d stores, and it cannot run with fewer: take a node out with 'stet node rm'", old.Stores)
	}
	if c.Zones < 0 || c.Zones > MaxZones {
		return fmt.Errorf("cannot make %d zones: use 1 to %d, or 0 for none", c.Zones, MaxZones)
	}
	if c.FirstPort < 0 || c.FirstPort > 1<<16-portSearch {
		return fmt.Errorf("invalid port %d: use 1 to %d, or 0 for any", c.FirstPort, 1<<16-portSearch)
	}
	if _, err := c.policy(); err != nil {
		return err
	}
	if old.FirstPort != c.FirstPort {
		c.Ports = nil
	}
	if old.Workers, old.Stores = max(old.Workers, c.Workers), c.Stores; running && !reflect.DeepEqual(old, c.Settings) {
		return errors.New("a running cluster can only gain workers and stores: run 'stet down' before you change its other settings")
	}
	return nil
}

// found makes the credentials if there are none, a new cgroup and the hub's namespace.
func (c *cluster) found() (hub *os.File, err error) {
	if err := c.destroy(); err != nil {
		return nil, err
	}
	if c.Cgroup, err = cgroup.Below(c.cgroupName()); err != nil {
		return nil, err
	}
	if err := errors.Join(c.save(), c.destroy()); err != nil {
		return nil, err
	}
	if !config.Exists(c.dir) {
		hosts := map[pki.Role][]string{}
		for _, n := range c.servers() {
			hosts[n.role] = append(hosts[n.role], n.addr.String())
		}
		authority, err := config.NewCluster(hosts[pki.Controller], hosts[pki.Store])
		if err == nil {
			if c.AsS3 {
				authority.Shared.StorePeers, authority.Shared.S3Endpoints = nil, authority.Shared.S3Endpoints[:replicas]
			}
			err = authority.KeepKeys(c.dir)
		}
		if err == nil {
			err = authority.Save(c.dir)
		}
		if err != nil {
			return nil, fmt.Errorf("create credentials: %w", err)
		}
	}
	if err := (group{c.Cgroup}).create(); err != nil {
		return nil, err
	}
	return newHubNamespace()
}

// mend ends every fault, and starts the hub and those of the nodes that are down.
func (c *cluster) mend(hub *os.File, nodes []node, r Reporter) error {
	if len(c.Cuts) > 0 {
		c.Cuts = nil
		if err := c.applyCuts(hub); err != nil {
			return err
		}
	}
	gateway := nodesOf(pki.Gateway, 1)[0]
	before := c.Ports[gateway.name]
	if err := errors.Join(c.save(), c.startHub(hub), each(c.nodes(), func(n node) error { return errors.Join(c.resumeNode(n), setSlow(hub, n, false)) })); err != nil {
		return err
	}
	if before != 0 && before != c.Ports[gateway.name] {
		r.Warn("port %d is taken, so actors' URLs now begin with %s", before, c.endpoints().Gateway)
		if err := c.killNode(hub, gateway); err != nil {
			return err
		}
	}
	authority, err := config.OpenCluster(c.dir)
	if err != nil {
		return err
	}
	admin, err := authority.Issue(pki.Admin, "admin")
	if err != nil {
		return err
	}
	admin.Controllers = c.endpoints().Controllers
	return errors.Join(
		each(nodes, func(n node) error { return errors.Join(c.forgetFailure(n), c.startNode(hub, n)) }),
		config.WritePrivate(c.path(config.AdminFile), admin.Encode()),
	)
}

var (
	errHubDied    = errors.New("the hub has died")
	errFromBackup = errors.New("the store's files are copies, and may lack later writes. The nodes stay up: " +
		"run 'stet node recover' and then 'stet up' again, or 'stet down --no-save' and put back the originals")
	errUnvouched = errors.New("a store node's disk is empty, and the machine cannot vouch for the others. The nodes stay up: " +
		"unless one is a snapshot, run 'stet node recover --vouch' and then 'stet up' again, or 'stet down --no-save' and put back that disk")
)

// vouchAfter is how long a store node may wait for fellows that all answer, before that is taken to need an operator.
const vouchAfter = 10 * time.Second

// awaitsOperator reports whether the store needs a command for which its nodes must run.
func awaitsOperator(err error) bool {
	return errors.Is(err, errFromBackup) || errors.Is(err, errUnvouched)
}

func asksForVouch(known []*v1.Node) bool {
	return slices.ContainsFunc(known, func(n *v1.Node) bool { return strings.HasSuffix(n.Detail, trust.VouchAdvice) }) &&
		!slices.ContainsFunc(known, func(n *v1.Node) bool { return isStore(n) && n.State == "down" })
}

// launch mends the cluster with the nodes in start, and waits until the API
// answers and calls those in await ready. A hub that has just been killed looks
// alive for a moment, so one that is found dead gets a second start.
func (c *cluster) launch(ctx context.Context, hub *os.File, start, await []node, r Reporter) (err error) {
	for range 2 {
		r.Step("starting the nodes")
		if err := c.mend(hub, start, r); err != nil {
			return err
		}
		if err = c.awaitReady(ctx, await, r); !errors.Is(err, errHubDied) {
			return err
		}
	}
	return c.failure(hubGroup)
}

func (c *cluster) client() (*client.Client, error) {
	f, err := config.Load(c.path(config.AdminFile))
	if err != nil {
		return nil, err
	}
	conf, err := f.Client()
	if err != nil {
		return nil, err
	}
	return client.New(conf)
}

// awaitReady waits until the controllers call all of the nodes ready, and each says so itself.
func (c *cluster) awaitReady(ctx context.Context, nodes []node, r Reporter) error {
	api, err := c.client()
	if err != nil {
		return err
	}
	defer api.Close()
	waiting, why, giveUp := "the controllers", "", time.Now().Add(readyTimeout)
	var asking time.Time // since when asksForVouch has held
	return poll(ctx, func() (bool, error) {
		if !c.hubRuns() {
			return false, errHubDied
		}
		for _, n := range nodes {
			if err := c.checkStarted(n); err != nil {
				return false, err
			}
		}
		if time.Now().After(giveUp) {
			return false, fmt.Errorf("not ready after %v, still waiting for %s%s: see the logs in %s", readyTimeout, waiting, why, c.path("logs"))
		}
		r.Step("waiting for %s", waiting)
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		known, err := api.Nodes(ctx)
		if err != nil {
			waiting, why = "the controllers", fmt.Sprintf(" (%v)", err)
			return false, nil
		}
		if slices.ContainsFunc(known, func(n *v1.Node) bool {
			return n.Detail == trust.FromBackup || strings.HasSuffix(n.Detail, catalog.ErrClosed.Error())
		}) {
			return false, errFromBackup
		}
		if !asksForVouch(known) {
			asking = time.Time{}
		} else if asking.IsZero() {
			asking = time.Now()
		} else if time.Since(asking) > vouchAfter {
			return false, errUnvouched
		}
		waiting, why = strings.Join(c.unready(ctx, api, nodes, known), ", "), ""
		return waiting == "", nil
	})
}

func isStore(n *v1.Node) bool { return n.Role == string(pki.Store) }

// unready also asks each node, as the controllers call one that has just died ready until they miss it.
func (c *cluster) unready(ctx context.Context, api *client.Client, nodes []node, known []*v1.Node) (list []string) {
	var listed []node
	for _, n := range nodes {
		i := slices.IndexFunc(known, func(k *v1.Node) bool { return k.Name == n.name })
		if i < 0 && (n.role == pki.Egress || n.role == pki.Store && c.AsS3 && !slices.ContainsFunc(known, isStore)) { // It or the controllers may be of a release that lists none.
			continue
		} else if i < 0 {
			list = append(list, n.name)
		} else if k := known[i]; !slices.Contains([]string{"ready", "draining", "drained", "leaving", "left"}, k.State) {
			list = append(list, fmt.Sprintf("%s (%s)", n.name, strings.TrimSuffix(k.State+": "+k.Detail, ": ")))
		} else if k.State == "ready" { // A worker may have been drained because it is sick.
			listed = append(listed, n)
		}
	}
	if len(list) > 0 {
		return list
	}
	if err := each(listed, func(n node) error { return api.Health(ctx, n.name) }); err != nil {
		return []string{fmt.Sprintf("a node (%v)", err)}
	}
	return nil
}

func (c *cluster) wake(ctx context.Context, r Reporter) error {
	api, err := c.client()
	if err != nil {
		return err
	}
	defer api.Close()
	r.Step("bringing back the actors")
	pending, err := api.Wake(ctx)
	if err != nil {
		return fmt.Errorf("bring back the actors: %w; run 'stet up' again", err)
	}
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		r.Warn("%s does not run yet: %s", name, pending[name])
	}
	return nil
}
