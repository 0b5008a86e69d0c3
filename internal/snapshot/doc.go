// Package snapshot writes the generations of actors and commits them. Its [Repo] joins the packages below it.
//
// A generation is an opaque state and a set of spaces (see package page). Its pages
// lie in frames, in immutable packs. A stack of index layers says where each page is,
// a manifest names the layers, and the actor's head names the manifest. Every link
// of that chain carries the checksum of the next. docs/format.md has the bytes.
//
// Each package uses only those above it here:
//
//   - blob is the client of a bucket, and format the bytes in it.
//   - keyring has the keys by which those are encrypted.
//   - packstore reads and stores what is written once.
//   - heads swaps the one record of an actor that changes, and images those of tenants' images.
//   - recovery mends them after the store has lost writes.
//   - gc deletes what no head needs, and fsck checks what they do.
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
//
// Lock order: Writer.sweeping, packer.mu, Writer.mu.
package snapshot
