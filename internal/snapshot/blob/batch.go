package blob

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go"
	"github.com/fxamacker/cbor/v2"
)

const (
	// A batch takes no further commit from batchBytes on.
	batchBytes = 1 << 20
	// batchWait is the longest that commits gather behind a batch that has not been answered.
	// It doubles with each further one, so that a stall does not open a connection for every commit.
	batchWait = 10 * time.Millisecond
)

// A parcel is a commit that waits for its batch.
type parcel struct {
	deadline time.Time
	entry    BatchEntry
	result   chan<- commitResult
}

type commitResult struct {
	from *endpoint
	etag string
	err  error
}

// An outbox holds the commits for one endpoint. A lone one leaves at once, so batches cost no time at rest.
type outbox struct {
	mu      sync.Mutex
	waiting []parcel
	sending bool
	// unanswered counts the batches that are under way.
	unanswered atomic.Int32
}

func (b *bucket) post(e *endpoint, p parcel) {
	e.inFlight.Add(1)
	o := &e.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting = append(o.waiting, p); o.sending {
		return
	}
	o.sending = true
	go func() {
		for batch, more := o.take(); batch != nil; batch, more = o.take() {
			answered, wait := make(chan struct{}), batchWait<<min(o.unanswered.Add(1)-1, 4)
			go func() {
				defer close(answered)
				defer o.unanswered.Add(-1)
				b.send(e, batch)
			}()
			if !more {
				select {
				case <-answered:
				case <-time.After(wait):
				}
			}
		}
	}()
}

// take returns the next batch, and whether others wait. After nil, the next commit needs a new goroutine.
func (o *outbox) take() (batch []parcel, more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n := 0
	for size := 0; n < min(len(o.waiting), maxEntries) && size < batchBytes; n++ {
		size += o.waiting[n].entry.weight()
	}
	if o.sending = n > 0; !o.sending {
		o.waiting = nil
		return nil, false
	}
	batch, o.waiting = o.waiting[:n:n], o.waiting[n:]
	return batch, len(o.waiting) > 0
}

// send gives each commit of a batch its result. The call goes on when its callers leave, up to their
// last deadline: cutting it off would cost a new connection, and most so when the store is slow.
func (b *bucket) send(e *endpoint, batch []parcel) {
	entries, last := make([]BatchEntry, len(batch)), time.Time{}
	for i, p := range batch {
		if entries[i] = p.entry; p.deadline.After(last) {
			last = p.deadline
		}
	}
	ctx, cancel := context.WithDeadline(context.Background(), last)
	defer cancel()
	left := len(batch)
	answer := func(i int, r commitResult) {
		if i >= 0 && i < len(batch) && batch[i].result != nil {
			left--
			e.inFlight.Add(-1)
			batch[i].result <- r
			batch[i].result = nil
		}
	}
	err := b.exchange(ctx, e, entries, func(o Outcome) {
		err := o.err()
		e.suspect.Store(!definite(err))
		answer(o.Index, commitResult{e, o.ETag, err})
	})
	if left > 0 {
		e.observe(err)
	}
	for i := range batch {
		answer(i, commitResult{from: e, err: err})
	}
}

func (o Outcome) err() error {
	if o.Code == "" {
		return nil
	}
	err := classify(&smithy.GenericAPIError{Code: o.Code, Message: o.Message})
	if errors.Is(err, ErrNotFound) {
		err = ErrPrecondition
	}
	if o.Unsent {
		return Unsent(err)
	}
	return err
}

// exchange passes on the outcomes of a batch as they come, and returns why there are no more.
func (b *bucket) exchange(ctx context.Context, e *endpoint, entries []BatchEntry, answer func(Outcome)) error {
	req, err := b.batchRequest(ctx, e, encodeBatch(entries))
	if err != nil {
		return Unsent(err)
	}
	resp, err := e.router.Do(req)
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
		return Unsent(err)
	} else if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		var refusal smithy.GenericAPIError
		if xml.NewDecoder(resp.Body).Decode(&refusal) != nil || resp.Header.Get(GroupsHeader) == "" {
			return fmt.Errorf("the store answers %s", resp.Status)
		}
		return Unsent(&refusal)
	}
	for outcomes := cbor.NewDecoder(resp.Body); ; {
		var o Outcome
		if err := outcomes.Decode(&o); err != nil {
			return fmt.Errorf("read the store's answer: %w", err)
		}
		answer(o)
	}
}

func (b *bucket) batchRequest(ctx context.Context, e *endpoint, body net.Buffers) (*http.Request, error) {
	var sum uint32
	var size int64
	for _, part := range body {
		sum, size = crc32.Update(sum, castagnoli, part), size+int64(len(part))
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(e.url, "/")+"/"+*b.name+"?commit", io.NopCloser(&body))
	if err != nil {
		return nil, err
	}
	const unsigned = "UNSIGNED-PAYLOAD"
	req.ContentLength = size
	req.Header.Set("X-Amz-Checksum-Crc32c", base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum)))
	req.Header.Set("X-Amz-Content-Sha256", unsigned)
	options := e.client.Options()
	keys, err := options.Credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	return req, options.HTTPSignerV4.SignHTTP(ctx, keys, req, unsigned, "s3", options.Region, time.Now())
}
