// Package snapshot stores the generations of actors and commits them.
//
// A generation is an opaque state and a set of spaces (see package page). Its pages
// lie in frames, in immutable packs. A stack of index layers says where each page is,
// a manifest names the layers, and the actor's head names the manifest. Every link
// of that chain carries the checksum of the next. docs/format.md has the bytes.
//
// Safety rests on two rules:
//
//   - The head changes only by compare-and-swap, and is never deleted.
//   - An object that a head has stopped reaching is never reached again. A new
//     generation refers only to its own uploads and to the generation that the head
//     names when it commits; forks and rollbacks take only what the head still keeps.
//
// Only a recovery of the store breaks them. It therefore marks every head. A deletion needs a head
// that was just read and has no new mark, and a commit that meets one first looks for all that it builds on.
package snapshot

import "errors"

var (
	// ErrNotFound means that there is no such actor, kept generation or image.
	ErrNotFound = errors.New("not found")
	// ErrExists means that the ID has a head already.
	ErrExists = errors.New("the actor exists already")
	// ErrFenced means that the head has another owner or epoch than the caller thought. Stop.
	ErrFenced = errors.New("fenced: the actor has another owner")
	// ErrNotCommitted means that the store did not take a deferred upload. As after a failed upload, nothing has changed.
	ErrNotCommitted = errors.New("not stored")
)

// ErrVoid comes with an [ErrNotCommitted] from a handover whose swap has not landed, and that nobody can make any more.
var ErrVoid = errors.New("not committed")

// ErrCorrupt means that stored bytes fail their checksum or make no sense.
var ErrCorrupt = errors.New("corrupt snapshot")
