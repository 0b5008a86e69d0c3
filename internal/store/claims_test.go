package store

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// outgrowFounders returns a store that can do without its three founders, which it has stopped.
func outgrowFounders(t *testing.T) (*cluster, map[string][]byte) {
	c := newCluster(t, 3)
	for i, zone := range []string{"a", "a", "a", "b", "c"} {
		if i >= 3 {
			c.add()
		}
		c.nodes[i].cfg.Zone = zone
		c.start(i)
	}
	c.waitReady(3, 4)
	c.waitReady(3, 4) // Each may have been ready before the other came.
	objects := c.fill(3, "key", 12)
	c.waitBlobs(3*8, c.all()...)
	for i := range 3 {
		c.shutDown(i)
	}
	c.expect(3, objects)
	return c, objects
}

func TestEmptyFoundersJoinTheStoreThatOutlivedThem(t *testing.T) {
	t.Parallel()
	c, objects := outgrowFounders(t)
	for i := range 3 {
		c.wipe(i)
		c.start(i)
	}
	c.waitReady()
	c.expect(0, objects)
}

func TestASecondStoreStopsServingWhenTheFirstReturns(t *testing.T) {
	t.Parallel()
	c, objects := outgrowFounders(t)
	c.shutDown(3)
	c.shutDown(4)
	for i := range 3 {
		c.wipe(i)
		c.start(i)
	}
	c.waitReady()
	c.start(3)
	c.start(4)
	for i := range 3 {
		c.waitReason(i, "second store")
		if _, _, err := c.nodes[i].s3.Get(t.Context(), "key0"); !strings.Contains(fmt.Sprint(err), "second store") {
			t.Errorf("node %d answers %v", i, err)
		}
	}
	c.expect(3, objects)
	for i := range 3 {
		c.wipe(i)
		c.start(i)
		c.waitReady(i)
	}
	c.expect(4, objects)
}

func TestAClientKeepsToItsStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "key", 3)
	var disks []*vfs.MemFS
	for i, n := range c.nodes {
		disks = append(disks, n.disk)
		c.wipe(i)
	}

	// While it calls, no store is founded.
	c.start(0)
	c.start(1)
	c.eventually("keep the founders waiting", func() error {
		if _, _, err := c.nodes[0].s3.Get(t.Context(), "key0"); !strings.Contains(fmt.Sprint(err), "not in the store") {
			return fmt.Errorf("got %w", err)
		}
		if c.nodes[2].stop == nil {
			c.start(2)
		}
		if s := must(c.status(0)); !strings.Contains(s.Reason, "other nodes know a store") {
			return errors.New(s.Reason)
		}
		return nil
	})

	// One that is founded behind its back gets none of its requests.
	c.waitReady()
	if _, err := c.nodes[0].s3.Put(t.Context(), "key0", nil, blob.Condition{Absent: true}); !strings.Contains(fmt.Sprint(err), "in place of") {
		t.Errorf("a put: %v", err)
	}
	c.eventually("find nothing", func() error {
		if _, _, err := c.nodes[1].s3.Get(t.Context(), "key0"); !errors.Is(err, blob.ErrNotFound) {
			return fmt.Errorf("got %w", err)
		}
		return nil
	})

	for i, n := range c.nodes {
		c.shutDown(i)
		n.setDisk(disks[i])
	}
	for i := range c.nodes {
		c.start(i)
	}
	c.expect(0, objects)
}

func TestAnUnsignedRequestDelaysNoFounding(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.nodes[0].cfg.Identity.AuthorityPEM())
	web := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	defer web.CloseIdleConnections()
	c.start(0)
	c.start(1)
	c.eventually("found the store", func() error {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.nodes[0].cfg.Listen+"/stet/key", nil))
		req.Header.Set(blob.StoreHeader, "1")
		res, err := web.Do(req)
		if err != nil {
			return err
		}
		if res.Body.Close(); c.nodes[2].stop == nil {
			c.start(2)
		}
		if res.Header.Get(blob.StoreHeader) == "" {
			return errors.New("there is none")
		}
		return nil
	})
}

// The founders' clocks are a day behind, and are set right while the second store runs.
func TestASecondStoreWithASlowClockIsStillTheSecond(t *testing.T) {
	t.Parallel()
	for _, corrected := range []bool{false, true} {
		t.Run(fmt.Sprint("corrected ", corrected), func(t *testing.T) {
			t.Parallel()
			c, objects := outgrowFounders(t)
			c.shutDown(3)
			c.shutDown(4)
			var behind atomic.Int64
			behind.Store(int64(24 * time.Hour))
			for i := range 3 {
				c.wipe(i)
				c.nodes[i].env.now = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
				c.start(i)
			}
			if c.waitReady(); corrected {
				behind.Store(0)
			}
			c.each(c.shutDown)
			c.each(c.start)
			for i := range 3 {
				c.waitReason(i, "second store")
			}
			c.expect(3, objects)
		})
	}
}
