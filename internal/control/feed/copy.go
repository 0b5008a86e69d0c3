package feed

import (
	"context"
	"errors"
	"log/slog"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// Each object of a feed has a copy, so that the loss of either costs no record. The tip's is written after each swap,
// and before that swap's notes are released. Readers go by the copy. So whatever it lacks has been seen by nobody, and still has its notes.

func copyOf(key string) string { return Prefix + "copies/" + strings.TrimPrefix(key, Prefix) }

// readTip gives one that is missing or damaged as one without records.
func (l log) readTip(ctx context.Context, key string) (t tip, err error) {
	if t.etag, err = l.get(ctx, key, &t); errors.Is(err, blob.ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
		return tip{etag: t.etag}, nil
	}
	return t, err
}

// published returns the tip for a reader who has come to a cursor.
func (l log) published(ctx context.Context, cursor uint64) (tip, error) {
	second, err := l.readTip(ctx, copyOf(l.tipKey()))
	if err != nil || second.end() > 0 && second.number(cursor) <= second.end() {
		return second, err
	}
	t, err := l.readTip(ctx, l.tipKey())
	switch {
	case err != nil:
	case t.end() < second.end():
		return second, nil
	case t.end() == 0 && t.etag != "":
		return l.salvage(ctx, t.etag, 0)
	}
	return t, err
}

// settle returns the tip for a writer, once it and its copy are the same. A feed that has no copy gets one.
func (l log) settle(ctx context.Context, reached uint64) (tip, error) {
	second, err := l.readTip(ctx, copyOf(l.tipKey())) // It is read first, and so is ahead only if the tip has gone back.
	if err != nil {
		return second, err
	}
	t, err := l.readTip(ctx, l.tipKey())
	switch {
	case err != nil:
	case t.end() < second.end():
		slog.Warn("a feed's newest records are restored from their copy", "tenant", l.tenant)
		lost := t.etag
		t = second
		t.etag, err = l.swap(ctx, l.tipKey(), t, lost)
	case t.end() == 0:
		t, err = l.salvage(ctx, t.etag, reached)
	case t.end() > second.end():
		second.etag, err = l.swap(ctx, copyOf(l.tipKey()), t, second.etag)
	}
	t.copies, t.copyTag = true, second.etag
	return t, err
}

// swap replaces the object with that tag, or creates it if the tag is empty, and returns the new one.
func (l log) swap(ctx context.Context, key string, t tip, etag string) (string, error) {
	return l.put(ctx, key, t, blob.Condition{ETag: etag, Absent: etag == ""})
}

// keys returns those under which one of the feed's objects is written.
func (t tip) keys(key string) []string {
	if t.copies {
		return []string{key, copyOf(key)}
	}
	return []string{key}
}
