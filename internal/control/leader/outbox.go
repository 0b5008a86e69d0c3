package leader

import (
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/index"
)

// This file keeps notes in the index until their feeds have them. Many share a key, so that those of a mass failover
// or a large drain cost etcd few transactions, and none has to wait in memory.

// maxBundleBytes bounds the estimated size of a bundle's notes.
const maxBundleBytes = 128 << 10

// A bundle is the notes under one key of the index. It grows only while its write is in the term's next batch.
type bundle struct {
	key   string
	notes *index.Notes
	// place is that of its write in the batch.
	place             int
	bytes, unreleased int
}

// indexLocked puts a note in the next batch. That of a request comes right before the wish, and so in its transaction.
func (n *noter) indexLocked(note feed.Note) {
	next := &n.t.next
	b := next.bundle
	if b == nil || b.unreleased == 0 || b.bytes >= maxBundleBytes || note.Kind.IsRequest() && b.place != len(next.entries)-1 {
		b = &bundle{notes: &index.Notes{}, place: len(next.entries)}
		put := index.PutNotes(n.keyLocked(), b.notes)
		b.key, next.bundle = put.Key(), b
		n.t.queueLocked(put)
	}
	*b.notes = append(*b.notes, note)
	b.bytes += 256 + len(note.Name)
	for key, value := range note.Labels {
		b.bytes += len(key) + len(value)
	}
	n.hold(b, note)
}

func (n *noter) hold(b *bundle, note feed.Note) {
	b.unreleased++
	n.bundles[note.Key] = b
}

// recall returns the notes that earlier leaders have left in the index, and has this one's keys follow theirs.
func (n *noter) recall(x *index.Contents) (left []feed.Note) {
	for _, key := range x.Released {
		n.countPast(key)
	}
	for key, notes := range x.Notes {
		b := &bundle{key: key}
		for _, note := range notes {
			if n.countPast(note.Key); note.Key > x.Released[note.Tenant()] {
				n.hold(b, note)
				left = append(left, note)
			}
		}
		if b.unreleased == 0 {
			n.t.queueLocked(index.DeleteNotes(key))
		}
	}
	return left
}

// Release implements [feed.Source]. For a bundle that has to stay, the index learns how far the tenant has come.
func (n *noter) Release(notes []*feed.Note) {
	n.t.Update(func(Tx) {
		touched, emptied := map[*bundle]bool{}, []*bundle(nil)
		for _, note := range notes {
			if found := n.found[note.Actor]; found != nil && found.Key == note.Key {
				delete(n.found, note.Actor)
			}
			if b := n.bundles[note.Key]; b != nil {
				delete(n.bundles, note.Key)
				touched[b] = true
				if b.unreleased--; b.unreleased == 0 {
					emptied = append(emptied, b)
				}
			}
		}
		if last := notes[len(notes)-1]; len(emptied) < len(touched) {
			n.t.queueLocked(index.PutReleased(last.Tenant(), last.Key))
		}
		for _, b := range emptied {
			n.t.queueLocked(index.DeleteNotes(b.key))
		}
	})
}
