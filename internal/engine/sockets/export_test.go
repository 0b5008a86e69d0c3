package sockets

import "testing"

// HideKernel plays a host whose kernel cannot be read, until a test that is not parallel has ended.
func HideKernel(t *testing.T) {
	unreadable = true
	t.Cleanup(func() { unreadable = false })
}
