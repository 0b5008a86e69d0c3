package replicator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	readPath = "/peer/blob/read"
	// A node that sends nothing for firstPatience is given up for the next. If none had more, they are given lastPatience.
	firstPatience, lastPatience = 2 * time.Second, 10 * time.Second
)

var errStalled = fmt.Errorf("%w: a node's read has stalled", catalog.ErrUnavailable)

// errLost means that all nodes which may have a block have answered with [catalog.ErrBadCopy].
var errLost = errors.New("every node has answered")

// Read writes n bytes of a blob, from off on, to w. It never writes a byte that it has not verified.
func (k *Keeper) Read(ctx context.Context, group int, e catalog.Extent, off, n int64, w io.Writer) error {
	span, emit := blobdir.Unframe(e, off, n, w)
	return k.gather(ctx, group, span, emit)
}

// AwaitCopy waits for a node to fetch a committed blob, for as long as it is sound and a read would.
func (k *Keeper) AwaitCopy(ctx context.Context, group int, e catalog.Extent, node roster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, lastPatience)
	defer cancel()
	for k.Mesh.Alive(node) && !k.Store.Stuck(node) {
		if k.readFrom(ctx, node, group, &blobdir.Span{Extent: e, End: 1}, firstPatience, func([]byte) error { return nil }) == nil || timers.Sleep(ctx, 20*time.Millisecond) != nil {
			return
		}
	}
}

// A sinkError is a failure of whoever takes the frames, and says nothing about the copy.
type sinkError struct{ error }

func blameSink(emit func([]byte) error) func([]byte) error {
	return func(frames []byte) error {
		if err := emit(frames); err != nil {
			return sinkError{err}
		}
		return nil
	}
}

// gather emits a span's frames, each from any node that has it undamaged.
func (k *Keeper) gather(ctx context.Context, group int, span blobdir.Span, emit func([]byte) error) error {
	emit = blameSink(emit)
	for patience := firstPatience; ; {
		before := span.First
		var failures []error
		for _, from := range k.places(group) {
			err := k.readFrom(ctx, from.node, from.group, &span, patience, emit)
			if sink, ok := errors.AsType[sinkError](err); ok || err == nil {
				return sink.error
			}
			failures = append(failures, err)
		}
		if patience < lastPatience && errors.Is(errors.Join(failures...), errStalled) && span.First == before {
			patience = lastPatience
		} else if span.First == before {
			err := unavailable(fmt.Sprintf("no good copy of block %d of blob %s", before, span.Blob), failures)
			if len(failures) == 0 || slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, catalog.ErrBadCopy) }) {
				return err
			}
			return fmt.Errorf("%w: %w", err, errLost)
		}
	}
}

// A place is where a blob may be filed.
type place struct {
	node  roster.NodeID
	group int
}

// places returns those of a group, and of a parent that keeps its first blobs. This node's come first.
func (k *Keeper) places(group int) []place {
	groups := []int{group}
	for parent, ok := k.Store.Parent(group); ok; parent, ok = k.Store.Parent(parent) {
		groups = append(groups, parent)
	}
	var first, rest []place
	for _, g := range groups {
		for i, node := range k.sources(g) {
			if i == 0 && node == k.Node {
				first = append(first, place{node, g})
			} else {
				rest = append(rest, place{node, g})
			}
		}
	}
	return append(first, rest...)
}

// sources returns a group's nodes: this one, then those that answer, then an arbiter or any whose disk is stuck, then the rest.
func (k *Keeper) sources(group int) []roster.NodeID {
	replicas := k.Store.Seats(group).All()
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	var local, alive, stuck, silent []roster.NodeID
	for _, replica := range replicas {
		switch node := roster.NodeOf(replica); {
		case k.silent(replica):
			silent = append(silent, node)
		case k.stuck(replica) || node == k.Store.Arbiter(group):
			stuck = append(stuck, node)
		case node == k.Node:
			local = append(local, node)
		default:
			alive = append(alive, node)
		}
	}
	return slices.Concat(local, alive, stuck, silent)
}

type readArgs struct {
	Group      int
	Extent     catalog.Extent
	First, End int64
}

func (k *Keeper) readFrom(ctx context.Context, node roster.NodeID, group int, span *blobdir.Span, patience time.Duration, emit func([]byte) error) (err error) {
	if node == k.Node {
		return k.readBlobDir(group, span, emit)
	}
	ctx, unwatch := k.Mesh.Watch(ctx, node)
	defer unwatch()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline := time.AfterFunc(patience, func() { cancel(errStalled) })
	defer deadline.Stop()
	defer func() {
		if _, sink := errors.AsType[sinkError](err); err != nil && !sink && errors.Is(context.Cause(ctx), errStalled) {
			err = errStalled
		}
	}()
	body, err := k.Mesh.Open(ctx, node, readPath, readArgs{group, span.Extent, span.First, span.End}, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	err = span.Verify(body, func(frames []byte) error {
		deadline.Stop() // A slow taker is not the node's fault.
		defer deadline.Reset(patience)
		return emit(frames)
	})
	if err == nil {
		_, _ = io.Copy(io.Discard, body) // reaching the end keeps the connection
	}
	return err
}

func (k *Keeper) serveRead(_ *http.Request, args readArgs, w io.Writer) error {
	span := blobdir.Span{Extent: args.Extent, First: args.First, End: args.End}
	return k.readBlobDir(args.Group, &span, blameSink(func(frames []byte) error {
		_, err := w.Write(frames)
		return err
	}))
}

// readBlobDir reads the local copy, and books its repair if it is at fault.
func (k *Keeper) readBlobDir(group int, span *blobdir.Span, emit func([]byte) error) error {
	group = k.filedUnder(group, span.Extent)
	err := k.BlobDir.Read(group, span, emit)
	if _, sink := errors.AsType[sinkError](err); err == nil || sink || Exhausted(err) {
		return err
	}
	damaged := !errors.Is(err, fs.ErrNotExist)
	if k.Ledger.report(group, want{span.Extent, damaged}) && damaged {
		k.Log.Warn("found a damaged copy", "group", group, "blob", span.Blob.String(), "block", span.First, "err", err)
	}
	return fmt.Errorf("%w: %w", catalog.ErrBadCopy, err)
}

// Exhausted reports whether a read failed for want of descriptors or memory, which says nothing about the copy.
func Exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
