package shards

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/buffer"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	readPath = "/peer/shard/read"
	// A client's read asks for further shards after readHedge, and a rebuild after rebuildHedge.
	readHedge, rebuildHedge = 100 * time.Millisecond, 2 * time.Second
	// fetchTime bounds the reading of one shard.
	fetchTime = 10 * time.Second
)

// Read writes n bytes of a stripe's object, from off on, to w. It writes all or none, and none that it has not verified.
func (k *Keeper) Read(ctx context.Context, s *catalog.Stripe, off, n int64, w io.Writer) error {
	p, release, err := k.copies.Borrow(ctx, n)
	if err != nil {
		return err
	}
	defer release()
	if err := k.reader(s, readHedge).ReadAt(ctx, p, off); err != nil {
		return fmt.Errorf("%w: stripe %s: %q", catalog.ErrUnavailable, s.ID, err.Error())
	}
	_, err = w.Write(p)
	return err
}

func (k *Keeper) reader(s *catalog.Stripe, hedge time.Duration) *erasure.Reader {
	members, bin := k.look().byName, k.Bin(s.Key)
	return &erasure.Reader{
		Code: s.Code, Size: s.Size, Hedge: hedge + 8*k.Local.Lag(),
		Ailing: func(shard int) bool { return !k.well(members[s.Shards[shard].Holder].ID) },
		Fetch: func(ctx context.Context, shard int, p []byte, off int64) error {
			return k.fetch(ctx, members[s.Shards[shard].Holder].ID, bin, s.Extent(shard), p, off)
		},
	}
}

type readArgs struct {
	Bin        int
	Extent     catalog.Extent
	First, End int64
}

// fetch fills p from a shard on a node. Even this one's disk is waited for only until ctx ends.
func (k *Keeper) fetch(ctx context.Context, node roster.NodeID, bin int, e catalog.Extent, p []byte, off int64) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	if node == k.Local.Self.ID {
		n, done := int64(len(p)), make(chan error, 1)
		own, release := buffer.Get(n)
		go func() { done <- k.ReadShard(bin, e, off, n, bytes.NewBuffer(own[:0])) }()
		select {
		case err := <-done:
			copy(p, own)
			release()
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	ctx, unwatch := k.Local.Mesh.Watch(ctx, node)
	defer unwatch()
	span, emit := blobdir.Unframe(e, off, int64(len(p)), bytes.NewBuffer(p[:0]))
	body, err := k.Local.Mesh.Open(ctx, node, readPath, readArgs{bin, e, span.First, span.End}, nil)
	if errors.Is(err, errDamaged) {
		return erasure.ErrDamaged
	} else if err != nil {
		return err
	}
	defer body.Close()
	if err = span.Verify(body, emit); err == nil {
		_, _ = io.Copy(io.Discard, body) // Reaching the end keeps the connection.
	}
	return asDamage(err)
}

// errDamaged is how [erasure.ErrDamaged] crosses the network.
const errDamaged = catalog.ErrInvalidPart

// asDamage also takes frames that end early for damage, as that is how a node stops at a bad one.
func asDamage(err error) error {
	if errors.Is(err, blobdir.ErrCorrupt) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO) {
		return erasure.ErrDamaged
	}
	return err
}

// ReadShard writes n verified bytes of a shard that is here, from off on, to w.
func (k *Keeper) ReadShard(bin int, e catalog.Extent, off, n int64, w io.Writer) error {
	span, emit := blobdir.Unframe(e, off, n, w)
	return k.readDisk(bin, &span, emit)
}

func (k *Keeper) serveRead(_ *http.Request, args readArgs, w io.Writer) error {
	err := k.readDisk(args.Bin, &blobdir.Span{Extent: args.Extent, First: args.First, End: args.End}, func(frames []byte) error {
		_, err := w.Write(frames)
		return err
	})
	if errors.Is(err, erasure.ErrDamaged) {
		return errDamaged
	}
	return err
}

// readDisk reads a shard that is here, and books its repair if it is at fault.
func (k *Keeper) readDisk(bin int, span *blobdir.Span, emit func([]byte) error) error {
	if !k.disk.Has(bin, span.Blob) {
		return fmt.Errorf("%w: no such shard is here", catalog.ErrUnavailable)
	}
	var refusal error
	err := k.disk.Read(bin, span, func(frames []byte) error {
		refusal = emit(frames)
		return refusal
	})
	switch {
	case err == nil || refusal != nil || replicator.Exhausted(err):
		return err
	case errors.Is(err, fs.ErrNotExist):
		k.noteVanished()
		return fmt.Errorf("%w: the shard is gone", catalog.ErrUnavailable)
	case k.books.noteDamage(bin%k.View.Groups(), span.Blob):
		k.Local.Log.Warn("found a damaged shard", "blob", span.Blob.String(), "block", span.First, "err", err)
	}
	return erasure.ErrDamaged
}

func (k *Keeper) scrubForever(ctx context.Context) {
	replicator.ScrubForever(ctx, k.Pace, k.Local.Log, k.Scrub)
}

// Scrub verifies every shard that is here, books the repair of the damaged ones and returns their number.
func (k *Keeper) Scrub(ctx context.Context, limit *rate.Limiter) (damaged int, _ error) {
	vanished := k.disk.Vanished()
	for bin := range k.bins() {
		for _, e := range k.disk.List(bin) {
			if err := limit.WaitN(ctx, int(e.Size)); err != nil {
				return damaged, err
			}
			if errors.Is(k.readDisk(bin, new(blobdir.Whole(e)), func([]byte) error { return nil }), erasure.ErrDamaged) {
				damaged++
			}
		}
	}
	return damaged + k.disk.Vanished() - vanished, nil
}
