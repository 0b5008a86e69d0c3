package blob

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
)

// This file sends an object straight to its holders.

const (
	// planHedge is how long a plan is awaited from one node alone, and finishHedge a commit, unless hedgeFactor times the usual is longer.
	planHedge, finishHedge = 50 * time.Millisecond, 100 * time.Millisecond
	// stragglerTime is how long the last shards may lag behind most, unless twice the time that those took is longer.
	stragglerTime = 100 * time.Millisecond
)

// errScattered marks an upload of which nothing can be committed, and which may fare better through one node.
var errScattered = errors.New("too few shards were stored")

func (b *bucket) putDirect(ctx context.Context, key string, data []byte, leave int64) (etag string, _ error) {
	header := http.Header{}
	if leave > 0 {
		header.Set(LeaveHeader, fmt.Sprint(leave))
	}
	answer, planner, err := b.postHedged(ctx, b.pickProven(key), key, fmt.Sprint(PlanParam, "=", len(data)), header, planHedge, &b.usualPlan)
	if err != nil {
		return "", err
	}
	layout, err := parseLayout(answer.Get(LayoutHeader))
	if err != nil {
		return "", err
	}
	u := &upload{bucket: b, key: key, layout: layout, planner: planner}
	receipts, failure := u.store(ctx, data)
	header = http.Header{TokenHeader: {layout.Token}, ReceiptHeader: receipts}
	if failure != nil {
		go func() { // Without receipts it frees the room at once, which the store would otherwise do in a minute or two.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptTime)
			defer cancel()
			if out, err := planner.request(ctx, http.MethodPost, key, FinishParam, header, nil); err == nil {
				out.Body.Close()
			}
		}()
		return "", failure
	}
	answer, _, err = b.postHedged(ctx, u.relay(), key, FinishParam, header, finishHedge, &b.usualFinish)
	if err != nil {
		return "", err
	}
	return answer.Get("ETag"), checkTag(answer.Get("ETag"))
}

// postHedged makes a request that may be repeated, of a second node too if the first is slow or fails.
func (b *bucket) postHedged(ctx context.Context, first *endpoint, key, query string, header http.Header, floor time.Duration, usual *atomic.Int64) (http.Header, *endpoint, error) {
	type result struct {
		from   *endpoint
		answer http.Header
		err    error
	}
	began, results := time.Now(), make(chan result, 2)
	lasting, cancel := outlasting(ctx)
	defer cancel()
	post := func(e *endpoint) {
		answer, err := e.exchange(lasting, http.MethodPost, key, query, header, nil)
		results <- result{e, answer, err}
	}
	go post(first)
	hedge := time.NewTimer(max(floor, hedgeFactor*time.Duration(usual.Load())))
	defer hedge.Stop()
	var failure error
	for waiting, hedged := 1, false; waiting > 0; {
		select {
		case r := <-results:
			if waiting--; r.err == nil {
				if usual.Add((int64(time.Since(began)) - usual.Load()) / 64); r.from != first && waiting > 0 {
					first.suspect.Store(true)
				}
				return r.answer, r.from, nil
			} else if Definite(failure) { // A refusal is definite only if it is every node's.
				failure = r.err
			}
			hedged = hedged || !ailing(r.err) || ctx.Err() != nil
		case <-hedge.C:
		}
		if !hedged {
			hedged, waiting = true, waiting+1
			go post(b.pick(key, first))
		}
	}
	return nil, nil, failure
}

// outlasting returns a context that ends with ctx until done is called, and then after a while.
// So a request that has lost its race can end by itself, and keep its connection.
func outlasting(ctx context.Context) (_ context.Context, done func()) {
	lasting, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	detach := context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })
	return lasting, func() {
		detach()
		time.AfterFunc(attemptTime, func() { cancel(context.DeadlineExceeded) })
	}
}

// An upload is the shards of one object on their way. One goroutine uses it.
type upload struct {
	*bucket
	key     string
	layout  *Layout
	planner *endpoint

	shards     []outgoing
	taken      map[int]bool // the slots of spares
	deliveries chan delivery
	pending    int
}

// An outgoing is one shard of an upload.
type outgoing struct {
	bytes   []byte
	sum     func() string
	receipt string
	// awaited is the holder that it was sent straight to, until that has answered. Relayed says that it was sent to it through another.
	awaited *endpoint
	relayed bool
}

type delivery struct {
	shard   int
	via     *endpoint
	receipt string
	err     error
}

// relay returns a node to send through.
func (u *upload) relay() *endpoint {
	if u.planner.suspect.Load() {
		return u.pickProven(u.key)
	}
	return u.planner
}

// store is [upload.scatter], by this client or by a node.
func (u *upload) store(ctx context.Context, data []byte) (receipts []string, _ error) {
	if u.layout.Code.IsCopies() {
		return u.scatter(ctx, data)
	}
	if s := spreadOf(ctx); s != nil && !s.stalled.Load() {
		limited, cancel := context.WithTimeout(ctx, attemptTime) // A node knows no spares, and waits for a holder that has died.
		defer cancel()
		receipts, _ = u.sendWhole(limited, data)
		s.stalled.Store(limited.Err() != nil)
		return u.orScatter(ctx, data, receipts)
	}
	offloaded := u.offload.begin(time.Now())
	defer func() { u.offload.end(time.Now(), offloaded, min(len(receipts), 1)*len(data)) }()
	if !offloaded {
		return u.scatter(ctx, data)
	}
	receipts, err := u.sendWhole(ctx, data)
	if err != nil && ctx.Err() != nil {
		return nil, err
	}
	return u.orScatter(ctx, data, receipts)
}

