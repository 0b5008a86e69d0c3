package actor

import "github.com/stet-run/stet/internal/host/volume"

// patchable returns how many bytes of a space may be watched for small changes, at 3.3% of that in memory.
// Files get little, since they can be far larger than the actor's memory.
func patchable(space string) uint64 {
	if space == volume.Space {
		return 64 << 20
	}
	return 1 << 30
}
