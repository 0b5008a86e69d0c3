// Package fsck checks that all which a restore of an actor needs is stored and whole. It changes nothing, and takes no locks.
package fsck
