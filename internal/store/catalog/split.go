package catalog

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/store/record"
)

// This file halves a group. From its [Split] on, it refuses the keys of its child, and keeps their records apart and unchanged,
// so that any of its replicas can found the child from them. It also keeps their blobs. [Release] ends both.

// A Span says that a group has the keys which fall in it among so many. The zero value is that of a founding group that has never split.
type Span struct {
	_             struct{} `cbor:",toarray"`
	Group, Groups int
}

// Child returns the span that the last split has made.
func (s Span) Child() Span { return Span{Group: s.Group + s.Groups/2, Groups: s.Groups} }

func (s Span) lacks(key string) bool {
	return s.Groups > 0 && key != "" && GroupOf(key, s.Groups) != s.Group
}

func (s Space) span() []byte { return []byte(s + "m") }
func (s Space) child() Space { return s + "x" }

// Stage adds to a batch the record by which an empty group knows its span.
func (s Span) Stage(batch *pebble.Batch) error {
	return batch.Set(SpaceOf(s.Group).span(), record.Encode(s), nil)
}

// Span returns the group's.
func (v View) Span() (s Span, err error) {
	_, err = record.Load(v.Reader, v.Space.span(), &s)
	return s, err
}

// CopyChild adds the first state of the group's child to a batch.
func (v View) CopyChild(batch *pebble.Batch, to Space) error {
	return record.Scan(v.Reader, []byte(v.Space.child()), func(key, value []byte) error {
		return batch.Set(append([]byte(to), key...), value, nil)
	})
}

// moved reports whether a command names a key that the group no longer has.
func (t *Txn) moved(c *Command) bool {
	for _, key := range append(c.Keys(), c.Upload) {
		if t.span.lacks(key) {
			return true
		}
	}
	return false
}

// Split leaves the group with a span that is half of its own.
func (t *Txn) Split(half Span) {
	child := t.space.child().Begin(t.batch, 0)
	t.span = half
	t.set(t.space.span(), half)
	t.set(child.space.span(), half.Child())
	_ = t.Finish() // Its error stays noted.
	t.note(record.Scan(t.batch, []byte(t.space+"s"), func(key, value []byte) error {
		return t.batch.Set(append([]byte(child.space+"s"), key...), bytes.Clone(value), nil)
	}))
	t.note(View{t.batch, t.space}.Objects(func(key string, o Object) {
		if !half.lacks(key) {
			return
		}
		t.note(t.batch.Delete(t.space.object(key), nil))
		child.set(child.space.object(key), o)
		for _, e := range o.Extents {
			if e.Layout != Coded {
				child.set(child.space.blob(e.Blob), e)
				continue
			}
			child.addStripe(new(t.loadStripe(e.Blob)), nil)
			dropped := len(t.DroppedShards)
			t.dropStripe(e.Blob)
			t.DroppedShards = t.DroppedShards[:dropped] // They stay where they are.
		}
	}))
	t.note(child.err)
}

// Release drops what the group has kept for its child.
func (t *Txn) Release() {
	kept := []byte(t.space.child())
	extents, err := View{t.batch, t.space.child()}.Extents()
	t.drop(extents)
	t.Released = true
	t.note(errors.Join(err, t.batch.DeleteRange(kept, record.After(kept), nil)))
}