// sendWhole has a node code the object, and returns the receipts that it has got.
func (u *upload) sendWhole(ctx context.Context, data []byte) (receipts []string, _ error) {
	answer, err := u.relay().exchange(ctx, http.MethodPut, u.key, WholeParam, http.Header{TokenHeader: {u.layout.Token}, SumHeader: {crc32cOf(data)}}, data)
	return answer.Values(ReceiptHeader), err
}

// orScatter returns a node's receipts if they are enough. Otherwise it scatters, which uses spares, and tells one refusal from another.
func (u *upload) orScatter(ctx context.Context, data []byte, receipts []string) ([]string, error) {
	if len(receipts) < u.layout.Code.Quorum() {
		return u.scatter(ctx, data)
	}
	return receipts, nil
}

// scatter returns the receipts for all shards that could be stored in good time, or none if those are too few.
func (u *upload) scatter(ctx context.Context, data []byte) (receipts []string, err error) {
	code := u.layout.Code
	shards, release := code.Encode(data)
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	u.shards, u.taken, u.deliveries = make([]outgoing, len(shards)), map[int]bool{}, make(chan delivery)
	defer func() {
		for cancel(); u.pending > 0; u.pending-- {
			<-u.deliveries
		}
	}()
	began := time.Now()
	if code.IsCopies() {
		u.uplink.begin(began)
		defer func() { u.uplink.end(time.Now(), int64(len(receipts)*len(data))) }()
	}
	for i, bytes := range shards {
		s := &u.shards[i]
		s.bytes, s.sum = bytes, sync.OnceValue(func() string { return crc32cOf(bytes) })
		if code.IsCopies() {
			s.sum = u.shards[0].sum
		}
		if s.awaited = u.endpointOf(u.layout.Nodes[i]); s.awaited != nil {
			u.send(ctx, s.awaited, i, i)
		} else {
			u.divert(ctx, i, true)
		}
	}
	var overdue <-chan time.Time
	for late := false; u.pending > 0 && len(receipts) < len(shards) && (!late || len(receipts) < code.Quorum()); {
		select {
		case d := <-u.deliveries:
			s := &u.shards[d.shard]
			if u.pending--; d.via == s.awaited {
				s.awaited = nil
			}
			if refusal, answered := errors.AsType[smithy.APIError](d.err); answered && refusal.ErrorCode() == SpokenForCode {
				return nil, fmt.Errorf("put %s: %w", u.key, ErrFull)
			} else if d.err != nil {
				err = errors.Join(err, d.err)
				u.divert(ctx, d.shard, !answered && !Definite(d.err))
			} else if s.receipt == "" {
				if s.receipt, receipts = d.receipt, append(receipts, d.receipt); len(receipts) == len(shards)/2+1 {
					overdue = time.Tick(max(stragglerTime, 2*time.Since(began)))
				}
			}
		case <-overdue:
			late = !u.divertStragglers(ctx, len(receipts) < code.Quorum())
		}
	}
	switch {
	case len(receipts) >= code.Quorum():
		return receipts, nil
	case ctx.Err() != nil || slowDown(err) || code.IsCopies() && errors.Is(err, ErrFull):
		return nil, cmp.Or(err, ctx.Err())
	}
	return nil, errScattered
}

// divertStragglers sends the shards that have no receipt to their spares, and reports whether it has sent any.
func (u *upload) divertStragglers(ctx context.Context, needed bool) bool {
	before := u.pending
	for i, s := range u.shards {
		if s.receipt == "" && s.awaited != nil {
			s.awaited.suspect.Store(true)
		}
		u.divert(ctx, i, false)
	}
	if u.pending == before && needed { // Their holders may be cut off from this client alone.
		for i := range u.shards {
			u.divert(ctx, i, true)
		}
	}
	return u.pending > before
}

// divert sends a shard to its spare. If it has none, it may send it to its holder through another node.
func (u *upload) divert(ctx context.Context, shard int, mayRelay bool) {
	switch s, spares := &u.shards[shard], u.layout.Spares; {
	case s.receipt != "" || ctx.Err() != nil:
	case shard < len(spares) && spares[shard] > 0 && !u.taken[spares[shard]] && (!mayRelay || u.endpointOf(u.layout.Nodes[spares[shard]]) != nil):
		u.taken[spares[shard]] = true
		u.send(ctx, cmp.Or(u.endpointOf(u.layout.Nodes[spares[shard]]), u.planner), shard, spares[shard])
	case mayRelay && !s.relayed:
		s.relayed = true
		u.send(ctx, u.relay(), shard, shard)
	}
}

func (u *upload) send(ctx context.Context, via *endpoint, shard, slot int) {
	s := u.shards[shard]
	u.pending++
	go func() {
		query := fmt.Sprint(ShardParam, "=", shard, "&", SlotParam, "=", slot)
		answer, err := via.exchange(ctx, http.MethodPut, u.key, query, http.Header{TokenHeader: {u.layout.Token}, SumHeader: {s.sum()}}, s.bytes)
		u.deliveries <- delivery{shard, via, answer.Get(ReceiptHeader), err}
	}()
}

// crc32cOf returns a checksum as S3's headers have it.
func crc32cOf(data []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, erasure.Sum(data)))
}
