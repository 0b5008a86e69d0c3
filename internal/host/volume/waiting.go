package volume

import (
	"fmt"
	"os"
)

// Waiting reports whether the device has requests under way that may need the base. It never blocks.
func (v *Volume) Waiting() bool {
	if !v.Fetching() {
		return false
	}
	reads, writes := v.inFlight()
	return reads+writes > 0
}

func (v *Volume) inFlight() (reads, writes int) {
	inflight, _ := os.ReadFile(fmt.Sprintf("/sys/block/loop%d/inflight", v.state.Loop)) // A device that is gone has none.
	_, _ = fmt.Sscan(string(inflight), &reads, &writes)
	return reads, writes
}
