//go:build !linux

package rpc

import "syscall"

// Thin does nothing here. Only clients run on this system, and they send no heartbeats.
func Thin(string, string, syscall.RawConn) error { return nil }
