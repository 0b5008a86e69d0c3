package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
)

// This file reads an object straight from the holders of its shards.

// mostLayouts bounds each of the two generations of remembered layouts.
const mostLayouts = 4096

// layouts remembers where the objects are that were read of late. The zero value is ready.
type layouts struct {
	mu         sync.Mutex
	young, old map[string]*Layout
}

func (c *layouts) get(key string) *Layout {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.young[key], c.old[key])
}

// set with nil forgets a key.
func (c *layouts) set(key string, l *Layout) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.young == nil || len(c.young) >= mostLayouts {
		c.young, c.old = map[string]*Layout{}, c.young
	}
	delete(c.old, key)
	c.young[key] = l
}

func (b *bucket) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	if len(p) == 0 {
		return nil
	}
	header := http.Header{"Range": {spanOf(p, off)}}
	if b.direct() && ctx.Value(immutableKey{}) != nil {
		l := b.layouts.get(key)
		if l == nil {
			err := b.read(ctx, "read", key, http.Header{"Range": header["Range"], LayoutHeader: {"1"}}, func(out *http.Response) (err error) {
				if out.Header.Get(LayoutHeader) == "" {
					return readBody(out, p)
				}
				l, err = parseLayout(out.Header.Get(LayoutHeader))
				return err
			})
			if l == nil {
				return err
			}
			b.layouts.set(key, l)
		}
		if off >= 0 && off+int64(len(p)) <= l.Size && b.gather(ctx, key, l, p, off) == nil {
			return nil
		}
		b.layouts.set(key, nil)
	}
	return b.read(ctx, "read", key, header, func(out *http.Response) error { return readBody(out, p) })
}

func spanOf(p []byte, off int64) string { return fmt.Sprintf("bytes=%d-%d", off, off+int64(len(p))-1) }

func readBody(out *http.Response, p []byte) error {
	if n := out.ContentLength; n != int64(len(p)) {
		return fmt.Errorf("asked for %d bytes and got %d", len(p), n)
	}
	_, err := io.ReadFull(out.Body, p)
	return err
}

var errUnreached = errors.New("its holder is unknown or suspect")

func (b *bucket) gather(ctx context.Context, key string, l *Layout, p []byte, off int64) error {
	// A hedge costs several times the bytes, so it goes by how long whole parts of about this size take.
	usual := &b.usualPart[min(bits.Len64(uint64(min(int64(len(p)), l.Code.ShardSize(l.Size))>>17)), len(b.usualPart)-1)]
	hedge := max(hedgeFloor, hedgeFactor*time.Duration(cmp.Or(usual.Load(), int64(stragglerTime/2))))
	if ctx.Value(patientKey{}) != nil {
		hedge = max(hedge, attemptTime/2)
	}
	r := erasure.Reader{
		Code: l.Code, Size: l.Size, Hedge: hedge, MayHedge: b.hedges.Allow,
		Ailing: func(shard int) bool { return b.endpointOf(l.Nodes[shard]) == nil },
		Outrun: func(shard int) {
			if e := b.endpointOf(l.Nodes[shard]); e != nil {
				e.suspect.Store(true)
			}
		},
		Fetch: func(ctx context.Context, shard int, p []byte, off int64) error {
			e, began := b.endpointOf(l.Nodes[shard]), time.Now()
			if e == nil {
				return errUnreached
			}
			err := e.call(ctx, "read", key, func(*s3.Client) error {
				out, err := e.request(ctx, http.MethodGet, key, fmt.Sprint(ShardParam, "=", shard), http.Header{"Range": {spanOf(p, off)}, TokenHeader: {l.Token}}, nil)
				if err != nil {
					return err
				}
				defer out.Body.Close()
				return readBody(out, p)
			})
			if took := int64(time.Since(began)); err == nil && !usual.CompareAndSwap(0, took) {
				usual.Add((took - usual.Load()) / 16)
			} else if errors.Is(err, ErrNotFound) { // It may have moved.
				b.layouts.set(key, nil)
			}
			return err
		},
	}
	return r.ReadAt(ctx, p, off)
}
