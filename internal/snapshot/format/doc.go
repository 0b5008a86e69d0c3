// Package format is the bytes of a stored generation: keys, records, frames, the index and patches.
// It does no I/O and takes no locks. docs/format.md describes it, and package version says what may be written when.
package format
