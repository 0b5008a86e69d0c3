package s3

import (
	"bytes"
	"context"
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/buffer"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file serves clients that send and read shards themselves, as [blob.Layout] describes. Plans, receipts and locations pass
// through the client, signed together with their object's key, so no node keeps anything for it.

// Direct is the store behind those requests. Its errors are like a [Backend]'s.
type Direct interface {
	// Plan says where an object's shards are to go. With a positive leave, they are refused unless so much room stays.
	Plan(key string, size, leave int64) (catalog.Plan, error)
	// Receive has a shard synced in a slot that the plan allows it. It leaves the receipt's sum to the caller.
	Receive(ctx context.Context, p *catalog.Plan, shard, slot int, body io.Reader) (catalog.Receipt, error)
	// Finish commits the object if the receipts suffice, and otherwise has its shards deleted.
	Finish(ctx context.Context, key string, p *catalog.Plan, receipts []catalog.Receipt) error
	Locate(ctx context.Context, key string, o catalog.Object) (_ catalog.Location, coded bool)
	// ReadShard writes a part of a shard that this node holds.
	ReadShard(bin int, shard catalog.Extent, off, n int64, w io.Writer) error
}

// A Signer does what [pki.WorkerKeys.Countersign] does.
type Signer func(access string, text []byte) string

// ServeDirect has the server take those requests. It must come before any request.
func (s *Server) ServeDirect(direct Direct, sign Signer) { s.direct, s.sign = direct, sign }

// What a token is for. A receipt's purpose goes on with the ticket of its plan.
const (
	forPlan     = "plan"
	forLocation = "location"
	forReceipt  = "receipt "
)

// maxReceipts is more than a plan has slots.
const maxReceipts = 64

var errToken = &apiError{http.StatusForbidden, "AccessDenied", "the store has not issued this token for this object"}

func (q *request) signature(purpose string, content []byte) string {
	return q.sign(q.sig.Access, append([]byte(purpose+"\x00"+q.objectKey()+"\x00"), content...))
}

func (q *request) seal(purpose string, v any) string {
	content := record.Encode(v)
	return base64.RawURLEncoding.EncodeToString(content) + "." + q.signature(purpose, content)
}

func (q *request) unseal(purpose, token string, v any) error {
	text, signature, _ := strings.Cut(token, ".")
	content, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || q.direct == nil || !hmac.Equal([]byte(signature), []byte(q.signature(purpose, content))) {
		return errToken
	}
	return record.Decode(content, v)
}

func (q *request) sendLayout(l blob.Layout, nodes []roster.NodeID) {
	for _, node := range nodes {
		l.Nodes = append(l.Nodes, uint64(node))
	}
	q.w.Header().Set(blob.LayoutHeader, l.String())
}

func (q *request) number(param string) int64 {
	n, err := strconv.ParseUint(q.query.Get(param), 10, 31)
	if err != nil {
		return -1
	}
	return int64(n)
}

func (q *request) planUpload() error {
	size := q.number(blob.PlanParam)
	if q.direct == nil {
		return unsupported("a direct upload")
	} else if size < blob.MinDirect || size > blob.MaxDirect {
		return invalid("a direct upload has 512 KiB to 16 MiB")
	}
	leave, err := q.checkRoom(size)
	if err != nil {
		return err
	}
	p, err := q.direct.Plan(q.objectKey(), size, leave)
	if err == nil {
		q.sendLayout(blob.Layout{Token: q.seal(forPlan, p), Size: size, Code: p.Code, Spares: p.Spares}, p.Nodes)
	}
	return err
}

func (q *request) openPlanned() (p catalog.Plan, b *body, err error) {
	if err = q.unseal(forPlan, q.r.Header.Get(blob.TokenHeader), &p); err == nil {
		b, err = q.openBody(blob.MaxDirect)
	}
	return p, b, err
}

// lastShardTime is how long a node that codes an object waits for more shards than it needs.
const lastShardTime = 100 * time.Millisecond

// putWhole answers with a receipt for each shard that it could store.
func (q *request) putWhole() error {
	p, b, err := q.openPlanned()
	if err != nil {
		return err
	} else if b.size != p.Size {
		return invalid("the object needs the length that its plan gives it")
	}
	weight := 2 * buffer.Room(p.Size)
	if !q.packMemory.TryAcquire(weight) {
		return catalog.ErrBusy
	}
	defer q.packMemory.Release(weight)
	data, release := buffer.Get(p.Size)
	defer release()
	if _, err := io.ReadFull(b, data); err != nil {
		return err
	}
	shards, release := p.Code.Encode(data)
	defer release()
	var sending sync.WaitGroup
	defer sending.Wait()
	receipts := make(chan string, len(shards))
	for i, shard := range shards {
		sending.Go(func() {
			receipt, err := q.direct.Receive(q.ctx, &p, i, i, bytes.NewReader(shard))
			if receipt.Sum = erasure.Sum(shard); err != nil {
				receipts <- ""
			} else {
				receipts <- q.seal(forReceipt+p.Blob.String(), receipt)
			}
		})
	}
	var late <-chan time.Time
	for range shards {
		select {
		case receipt := <-receipts:
			if receipt == "" {
				continue
			} else if q.w.Header().Add(blob.ReceiptHeader, receipt); len(q.w.Header().Values(blob.ReceiptHeader)) == p.Code.Quorum() {
				late = time.After(lastShardTime)
			}
		case <-late: // The answer leaves at once, and its connection waits for the last shard.
			q.w.Header().Set("Content-Length", "0")
			q.w.Header().Set("Connection", "close")
			return http.NewResponseController(q.w).Flush()
		}
	}
	return nil
}

func (q *request) putShard() error {
	p, b, err := q.openPlanned()
	if err != nil {
		return err
	}
	shard, slot := int(q.number(blob.ShardParam)), int(q.number(blob.SlotParam))
	sum, _ := base64.StdEncoding.DecodeString(q.r.Header.Get(blob.SumHeader))
	if !p.Allows(shard, slot) || b.size != p.Extent(shard).Size || len(sum) != crc32.Size {
		return invalid("a shard needs its CRC32C, and the length and a place that its plan gives it")
	}
	leave, err := q.requestTurns.enter(q.ctx, requestWait)
	if err != nil {
		return err
	}
	defer leave()
	receipt, err := q.direct.Receive(q.ctx, &p, shard, slot, b)
	if errors.Is(err, catalog.ErrSpokenFor) {
		return &apiError{http.StatusInsufficientStorage, blob.SpokenForCode, err.Error()}
	} else if err != nil {
		return err
	}
	receipt.Sum = binary.BigEndian.Uint32(sum)
	q.w.Header().Set(blob.ReceiptHeader, q.seal(forReceipt+p.Blob.String(), receipt))
	return nil
}

func (q *request) finishUpload() error {
	var p catalog.Plan
	if err := q.unseal(forPlan, q.r.Header.Get(blob.TokenHeader), &p); err != nil {
		return err
	}
	tokens := q.r.Header.Values(blob.ReceiptHeader)
	receipts := make([]catalog.Receipt, min(len(tokens), maxReceipts))
	for i := range receipts {
		if err := q.unseal(forReceipt+p.Blob.String(), tokens[i], &receipts[i]); err != nil {
			return err
		}
	}
	if err := q.permitChange(q.name, write); errors.Is(err, errNotOwner) {
		if q.direct.Finish(q.ctx, q.objectKey(), &p, nil) != nil { // It succeeds if the upload was committed before.
			return err
		}
	} else if err != nil {
		return err
	} else if err := q.direct.Finish(q.ctx, q.objectKey(), &p, receipts); err != nil {
		return err
	}
	q.w.Header().Set("ETag", quote(p.ETag()))
	return nil
}

// redirect answers with the places of an object's shards, if it has any and the client has asked for that.
func (q *request) redirect(o catalog.Object) bool {
	if q.direct == nil || q.r.Header.Get(blob.LayoutHeader) == "" {
		return false
	}
	at, coded := q.direct.Locate(q.ctx, q.objectKey(), o)
	if coded {
		nodes := at.Nodes
		at.Nodes = nil
		q.sendLayout(blob.Layout{Token: q.seal(forLocation, at), Size: at.Size, Code: at.Code}, nodes)
	}
	return coded
}

func (q *request) getShard() error {
	var at catalog.Location
	if err := q.unseal(forLocation, q.r.Header.Get(blob.TokenHeader), &at); err != nil {
		return err
	}
	shard, size := q.number(blob.ShardParam), at.Code.ShardSize(at.Size)
	first, end, _ := parseRange(q.r.Header.Get("Range"), size)
	if shard < 0 || shard >= int64(len(at.Blobs)) || first >= end {
		return invalid("the object has no such shard, or that has no such range")
	}
	out := &lazyWriter{q: q, status: http.StatusPartialContent, header: http.Header{"Content-Length": {strconv.FormatInt(end-first, 10)}}}
	switch err := q.direct.ReadShard(at.Bin, catalog.Extent{Blob: at.Blobs[shard], Size: size}, first, end-first, out); {
	case err == nil:
		return nil
	case out.w != nil:
		panic(http.ErrAbortHandler)
	default:
		return &apiError{http.StatusNotFound, "NoSuchKey", err.Error()}
	}
}
