// Package trust keeps a disk that has gone back in time, such as one restored from a backup, from voting on what it has forgotten.
//
// It has three kinds of evidence: a mark file that no copy can reproduce, an anchor on the machine that follows the disk's stamp,
// and the peers that last saw that stamp. A disk that its machine vouches for waits for one of those peers.
// Any other waits for all the members of its groups, and then helps elect only a log as long as theirs.
//
// Lock order: contactBook.mu, the stamp's, Anchor.mu.
package trust
