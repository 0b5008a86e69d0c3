// Package data stores and reads objects, wherever their groups are.
//
// It stages an object's bytes inline or as extents, routes commands and reads to a replica of the key's group,
// and works out how much room the store has left. Package replicator moves the extents' blobs. The only lock is that of the tickets.
package data
