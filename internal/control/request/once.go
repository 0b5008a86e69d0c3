package request

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

const maxID = 128

// An Index keeps a book's entries beside the leader's own records, so that both change in one transaction.
type Index interface {
	// Do calls f with the leader's lock held. That guards the book, and is what Locked means in this package.
	Do(f func())
	// PutLocked queues a write. One that is tied must be in the transaction of the leader's next own write.
	PutLocked(e ledger.Entry, tied bool)
	DeleteLocked(key string)
	// Sync returns once all that is queued has been stored.
	Sync(ctx context.Context) error
	// Describe returns the actor with an ID, without what only its worker knows, or nil if there is none.
	Describe(ctx context.Context, id string) (*v1.Actor, error)
}

// A Book is what a leader knows of the calls that carry a request id. Goroutines may share it.
type Book struct {
	index Index
	// loaded is closed once ledger is set.
	loaded chan struct{}
	ledger *ledger.Ledger
	// serving holds, by key, a channel that is closed when the attempt under way ends.
	serving map[string]chan struct{}
}

// NewBook returns a book whose calls wait for [Book.Load].
func NewBook(index Index) *Book {
	return &Book{index: index, loaded: make(chan struct{}), serving: map[string]chan struct{}{}}
}

// Load takes in the entries that earlier leaders have stored. It must be called once.
func (b *Book) Load(entries []ledger.Entry) {
	slices.SortFunc(entries, func(a, b ledger.Entry) int { return a.At.Compare(b.At) })
	l, dropped := ledger.New(ledger.Capacity), []string(nil)
	for _, e := range entries {
		dropped = append(dropped, l.Put(e)...)
	}
	b.index.Do(func() {
		b.ledger = l
		b.dropLocked(dropped)
	})
	close(b.loaded)
}

func (b *Book) dropLocked(keys []string) {
	for _, key := range keys {
		b.index.DeleteLocked(key)
	}
}

// A Message is that of a call that changes something.
type Message interface {
	proto.Message
	GetRequestId() string
}

// Key is the same for equal requests of one tenant, and for no others.
func Key(tenant string, req Message) (string, error) {
	h := sha256.New()
	h.Write([]byte(tenant))
	return KeyAfter(h, req)
}

// KeyAfter is [Key] for a scope other than a tenant, which h has hashed.
func KeyAfter(h hash.Hash, req Message) (string, error) {
	if len(req.GetRequestId()) > maxID {
		return "", rpc.Errorf(connect.CodeInvalidArgument, "the request id is too long: use at most %d bytes", maxID)
	}
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(fmt.Appendf(nil, " %s ", proto.MessageName(req)), req)
	h.Write(data)
	return hex.EncodeToString(h.Sum(nil)[:16]), err
}

// An Attempt is one try at a call. Those of one call take turns.
type Attempt struct {
	book *Book
	// entry has no key if the call has no request id.
	entry ledger.Entry
	// Earlier is the mark of an earlier attempt, or nil. With one, this attempt
	// must not act again, and only sees to the end what that one began.
	Earlier *ledger.Mark
}

// Key is the same for all attempts at the call. It is empty if that has no request id.
func (a *Attempt) Key() string { return a.entry.Key }

// Number is like Key, and is not 0. Without a request id it is new each time.
func (a *Attempt) Number() uint64 {
	sum := sha256.Sum256([]byte(cmp.Or(a.entry.Key, rand.Text())))
	return binary.BigEndian.Uint64(sum[:])>>2 + 1 // An older leader counts on from it.
}

// MarkLocked records that the call begins to take effect. The mark reaches etcd in one transaction
// with the first write that the scheduler makes under this hold of the lock, and before any command.
func (a *Attempt) MarkLocked(m ledger.Mark) {
	if a.Earlier == nil {
		a.ReplaceMarkLocked(m)
	}
}

// Mark is MarkLocked for an effect outside the scheduler. It returns once the mark is stored.
func (a *Attempt) Mark(ctx context.Context, m ledger.Mark) error {
	a.book.index.Do(func() { a.MarkLocked(m) })
	return a.book.index.Sync(ctx)
}

// ReplaceMarkLocked is MarkLocked for a mark that replaces any earlier one.
func (a *Attempt) ReplaceMarkLocked(m ledger.Mark) {
	a.entry.Mark = &m
	a.saveLocked()
}

func (a *Attempt) saveLocked() {
	if b := a.book; a.entry.Key != "" {
		a.entry.At = cmp.Or(a.entry.At, time.Now())
		b.dropLocked(b.ledger.Put(a.entry))
		b.index.PutLocked(a.entry, a.entry.Answer == nil)
	}
}

// PartLocked returns the attempt at one part of a call, which has a mark of its own.
func (a *Attempt) PartLocked(name string) *Attempt {
	part := &Attempt{book: a.book, entry: ledger.Entry{Tenant: a.entry.Tenant}}
	if a.entry.Key != "" {
		part.entry.Key = a.entry.Key + "/" + name
		if e, ok := a.book.ledger.Get(part.entry.Key); ok {
			part.entry, part.Earlier = e, e.Mark
		}
	}
	return part
}

// Begin waits for its turn at a call. The caller must call end.
func (b *Book) Begin(ctx context.Context, tenant string, req Message) (_ *Attempt, end func(), err error) {
	a := &Attempt{book: b, entry: ledger.Entry{Tenant: tenant}}
	if req.GetRequestId() == "" {
		return a, func() {}, nil
	}
	if a.entry.Key, err = Key(a.entry.Tenant, req); err != nil {
		return nil, nil, err
	}
	if end, err = b.TakeTurn(ctx, a.entry.Key); err != nil {
		return nil, nil, err
	}
	b.index.Do(func() {
		if e, ok := b.ledger.Get(a.entry.Key); ok {
			a.entry, a.Earlier = e, e.Mark
		}
	})
	return a, end, nil
}

// TakeTurn returns once the ledger is loaded and no other call has the key. The caller must call end.
func (b *Book) TakeTurn(ctx context.Context, key string) (end func(), err error) {
	mine := make(chan struct{})
	for other := b.loaded; other != nil; {
		select {
		case <-other:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		b.index.Do(func() {
			if other = b.serving[key]; other == nil {
				b.serving[key] = mine
			}
		})
	}
	return func() {
		b.index.Do(func() { delete(b.serving, key) })
		close(mine)
	}, nil
}

// Once serves a call so that it takes effect once, however often and late it is repeated with
// its request id. A repetition gets the first answer or, if there was none, runs serve again.
func Once[T any, Res interface {
	*T
	proto.Message
}](ctx context.Context, b *Book, tenant string, req Message, serve func(*Attempt) (Res, error)) (*connect.Response[T], error) {
	a, end, err := b.Begin(ctx, tenant, req)
	if err != nil {
		return nil, err
	}
	defer end()
	res := Res(new(T))
	if a.entry.Answer != nil {
		err = b.replay(ctx, a.entry.Answer, res)
	} else {
		res, err = serve(a)
		if a.entry.Answer = answerOf(res, err); a.entry.Key == "" || a.entry.Answer == nil || err != nil && ctx.Err() != nil {
			return connect.NewResponse((*T)(res)), err
		}
		b.index.Do(func() { a.saveLocked() })
	}
	return connect.NewResponse((*T)(res)), cmp.Or(b.index.Sync(ctx), err)
}
