package actor

import "github.com/stet-run/stet/internal/host/volume"

// patchLevel is the first level of worker that reads patches.
const patchLevel = 2

// SetFloor says that every worker which may be given this node's actors has at least that level.
func (h *Host) SetFloor(level int) { h.patching.Store(level >= patchLevel) }

// patchable returns how many bytes of a space may be watched for small changes, at 3.3% of that in memory.
// Files get little, since they can be far larger than the actor's memory.
func (h *Host) patchable(space string) uint64 {
	switch {
	case !h.patching.Load():
		return 0
	case space == volume.Space:
		return 64 << 20
	}
	return 1 << 30
}
