package e2e

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/networktest"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestRevokedCredentialsOpenNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	endpoints, _ := local.Find(c.Dir)
	bundle, err := config.Load(config.BundlePath(c.Dir, "worker-2"))
	must(t, err)
	read := func(endpoint string) error {
		s3 := bundle.S3()
		s3.Endpoints = []string{endpoint}
		store, err := blob.NewS3(s3)
		must(t, err)
		_, _, err = store.Get(t.Context(), "leases/worker-1")
		return err
	}
	must(t, read(endpoints.S3[0]))
	c.Run("fault", "kill", "worker-2")
	c.Eventually(func() error { _, err := c.Try("node", "rm", "worker-2"); return err })
	for _, endpoint := range endpoints.S3 {
		c.Eventually(func() error {
			if err := read(endpoint); err == nil || !strings.Contains(err.Error(), "InvalidAccessKeyId") {
				return fmt.Errorf("a read with the removed worker's key gave %w", err)
			}
			return nil
		})
	}
	c.Run("fault", "start", "worker-2") // With a new bundle.
	c.AwaitReady()

	issue := func() *client.Client {
		path := filepath.Join(t.TempDir(), "ci.yaml")
		c.Run("issue", "admin", "ci", "--file", path)
		f, err := config.Load(path)
		must(t, err)
		ci, err := client.New(client.Config{Controllers: f.Controllers, Identity: []byte(f.Identity)})
		must(t, err)
		t.Cleanup(ci.Close)
		_, err = ci.Nodes(t.Context())
		must(t, err)
		return ci
	}
	old := issue()
	c.Run("revoke", "admin", "ci")
	issue()
	c.Eventually(func() error {
		if _, err := old.Nodes(t.Context()); err == nil || !strings.Contains(err.Error(), "are revoked") {
			return errors.Join(errors.New("the bundle is not refused as revoked"), err)
		}
		return nil
	})
}

func TestAnEgressNodeRefusesARemovedWorker(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	far := netip.AddrPortFrom(networktest.Public, 8001)
	networktest.Echo(t, c.World.Outside, far)
	bundle, err := config.Load(config.BundlePath(c.Dir, "worker-2"))
	must(t, err)
	worker, err := bundle.Worker()
	must(t, err)
	inside, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", c.Node("worker-1").Pid))
	must(t, err)
	defer inside.Close()
	egress := tunnel.Instance{Address: c.Node("egress-1").Service.String(), ID: "test", Epoch: 1}
	connect := func() error {
		return network.Enter(inside, func() error {
			conn, err := egress.Connect(t.Context(), worker.Identity.ClientTLS(pki.Egress), rand.Text(), far, false)
			if err == nil {
				tunnel.Refuse(conn)
			}
			return err
		})
	}
	c.Eventually(connect)
	c.Run("fault", "kill", "worker-2")
	c.Eventually(func() error { _, err := c.Try("node", "rm", "worker-2"); return err })
	refused := func() error {
		if err := connect(); err == nil || !strings.Contains(err.Error(), "401") && !strings.Contains(err.Error(), "certificate") {
			return errors.Join(errors.New("the removed worker is not refused"), err)
		}
		return nil
	}
	c.Eventually(refused)

	// It and the gateway keep that for a start without the controllers.
	for _, node := range []string{"egress-1", "gateway-1"} {
		c.Eventually(func() error {
			if kept, _ := filepath.Glob(filepath.Join(c.Dir, "nodes", node, "revoked-*.json")); len(kept) == 0 {
				return errors.New(node + " has kept no revocations")
			}
			return nil
		})
	}
	for _, node := range []string{"controller-1", "controller-2", "controller-3", "egress-1"} {
		c.Run("fault", "kill", node)
	}
	c.Run("fault", "start", "egress-1")
	c.Eventually(refused)
}

// refusedEverywhere returns once no store node takes a bundle's key.
func refusedEverywhere(t *testing.T, c *localtest.Cluster, bundle config.File, why string) {
	ca, err := os.ReadFile(filepath.Join(c.Dir, config.CAFile))
	must(t, err)
	endpoints, _ := local.Find(c.Dir)
	for _, endpoint := range endpoints.S3 {
		s3 := bundle.S3()
		s3.Endpoints, s3.Region, s3.CA = []string{endpoint}, "here", string(ca)
		store, err := blob.NewS3(s3)
		must(t, err)
		c.Eventually(func() error {
			if _, _, err := store.Get(t.Context(), "leases/worker-1"); err == nil || !strings.Contains(err.Error(), why) {
				return fmt.Errorf("a read with the key gave %w", err)
			}
			return nil
		})
	}
}

func TestARemovedControllersKeyOpensNoSnapshot(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	bundle, err := config.Load(config.BundlePath(c.Dir, "controller-3"))
	must(t, err)
	c.Run("fault", "kill", "controller-3")
	c.Eventually(func() error { _, err := c.Try("node", "rm", "controller-3"); return err })
	refusedEverywhere(t, c, bundle, "InvalidAccessKeyId")
}

