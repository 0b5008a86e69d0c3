//go:build !linux

package packstore

// writeBack leaves a file to the kernel, as no actor runs here.
func writeBack(string) error { return nil }
