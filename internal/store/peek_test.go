package store

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestOnlyAnImmutableObjectIsReadWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	want := content(1, 1<<20)
	c.put(0, "pack", want)
	c.expect(0, map[string][]byte{"pack": want})
	c.waitBlobs(1, 0)
	c.isolate(0)

	const off = 5000
	got := make([]byte, 600<<10)
	c.eventually("read", func() error { return c.nodes[0].s3.ReadAt(blob.Immutable(t.Context()), "pack", got, off) })
	if !bytes.Equal(got, want[off:][:len(got)]) {
		t.Fatal("wrong bytes")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if c.nodes[0].s3.ReadAt(ctx, "pack", got, off) == nil {
		t.Fatal("a node that is cut off answered an ordinary read")
	}
}
