// Package images keeps tenants' images.
//
// An image is stored as a build: one generation that no head names, and its description.
// A tenant reaches a build through an entry, which changes only by compare-and-swap. There are no locks.
// An actor's creator swaps the entry after the actor is on record, and a collector reads the
// entry before it looks for such actors. So one of the two always sees the other.
package images
