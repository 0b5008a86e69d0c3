// Package volume gives an actor a file system whose blocks can be cut at an instant.
//
// The file system is ext4 without a journal, on a loop device over one file that a
// block server provides through FUSE. The server is a process of its own and outlives
// the one that opened the volume. It keeps the blocks in a sparse file, notes which
// have changed, leaves those of a cut in place while newer content goes beside them,
// and fetches those that a restored volume still lacks.
//
// Every failure is final, and takes the same form: the server ends. A volume that
// has failed gives no more cuts, and its actor must be restored from the last one.
//
// Lock order in the server:
//
//	control.mu
//	  disk.mu
//	    overflow.mu
//	      blockFile.mu
package volume
