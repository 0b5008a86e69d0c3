package blobtest

import (
	"bytes"
	"context"
	"errors"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Settled gives a test the outcome of each call. A sound store that is busy may refuse one, or leave it open.
// Such a call is repeated as often as Stet would, and a definite answer never is.
type Settled struct{ blob.Store }

// settle also reports whether an attempt had no definite answer. No attempt has a deadline, which would only add doubt.
func settle(ctx context.Context, call func() error) (doubt bool, _ error) {
	attempts := 0
	err := blob.Retry(ctx, 0, func(context.Context) error { attempts++; return call() })
	return attempts > 1, err
}

// landed returns the tag of a write that was refused because its own earlier attempt had taken effect, and else that refusal.
func (s Settled) landed(ctx context.Context, key string, data []byte, refusal error) (string, error) {
	if held, etag, err := s.Get(ctx, key); err == nil && bytes.Equal(held, data) {
		return etag, nil
	}
	return "", refusal
}

// Put implements [blob.Store].
func (s Settled) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (etag string, _ error) {
	doubt, err := settle(ctx, func() (err error) { etag, err = s.Store.Put(ctx, key, data, cond); return err })
	if doubt && errors.Is(err, blob.ErrPrecondition) {
		return s.landed(ctx, key, data, err)
	}
	return etag, err
}

// Commit implements [blob.Store].
func (s Settled) Commit(ctx context.Context, c blob.Commit) (etag string, _ error) {
	doubt, err := settle(ctx, func() (err error) { etag, err = s.Store.Commit(ctx, c); return err })
	if !doubt || c.Key == "" || !errors.Is(err, blob.ErrPrecondition) {
		return etag, err
	}
	if etag, err = s.landed(ctx, c.Key, c.Data, err); err == nil && len(c.Drop) > 0 { // It was made in turn, and may have ended halfway.
		if _, err := s.Commit(ctx, blob.Commit{Drop: c.Drop, Guard: c.Guard}); !errors.Is(err, blob.ErrPrecondition) {
			return etag, err
		}
	}
	return etag, err
}

// Get implements [blob.Store].
func (s Settled) Get(ctx context.Context, key string) (data []byte, etag string, err error) {
	_, err = settle(ctx, func() (err error) { data, etag, err = s.Store.Get(ctx, key); return err })
	return data, etag, err
}

// ReadAt implements [blob.Store].
func (s Settled) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	_, err := settle(ctx, func() error { return s.Store.ReadAt(ctx, key, p, off) })
	return err
}

// Delete implements [blob.Store].
func (s Settled) Delete(ctx context.Context, key string) error {
	_, err := settle(ctx, func() error { return s.Store.Delete(ctx, key) })
	return err
}
