package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// countingRelay passes connections on to a node's S3 service, and returns its own URL.
func (c *cluster) countingRelay(i int, opened *atomic.Int64) string {
	host, _, _ := net.SplitHostPort(c.nodes[i].cfg.Listen)
	l := must(net.Listen("tcp", host+":0"))
	c.t.Cleanup(func() { l.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			opened.Add(1)
			out, err := net.Dial("tcp", c.nodes[i].cfg.Listen)
			if err != nil {
				in.Close()
				continue
			}
			go pass(in, out)
			go pass(out, in)
		}
	}()
	return "https://" + l.Addr().String()
}

// insist repeats a commit as a writer does, and returns its tag.
func insist(ctx context.Context, s blob.Store, commit blob.Commit) (etag string, _ error) {
	for {
		err := blob.Retry(ctx, 0, func(ctx context.Context) (err error) {
			etag, err = s.Commit(ctx, commit)
			return err
		})
		if err == nil || errors.Is(err, blob.ErrPrecondition) || ctx.Err() != nil {
			return etag, err
		}
	}
}

// More writers than the nodes have turns all begin while no disk syncs, and time out and try again.
func TestOverloadCostsTimeAndThenEnds(t *testing.T) {
	const clients, writers = 10, 4000
	c := newCluster(t, 3)
	var hang sync.RWMutex
	var opened atomic.Int64
	cfg := c.clientConfig()
	for i, n := range c.nodes {
		n.env.fs = hangable(n.disk, &hang)
		c.start(i)
		cfg.Endpoints = append(cfg.Endpoints, c.countingRelay(i, &opened))
	}
	c.waitReady()
	var stores []blob.Store
	for range clients {
		stores = append(stores, c.streaming(cfg))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	hang.Lock()
	time.AfterFunc(5*firstTry/2, hang.Unlock)
	var group errgroup.Group
	last := make([]blob.Commit, writers)
	for w := range writers {
		group.Go(func() error {
			s, cond := stores[w%clients], blob.Condition{Absent: true}
			for n := range 2 {
				last[w] = commitOf(s, fmt.Sprint("head", w, "-"), n, cond)
				last[w].Pack = last[w].Pack[:1000]
				etag, err := insist(ctx, s, last[w])
				if err != nil {
					return fmt.Errorf("writer %d: %w", w, err)
				}
				cond = blob.Condition{ETag: etag}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if n := opened.Load(); n > writers/4 {
		t.Errorf("%d clients opened %d connections", clients, n)
	}
	objects := map[string][]byte{}
	for w := 0; w < writers; w += 41 {
		objects[last[w].Key], objects[last[w].PackKey] = last[w].Data, last[w].Pack
	}
	c.expect(0, objects)
	c.waitReady()
}
