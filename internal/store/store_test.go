package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/store/data"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/peer"
)

func TestContract(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, onDisk)
	blobtest.Contract(t, must(blob.NewS3(c.clientConfig(c.all()...))))
}

func TestContractWhereNodesForward(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	blobtest.Contract(t, must(blob.NewS3(c.clientConfig(c.all()...))))
}

func TestOneWinnerAmongCreatesOnAllNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	const racers, size = 32, 1 << 20
	errs := make([]error, racers)
	var wg sync.WaitGroup
	for i := range racers {
		wg.Go(func() {
			// An attempt of unknown outcome is repeated; if it had won, the check below finds its body.
			c.eventually("create", func() error {
				_, err := c.nodes[i%4].s3.Put(t.Context(), "key", content(i, size), blob.Condition{Absent: true})
				if err != nil && !errors.Is(err, blob.ErrPrecondition) {
					errs[i] = err
					return err
				}
				if err == nil || errs[i] == nil {
					errs[i] = err
				}
				return nil
			})
		})
	}
	wg.Wait()
	stored, _, err := c.settled(0).Get(t.Context(), "key")
	if err != nil {
		t.Fatal(err)
	}
	winners := 0
	for i, err := range errs {
		won := bytes.Equal(stored, content(i, size))
		if won {
			winners++
		}
		if won && errors.Is(err, blob.ErrPrecondition) || !won && err == nil {
			t.Errorf("racer %d was told %v, and its body is stored: %v", i, err, won)
		}
	}
	if winners != 1 {
		t.Errorf("%d winners", winners)
	}
	c.waitBlobs(3, c.all()...) // the losers' data goes
}

func TestMinorityNeitherWritesNorReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	stale := c.put(0, "head", []byte("one"))
	c.isolate(2)
	c.put(0, "head", []byte("two"))
	refused := func(node int) {
		t.Helper()
		_, err := c.nodes[node].s3.Put(t.Context(), "head", []byte("three"), blob.Condition{ETag: stale})
		if err == nil || errors.Is(err, blob.ErrPrecondition) {
			t.Errorf("node %d answered a put: %v", node, err)
		}
		if data, _, err := c.nodes[node].s3.Get(t.Context(), "head"); err == nil || errors.Is(err, blob.ErrNotFound) {
			t.Errorf("node %d answered a get: %q, %v", node, data, err)
		}
		if s := must(c.status(node)); s.State == Ready {
			t.Errorf("node %d calls itself ready", node)
		}
	}
	refused(2) // it still holds "one"
	c.shutDown(0)
	c.shutDown(1)
	c.reconnect(2)
	refused(2)
	c.start(0)
	c.start(1)
	for i := range 3 {
		c.expect(i, map[string][]byte{"head": []byte("two")})
	}
}

func TestOnlyStoresMakePeerCalls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	addr := c.nodes[0].cfg.PeerListen
	call := func(role pki.Role, path string) error {
		client := peer.NewClient(must(c.authority.Issue(role, "caller")).ClientTLS(pki.Store), nil)
		defer client.Close()
		return client.Call(t.Context(), addr, path, struct{}{}, nil)
	}
	if err := call(pki.Admin, statusPath); err != nil {
		t.Errorf("an admin cannot ask for the status: %v", err)
	}
	if call(pki.Worker, statusPath) == nil {
		t.Error("a worker may use the peer port")
	}
	for _, path := range []string{statusPath, removePath, scrubPath, member.HelloPath, data.AskPath, "/debug/pprof/heap"} {
		if err := call(pki.Monitor, path); err == nil || !strings.Contains(err.Error(), "may not call") && !strings.Contains(err.Error(), "only a store") {
			t.Errorf("a monitor's call of %s: %v", path, err)
		}
	}
	for _, path := range []string{member.HelloPath, data.AskPath, peer.RaftPath} {
		if err := call(pki.Controller, path); err == nil || !strings.Contains(err.Error(), "only a store") {
			t.Errorf("a controller's call of %s: %v", path, err)
		}
	}
}

func TestFilesArePrivate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, onDisk)
	c.fill(0, "key", 3)
	c.shutDown(0)
	root := c.nodes[0].cfg.Dir
	err := filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if info := must(d.Info()); path != root && info.Size() > 0 && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestBadConfig(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.shutDown(0)
	for want, change := range map[string]func(*Config){
		"needs a name":            func(c *Config) { c.Name = "" },
		"cannot reach":            func(c *Config) { c.PeerListen = ":9901" },
		"three founding":          func(c *Config) { c.Peers = c.Peers[:2] },
		"store role":              func(c *Config) { c.Identity = nil },
		"secret key":              func(c *Config) { c.SecretKey = "" },
		"bucket's name":           func(c *Config) { c.Bucket = "Not/OK" },
		"1 to 4096 groups":        func(c *Config) { c.Groups = -1 },
		"belongs to node store-0": func(c *Config) { c.Name = "other" },
		"already in use":          func(cfg *Config) { cfg.Listen = c.nodes[1].cfg.Listen },
	} {
		cfg := c.nodes[0].cfg
		change(&cfg)
		if err := run(t.Context(), cfg, c.nodes[0].env); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
