package controller

import (
	"context"
	"errors"
	"iter"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// This file gives a code to the calls that fail for want of the store or of its data, wherever in them that happens.

// blameStore returns err with a code if it has none and is the store's, as a bare timeout is.
// The caller is to repeat a call until it has lasted for storeTimeout, and no longer.
func blameStore(ctx context.Context, err error) error {
	_, failed := errors.AsType[storeError](err)
	timedOut := errors.Is(err, context.DeadlineExceeded)
	if !failed && !timedOut || connect.CodeOf(err) != connect.CodeUnknown {
		return err
	}
	code := connect.CodeDeadlineExceeded
	if !timedOut && time.Since(startOf(ctx).latest) < storeTimeout {
		code = connect.CodeUnavailable
	}
	return rpc.Errorf(code, "the store does not answer: check its nodes with stet node ls (%w)", err)
}

// blameDamage returns err with a code if it has none and comes of stored data that is missing or altered.
func blameDamage(err error) error {
	if !snapshot.Lost(err) || connect.CodeOf(err) != connect.CodeUnknown {
		return err
	}
	return rpc.Errorf(connect.CodeFailedPrecondition, "stored data is damaged: see stet fsck (%w)", err)
}

// A storeError is a failure of a call to the store that is no answer to it.
type storeError struct{ error }

func (e storeError) Unwrap() error { return e.error }

func markFailure(err error) error {
	if blob.Definite(err) {
		return err
	}
	return storeError{err}
}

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
