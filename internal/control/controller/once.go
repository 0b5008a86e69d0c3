package controller

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/controller/ledger"
)

const (
	// requestKeys lie outside the index, so that a new leader grants leases before it has read them.
	requestKeys  = "/stet/v1/requests/"
	maxRequestID = 128
)

// requests is what a term knows of the calls that carry a request id.
type requests struct {
	// loaded is closed once ledger is set. The term's lock guards the rest.
	loaded chan struct{}
	ledger *ledger.Ledger
	// serving holds, by key, a channel that is closed when the attempt under way ends.
	serving map[string]chan struct{}
}

func (t *term) loadRequests() {
	var entries []ledger.Entry
	err := retry.Do(t.ctx, 200*time.Millisecond, 200*time.Millisecond, func() error {
		entries = nil
		err := t.scan(t.ctx, requestKeys, func(_ string, value []byte) error { return appendJSON(&entries, value) })
		if err != nil && t.ctx.Err() == nil {
			slog.Warn("cannot read the request ids", "error", err)
		}
		return err
	})
	if err != nil {
		return
	}
	slices.SortFunc(entries, func(a, b ledger.Entry) int { return a.At.Compare(b.At) })
	l, dropped := ledger.New(ledger.Capacity), []string(nil)
	for _, e := range entries {
		dropped = append(dropped, l.Put(e)...)
	}
	t.do(func(time.Duration) {
		t.requests.ledger, t.requests.serving = l, map[string]chan struct{}{}
		t.dropRequestsLocked(dropped)
	})
	close(t.requests.loaded)
}

func (t *term) dropRequestsLocked(keys []string) {
	for _, key := range keys {
		t.next.entries = append(t.next.entries, entry{key: requestKeys + key})
	}
}

// A request is the message of a call that changes something.
type request interface {
	proto.Message
	GetRequestId() string
}

// requestKey is the same for equal requests of one tenant, and for no others.
func requestKey(tenant string, req request) (string, error) {
	if len(req.GetRequestId()) > maxRequestID {
		return "", rpc.Errorf(connect.CodeInvalidArgument, "the request id is too long: use at most %d bytes", maxRequestID)
	}
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(fmt.Appendf(nil, "%s %s ", tenant, proto.MessageName(req)), req)
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:16]), err
}

// An attempt is one try at a call. Those of one call take turns.
type attempt struct {
	term *term
	// entry has no key if the call has no request id.
	entry ledger.Entry
	// earlier is the mark of an earlier attempt, or nil. With one, this attempt
	// must not act again, and only sees to the end what that one began.
	earlier *ledger.Mark
}

// markLocked records that the call begins to take effect. The mark reaches etcd in one transaction
// with the first write that the scheduler makes under this hold of the lock, and before any command.
func (a *attempt) markLocked(m ledger.Mark) {
	if a.earlier == nil {
		a.entry.Mark = &m
		a.saveLocked()
	}
}

// mark is markLocked for an effect outside the scheduler. It returns once the mark is stored.
func (a *attempt) mark(ctx context.Context, m ledger.Mark) error {
	a.term.do(func(time.Duration) { a.markLocked(m) })
	return a.term.sync(ctx)
}

func (a *attempt) saveLocked() {
	if t := a.term; a.entry.Key != "" {
		a.entry.At = cmp.Or(a.entry.At, time.Now())
		t.dropRequestsLocked(t.requests.ledger.Put(a.entry))
		t.next.entries = append(t.next.entries, entry{key: requestKeys + a.entry.Key, value: a.entry, tied: a.entry.Answer == nil})
	}
}

// partLocked returns the attempt at one part of a call, which has a mark of its own.
func (a *attempt) partLocked(name string) *attempt {
	part := &attempt{term: a.term, entry: ledger.Entry{Tenant: a.entry.Tenant}}
	if a.entry.Key != "" {
		part.entry.Key = a.entry.Key + "/" + name
		if e, ok := a.term.requests.ledger.Get(part.entry.Key); ok {
			part.entry, part.earlier = e, e.Mark
		}
	}
	return part
}

// subject returns the ID of the actor that the call is about, which after a mark is not whichever has the name now.
func (a *attempt) subject(ctx context.Context, name string) (string, error) {
	if a.earlier != nil {
		return a.earlier.Actor, a.term.informed(ctx)
	}
	v, err := a.term.lookup(ctx, name)
	return v.ID, err
}

// attempt waits for its turn at a call. The caller must call end.
func (t *term) attempt(ctx context.Context, req request) (_ *attempt, end func(), err error) {
	a := &attempt{term: t, entry: ledger.Entry{Tenant: tenantOf(ctx)}}
	if req.GetRequestId() == "" {
		return a, func() {}, nil
	}
	if a.entry.Key, err = requestKey(a.entry.Tenant, req); err != nil {
		return nil, nil, err
	}
	if end, err = t.takeTurn(ctx, a.entry.Key); err != nil {
		return nil, nil, err
	}
	t.look(func(time.Duration) {
		if e, ok := t.requests.ledger.Get(a.entry.Key); ok {
			a.entry, a.earlier = e, e.Mark
		}
	})
	return a, end, nil
}

// takeTurn returns once the ledger is loaded and no other call has the key. The caller must call end.
func (t *term) takeTurn(ctx context.Context, key string) (end func(), err error) {
	mine := make(chan struct{})
	for other := t.requests.loaded; other != nil; {
		if err := await(ctx, other); err != nil {
			return nil, err
		}
		t.do(func(time.Duration) {
			if other = t.requests.serving[key]; other == nil {
				t.requests.serving[key] = mine
			}
		})
	}
	return func() {
		t.do(func(time.Duration) { delete(t.requests.serving, key) })
		close(mine)
	}, nil
}

// once serves a call so that it takes effect once, however often and late it is repeated with
// its request id. A repetition gets the first answer or, if there was none, runs serve again.
func once[T any, Res interface {
	*T
	proto.Message
}](ctx context.Context, t *term, req request, serve func(*attempt) (Res, error)) (*connect.Response[T], error) {
	a, end, err := t.attempt(ctx, req)
	if err != nil {
		return nil, err
	}
	defer end()
	res := Res(new(T))
	if a.entry.Answer != nil {
		err = t.replay(ctx, a.entry.Answer, res)
	} else {
		res, err = serve(a)
		if a.entry.Answer = answerOf(res, err); a.entry.Key == "" || a.entry.Answer == nil || err != nil && ctx.Err() != nil {
			return connect.NewResponse((*T)(res)), err
		}
		t.do(func(time.Duration) { a.saveLocked() })
	}
	return connect.NewResponse((*T)(res)), cmp.Or(t.sync(ctx), err)
}
