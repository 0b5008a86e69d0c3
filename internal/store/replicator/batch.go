package replicator

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/buffer"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	batchPath = "/peer/blob/batch"
	// batchBytes is the size from which a batch takes no further blob.
	batchBytes = 3 << 20
)

// A smallCopy is a small blob on its way to one replica.
type smallCopy struct {
	writeArgs
	ctx    context.Context // ends when nobody waits for it any more
	record []byte          // as in a [blobdir.Record]
	done   func(error)
}

func (c smallCopy) frames() []byte { return c.record[blobdir.HeaderSize:] }

// outboxes hold the small copies that wait for each node. A node is sent one batch at a time,
// which it syncs once, so the batches grow with the load.
type outboxes struct {
	mu sync.Mutex
	// waiting has a key for each node that a goroutine is sending to.
	waiting map[roster.NodeID][]smallCopy
}

func (k *Keeper) post(c smallCopy) {
	node, o := roster.NodeOf(c.Replica), &k.outboxes
	o.mu.Lock()
	defer o.mu.Unlock()
	queue, sending := o.waiting[node]
	o.waiting[node] = append(queue, c)
	if sending {
		return
	}
	k.wg.Go(func() {
		for batch := o.take(node); batch != nil; batch = o.take(node) {
			for i, code := range k.deliver(node, batch) {
				batch[i].done(code.Err())
			}
		}
	})
}

// purge drops the copies that nobody waits for. So no more waits behind a batch that hangs than the uploads in progress.
func (o *outboxes) purge() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for node, queue := range o.waiting {
		o.waiting[node] = slices.DeleteFunc(queue, func(c smallCopy) bool {
			if c.ctx.Err() == nil {
				return false
			}
			c.done(catalog.ErrUnavailable)
			return true
		})
	}
}

// take returns a node's next batch. After nil, the next copy needs a new goroutine.
func (o *outboxes) take(node roster.NodeID) (batch []smallCopy) {
	o.mu.Lock()
	defer o.mu.Unlock()
	queue := o.waiting[node]
	for size := 0; len(queue) > 0 && size < batchBytes; queue = queue[1:] {
		if c := queue[0]; c.ctx.Err() != nil {
			c.done(catalog.ErrUnavailable)
		} else {
			batch, size = append(batch, c), size+len(c.record)
		}
	}
	if o.waiting[node] = queue; batch == nil {
		delete(o.waiting, node)
	}
	return batch
}

// deliver returns how each copy of a batch has fared.
func (k *Keeper) deliver(node roster.NodeID, batch []smallCopy) (codes []catalog.Code) {
	args, records, size := make([]writeArgs, len(batch)), make([][]byte, len(batch)), 0
	for i, c := range batch {
		args[i], records[i], size = c.writeArgs, c.record, size+len(c.frames())
	}
	if node == k.Node {
		return k.keepBatch(args, records)
	}
	ctx, unwatch := k.Mesh.Watch(k.ctx, node)
	defer unwatch()
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	err := k.Mesh.Call(ctx, node, batchPath, args, io.NewSectionReader(framesOf(batch), 0, int64(size)), &codes)
	if err != nil || len(codes) != len(batch) {
		codes = make([]catalog.Code, len(batch))
		for i := range codes {
			codes[i] = CodeOf(err)
		}
	}
	return codes
}

// framesOf reads the frames of a batch, one blob after another.
type framesOf []smallCopy

func (b framesOf) ReadAt(p []byte, off int64) (n int, _ error) {
	for _, c := range b {
		if frames := c.frames(); off < int64(len(frames)) {
			n += copy(p[n:], frames[off:])
			off = 0
		} else {
			off -= int64(len(frames))
		}
		if n == len(p) {
			return n, nil
		}
	}
	return n, io.EOF
}

func (k *Keeper) serveBatch(r *http.Request, args []writeArgs, w io.Writer) error {
	var size int64
	for _, a := range args {
		if size += blobdir.HeaderSize + blobdir.Framed(a.Extent.Size); a.Extent.Size <= 0 || a.Extent.Size >= blobdir.Small || size > MaxBlob {
			return catalog.ErrTooLarge
		}
	}
	rest, release := buffer.Get(size)
	defer release()
	records := make([][]byte, len(args))
	for i, a := range args {
		length := blobdir.HeaderSize + blobdir.Framed(a.Extent.Size)
		records[i], rest = rest[:length], rest[length:]
		if _, err := io.ReadFull(r.Body, records[i][blobdir.HeaderSize:]); err != nil {
			return err
		}
		if err := blobdir.Check(a.Extent.Blob, records[i][blobdir.HeaderSize:]); err != nil {
			return err
		}
	}
	_, err := w.Write(record.Encode(k.keepBatch(args, records)))
	return err
}

func (k *Keeper) keepBatch(args []writeArgs, bytes [][]byte) []catalog.Code {
	codes := make([]catalog.Code, len(args))
	var records []blobdir.Record
	for i, a := range args {
		switch {
		case k.Host.Replica(a.Group) != a.Replica:
			codes[i] = catalog.ErrUnavailable
		case k.Store.Spare(a.Group) && k.BlobDir.SpareRoom() <= a.Extent.Size:
			codes[i] = catalog.ErrFull
		default:
			records = append(records, blobdir.Record{Group: a.Group, Extent: a.Extent, Bytes: bytes[i]})
		}
	}
	if err := k.BlobDir.Append(records, blobdir.Upload); err != nil {
		if CodeOf(err) != catalog.ErrFull {
			k.Log.Warn("cannot write blobs", "err", err)
		}
		for i := range codes {
			codes[i] = CodeOf(err)
		}
	}
	return codes
}

// CodeOf returns the code of a failure.
func CodeOf(err error) catalog.Code {
	if code, ok := errors.AsType[catalog.Code](err); ok {
		return code
	}
	return catalog.ErrUnavailable
}
