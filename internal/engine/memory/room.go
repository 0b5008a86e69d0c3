package memory

import "github.com/stet-run/stet/internal/host/cgroup"

// A restore can need more memory than the actor had: for pages that it cannot share again, and for freed ones that come back as
// ordinary ones. The actor's limit is raised by that much, so that it keeps the room that it had. See journal/bug-inventory-F2-more-memory-after-a-restore.md.

// Extra returns the bytes that the restored actor is due beyond its limit.
func (b *Rebuild) Extra() int64 {
	need := b.state.Excess + int64(b.waste)
	if need < worthArranging {
		need = 0
	}
	return max(b.state.Extra, need)
}

// extraInUse returns at most how much of its extra memory an actor needs for what it has.
func extraInUse(has cgroup.Resident) int64 {
	const kernels, tableShare = 16 << 20, 64 // for what the kernel holds on its behalf
	pages := has.Private + has.Shared
	return min(has.Extra, max(0, pages+pages/tableShare+kernels-(has.Limit-has.Extra)))
}
