package enginetest

import "bytes"

// memoryLimit is what a test's actor may use, unless Limit has lowered it.
const memoryLimit = 8 << 30

// Limit lowers the memory limit of the present sandbox until lift.
func (a *Actor) Limit(bytes int64) (lift func()) {
	a.t.Helper()
	lift, err := a.Sandbox.Cgroup().Headroom(bytes - memoryLimit)
	a.must(err)
	return lift
}

// RestoreWithin is like TryRestore, with so much memory at most until lift.
func (a *Actor) RestoreWithin(limit int64) (lift func()) {
	a.t.Helper()
	a.Reboot()
	lift = a.Limit(limit)
	ctx, cancel := a.context()
	defer cancel()
	defer a.pumpAll()
	a.must(a.Tree.Restore(ctx, bytes.Clone(a.Last.State), a.Store))
	return lift
}
