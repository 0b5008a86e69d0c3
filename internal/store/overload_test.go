package store

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/data"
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
	time.AfterFunc(5*data.FirstTry/2, hang.Unlock)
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

func TestIdleConnectionsGiveWay(t *testing.T) {
	t.Parallel()
	const limit, clients = 8, 12
	c := newCluster(t, 3)
	for i, n := range c.nodes {
		n.env.maxIdle = limit
		c.start(i)
	}
	c.waitReady()
	conf, closed := c.nodes[0].cfg.Identity.ClientTLS(pki.Store), make(chan int, clients)
	conf.NextProtos = nil
	for i := range clients {
		conn := must(tls.Dial("tcp", c.nodes[0].cfg.Listen, conf))
		defer conn.Close()
		must(io.WriteString(conn, "HEAD / HTTP/1.1\r\nHost: store\r\n\r\n"))
		r := bufio.NewReader(conn)
		answer, err := http.ReadResponse(r, &http.Request{Method: http.MethodHead})
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		go func() {
			_, _ = r.ReadByte()
			closed <- i
		}()
	}
	c.eventually("close idle connections", func() error {
		if len(closed) != clients-limit {
			return fmt.Errorf("%d are closed", len(closed))
		}
		return nil
	})
}

func TestALackOfDescriptorsIsNoDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var short atomic.Bool
	for i, n := range c.nodes {
		n.env.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if short.Load() && op.Kind == errorfs.OpOpen && strings.Contains(op.Path, dataDir) {
				return syscall.EMFILE
			}
			return nil
		}))
		c.start(i)
	}
	c.waitReady()
	c.put(0, "key", content(1, 50_000))
	c.waitBlobs(3, c.all()...)
	c.waitReady()
	short.Store(true)
	if _, _, err := c.nodes[0].s3.Get(t.Context(), "key"); err == nil {
		t.Fatal("the read opened no file")
	}
	c.waitReady() // No repair could succeed now.
}

// Each listing asks all groups at once, and most of these are given up halfway.
func TestAStormOfListingsOpensFewConnectionsBetweenNodes(t *testing.T) {
	c := newCluster(t, 6)
	var dials atomic.Int64
	dial := c.nodes[0].env.dial
	c.nodes[0].env.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		return dial(ctx, network, addr)
	}
	for i, n := range c.nodes {
		n.cfg.Groups = 96
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "key", 6)
	before := dials.Load()
	var listers sync.WaitGroup
	for range 8 {
		listers.Go(func() {
			for n := range 20 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond<<(n%10))
				for o, err := range c.nodes[0].s3.List(ctx, "key") {
					if err == nil && objects[o.Key] == nil {
						t.Errorf("it lists %s", o.Key)
					}
				}
				cancel()
			}
		})
	}
	listers.Wait()
	if count := dials.Load() - before; count > 8*5 {
		t.Errorf("the node opened %d connections to its five peers", count)
	}
	c.expect(0, objects)
}
