package request

import (
	"context"
	"errors"
	"iter"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file gives a code to the calls that fail for want of the store or of its data, wherever in them that happens.

// StoreTimeout bounds a read or swap of a head, which would otherwise wait out an outage in silence.
const StoreTimeout = 10 * time.Second

// BlameStore returns err with a code if it has none and is the store's, as a bare timeout is.
// The caller is to repeat a call until it has lasted for StoreTimeout, and no longer.
func BlameStore(ctx context.Context, err error) error {
	timedOut := errors.Is(err, context.DeadlineExceeded)
	if !FromStore(err) && !timedOut || connect.CodeOf(err) != connect.CodeUnknown {
		return err
	}
	code := connect.CodeDeadlineExceeded
	if !timedOut && time.Since(StartOf(ctx).Latest) < StoreTimeout {
		code = connect.CodeUnavailable
	}
	return rpc.Errorf(code, "the store does not answer: check its nodes with stet node ls (%w)", err)
}

// BlameDamage returns err with a code if it has none and comes of stored data that is missing or altered.
func BlameDamage(err error) error {
	if !packstore.Lost(err) || connect.CodeOf(err) != connect.CodeUnknown {
		return err
	}
	return rpc.Errorf(connect.CodeFailedPrecondition, "stored data is damaged: see stet fsck (%w)", err)
}

// A storeError is a failure of a call to the store that is no answer to it.
type storeError struct{ error }

func (e storeError) Unwrap() error { return e.error }

// FromStore reports whether err is a failure of a store that [MarkFailures] has wrapped.
func FromStore(err error) bool {
	_, ok := errors.AsType[storeError](err)
	return ok
}

func markFailure(err error) error {
	if blob.Definite(err) {
		return err
	}
	return storeError{err}
}

// MarkFailures returns a store whose failures [BlameStore] knows.
func MarkFailures(s blob.Store) blob.Store { return markingStore{s} }

// A markingStore fails with storeErrors.
type markingStore struct{ blob.Store }

func (s markingStore) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	etag, err := s.Store.Put(ctx, key, data, cond)
	return etag, markFailure(err)
}

func (s markingStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, etag, err := s.Store.Get(ctx, key)
	return data, etag, markFailure(err)
}

func (s markingStore) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	return markFailure(s.Store.ReadAt(ctx, key, p, off))
}

func (s markingStore) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		for o, err := range s.Store.List(ctx, prefix) {
			if !yield(o, markFailure(err)) {
				return
			}
		}
	}
}

func (s markingStore) Delete(ctx context.Context, key string) error {
	return markFailure(s.Store.Delete(ctx, key))
}

func (s markingStore) Commit(ctx context.Context, c blob.Commit) (string, error) {
	etag, err := s.Store.Commit(ctx, c)
	return etag, markFailure(err)
}

// WhileStoreAnswers is StoreTimeout for work that takes many calls: it bounds the time in which none succeeds.
func WhileStoreAnswers(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := blob.WhileAdvancing(ctx, StoreTimeout)
	defer cancel()
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
