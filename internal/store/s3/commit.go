package s3

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/buffer"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

const (
	// commitMemory bounds the bodies of the batches in progress.
	commitMemory = 256 << 20
	// flushAfter is how long a commit's result may wait for those of others.
	flushAfter = 20 * time.Millisecond
)

// commit serves a batch of commits, which is Stet's own addition to S3. Each succeeds or fails alone.
func (q *request) commit() error {
	b, err := q.openBody(blob.MaxBatch)
	if err != nil {
		return err
	}
	if len(b.sums) == 0 {
		return invalid("a batch needs a checksum")
	}
	if !q.memory.TryAcquire(b.size) {
		return catalog.ErrBusy
	}
	defer q.memory.Release(b.size)
	data, release := buffer.Get(b.size)
	defer release()
	if _, err := io.ReadFull(b, data); err != nil {
		return err
	}
	batch, err := blob.DecodeBatch(data)
	if err != nil {
		return invalid(err.Error())
	}
	results := make(chan blob.Outcome, len(batch))
	for i, c := range batch {
		go func() { results <- q.land(i, c) }()
	}
	w, flush := q.output(), time.NewTimer(flushAfter)
	defer flush.Stop()
	for left := len(batch); left > 0; {
		select {
		case r := <-results:
			left--
			_, _ = w.Write(record.Encode(r)) // A client that has gone repeats its commits.
		case <-flush.C:
			_ = http.NewResponseController(q.w).Flush()
			flush.Reset(flushAfter)
		}
	}
	return nil
}

func (q *request) land(index int, in blob.BatchEntry) blob.Outcome {
	c, err := q.command(in)
	if err == nil {
		err = q.backend.Land(q.ctx, c, in.Pack)
	}
	out := blob.Outcome{Index: index, Unsent: errors.Is(err, blob.ErrUnsent)}
	if err != nil {
		api := q.translate(err)
		out.Code, out.Message = api.Code, api.Message
	} else if c.Swap != nil {
		out.ETag = quote(c.Swap.Object.ETag)
	}
	return out
}

func (q *request) command(in blob.BatchEntry) (c catalog.Command, err error) {
	key := func(name string) string {
		if err = cmp.Or(err, checkName(name)); name == "" {
			err = invalid("a key is empty")
		}
		return catalog.ObjectKey(q.bucket, name)
	}
	now := time.Now().UnixMilli()
	c.Op = catalog.Commit
	if in.Key != "" || len(in.Pack) > 0 || len(in.Drop) == 0 {
		sum := xxh3.Hash128(in.Data).Bytes()
		head := catalog.Object{Size: in.Size, ETag: hex.EncodeToString(sum[:]) + opaque, Modified: now, Inline: in.Data, Compressed: true}
		c.Swap = &catalog.Swap{Key: key(in.Key), Condition: catalog.Condition{Absent: in.Absent, ETag: unquote(in.ETag)}, Object: head}
	}
	if len(in.Pack) > 0 {
		c.Key, c.Object = key(in.PackKey), catalog.Object{ETag: randomID() + opaque, Modified: now}
	}
	for _, name := range in.Drop {
		c.Drop = append(c.Drop, key(name))
	}
	if len(in.Drop) > maxKeys || in.Size < 0 || in.Size > blob.MaxCarried || len(in.Data) > 2*blob.MaxCarried {
		err = catalog.ErrTooLarge
	}
	return c, err
}
