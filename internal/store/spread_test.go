package store

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A meteredConn counts the bytes that are written to it.
type meteredConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c meteredConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// connectMetered replaces the cluster's client, and returns the bytes that the new one has sent.
func (c *codedCluster) connectMetered() *atomic.Int64 {
	sent, cfg := new(atomic.Int64), c.clientConfig(c.all()...)
	cfg.Detour = func(ctx context.Context, address string) (net.Conn, bool, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return meteredConn{conn, sent}, true, err
	}
	c.client = c.streaming(cfg)
	return sent
}

func TestASpreadUploadCrossesItsClientsLinkOnce(t *testing.T) {
	const size = 2 << 20
	c := startCoded(t, 9)
	sent := c.connectMetered()
	c.eventually("send a stripe once", func() error { // A node that is slow to answer can make one copies, or leave it to the client.
		key := fmt.Sprint("pack-", len(c.objects))
		data, before := content(len(c.objects), size), sent.Load()
		if _, err := c.client.Put(blob.Spread(t.Context()), key, data, blob.Condition{}); err != nil {
			return err
		}
		c.objects[key] = data
		if bytes := sent.Load() - before; bytes > size*9/8 || c.layoutOf(key).Nodes == nil {
			return fmt.Errorf("it has sent %d bytes for %d, to %v", bytes, size, c.layoutOf(key).Nodes)
		}
		return nil
	})
	c.expectAll()
}

// A node that codes the object waits for both, as it knows no spares.
func TestASpreadUploadGoesRoundTwoHungDisks(t *testing.T) {
	var hang sync.RWMutex
	var hung [2]atomic.Bool
	c := startCoded(t, 12, func(n *testNode) {
		for i, name := range []string{"store-1", "store-2"} {
			if n.cfg.Name == name {
				n.env.fs = hungFS(n.disk, &hang, func(op errorfs.Op) bool {
					writes := strings.Contains(op.Path, "/shards/") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite
					hung[i].CompareAndSwap(false, writes)
					return writes
				})
			}
		}
	})
	c.eventually("commit a stripe while two of its disks hang", func() error {
		c.waitReady()
		hang.Lock()
		defer hang.Unlock()
		hung[0].Store(false)
		hung[1].Store(false)
		ctx, cancel := context.WithTimeout(blob.Spread(t.Context()), patience/4)
		defer cancel()
		key := fmt.Sprint("pack-", len(c.objects))
		data := content(len(c.objects), packSize)
		if _, err := c.client.Put(ctx, key, data, blob.Condition{}); err != nil {
			return err
		}
		c.objects[key] = data
		if !hung[0].Load() || !hung[1].Load() {
			return fmt.Errorf("the plan of %s has left one of them out", key)
		}
		return nil
	})
	c.expectAll()
}
