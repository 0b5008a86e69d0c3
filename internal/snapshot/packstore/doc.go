// Package packstore reads and stores the objects that are written once: packs, seeds and host files.
// It verifies each read by its checksum, looks in a local cache first, and knows nothing of heads. It holds no lock across a call.
package packstore