// The steps of docs/deploy.md. A local cluster issues a node's bundle at each start.
func TestTheStoresKeyIsChangedOneNodeAtATime(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-2", "--", "sleep", "infinity")
	old, err := config.Load(config.BundlePath(c.Dir, "store-1"))
	must(t, err)
	set := func(previous, key pki.StoreKey) {
		path := filepath.Join(c.Dir, config.SharedFile)
		shared, err := config.Load(path)
		must(t, err)
		shared.S3PreviousAccessKey, shared.S3PreviousSecretKey, shared.S3AccessKey, shared.S3SecretKey = previous.Access, previous.Secret, key.Access, key.Secret
		must(t, config.WritePrivate(path, shared.Encode()))
	}
	restart := func(nodes ...string) {
		for _, node := range nodes {
			c.Run("fault", "kill", node)
			c.Run("fault", "start", node)
			c.AwaitReady()
			c.Eventually(func() error { _, err := c.Try("checkpoint", "a"); return err })
		}
	}
	key := pki.NewStoreKey()
	set(pki.StoreKey{Access: old.S3AccessKey, Secret: old.S3SecretKey}, key)
	restart("store-1", "store-2", "store-3", "controller-1", "controller-2", "controller-3", "worker-1", "worker-2")
	set(pki.StoreKey{}, key)
	restart("store-1", "store-2", "store-3")
	refusedEverywhere(t, c, old, "InvalidAccessKeyId")
}

func TestARevocationOutlastsARestartWithoutTheStore(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	path := filepath.Join(t.TempDir(), "ci.yaml")
	c.Run("issue", "admin", "ci", "--file", path)
	f, err := config.Load(path)
	must(t, err)
	refusal := func(address string) error {
		old, err := client.New(client.Config{Controllers: []string{address}, Identity: []byte(f.Identity)})
		must(t, err)
		defer old.Close()
		if _, err := old.Nodes(t.Context()); err == nil || !strings.Contains(err.Error(), "are revoked") {
			return errors.Join(fmt.Errorf("%s does not refuse the bundle as revoked", address), err)
		}
		return nil
	}
	c.Run("revoke", "admin", "ci")
	for _, address := range f.Controllers {
		c.Eventually(func() error { return refusal(address) })
	}
	for _, fault := range []string{"kill store-", "kill controller-", "start controller-"} {
		for i := 1; i <= 3; i++ {
			c.Run(strings.Fields(fmt.Sprint("fault ", fault, i))...)
		}
	}
	for _, address := range f.Controllers {
		c.Eventually(func() error { return refusal(address) })
	}
}

func TestARevokedStoreNodesKeyOpensNoSnapshot(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sleep", "infinity")
	bundle, err := config.Load(config.BundlePath(c.Dir, "store-1")) // Every store node has the same key.
	must(t, err)
	c.Run("revoke", "store", "store-4")

	const exposed = "a store node that was removed knows this key"
	refusedEverywhere(t, c, bundle, exposed)
	made := pki.StoreKey{Access: bundle.S3AccessKey, Secret: bundle.S3SecretKey}.ForController("controller-1")
	bundle.S3AccessKey, bundle.S3SecretKey = made.Access, made.Secret
	refusedEverywhere(t, c, bundle, exposed)

	c.Checkpoint("a")
	c.Run("move", "a", "--to", "worker-2")
	c.Run("fault", "restart", "worker-2")
	c.Eventually(func() error { _, err := c.Try("checkpoint", "a"); return err })
	c.Run("fsck")
}

func TestNodesThatAreUpCanBeRevoked(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-2", "--", "sleep", "infinity")
	c.Checkpoint("a")
	var nodes []struct{ Name, State, Detail string }
	c.JSON(&nodes, "node", "ls")
	victims := []string{"worker-2", "gateway-1", "store-3"}
	for _, n := range nodes {
		if n.Detail == "leader" {
			victims = append(victims, n.Name)
		}
	}
	for _, name := range victims {
		role, _, _ := strings.Cut(name, "-")
		c.Eventually(func() error { _, err := c.Try("revoke", role, name); return err }) // It is refused while another node is slow to answer.
		c.Eventually(func() error {
			out, err := c.Try("node", "ls", "-o", "json")
			if err = cmp.Or(err, json.Unmarshal([]byte(out), &nodes)); err != nil {
				return err
			}
			for _, n := range nodes {
				if n.Name == name && n.State != "down" {
					return fmt.Errorf("%s is %s", name, n.State)
				}
			}
			return nil
		})
	}
	expectRefusal(t, c, "for a quorum", "revoke", "store", "store-1")
	c.Await("a", func(a localtest.Actor) bool { return a.Node == "worker-1" && a.State == "running" })
	c.Checkpoint("a")
}
