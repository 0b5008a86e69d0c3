// Package heads keeps each actor's head, the one record of it that changes: who may commit, and which generations are kept.
//
// Every change is an [Edit] that [Table.Swap] repeats until a compare-and-swap takes it. So there are no locks,
// and takeovers, commits, forks and rollbacks are ordered by the store alone.
package heads
