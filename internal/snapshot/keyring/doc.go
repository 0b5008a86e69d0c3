// Package keyring has the keys by which snapshots are encrypted.
//
// The operator's [Key] wraps a random secret for each actor. Only controllers see the two, in a [Cluster].
// A worker is lent an actor's [Ring], and keeps it in a [Cache]. From that it derives the [Cipher] of each object, by the object's name.
//
// Objects are written once, under names that are never used again. So a fork is given the keys of only those
// objects that existed at its cut. See journal/encryption.md.
package keyring
