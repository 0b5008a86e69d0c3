package sysv

import (
	"strconv"
	"strings"
)

// NeedsFormat4 reports whether there are objects beyond the saved limits, under which an earlier engine would make them.
// Unlinked is the number of queues from [CaptureUnlinked].
func (st *State) NeedsFormat4(unlinked int) bool {
	if st.empty() {
		const usualQueues = 256
		return unlinked > usualQueues
	}
	for _, q := range st.Queues {
		total := 0
		for _, m := range q.Messages {
			if total += len(m.Data); st.exceeds(sizeLimit, len(m.Data)) {
				return true
			}
		}
		if st.exceeds(capacityLimit, max(total, len(q.Messages))) {
			return true
		}
	}
	const operations = 6 // the most in one call of a restore
	largest, total := 0, 0
	for _, s := range st.Semaphores {
		largest, total = max(largest, len(s.Values)), total+len(s.Values)
	}
	return total > 0 && st.exceeds(semaphoreLimits, largest, total, operations, len(st.Semaphores)) ||
		st.exceeds(queuesLimit, len(st.POSIXQueues)+unlinked)
}

// exceeds reports whether any of the needs is over the number in its place in a saved limit.
func (st *State) exceeds(name string, needs ...int) bool {
	for i, field := range strings.Fields(st.Limits[name]) {
		if most, err := strconv.Atoi(field); err != nil || i < len(needs) && needs[i] > most {
			return true
		}
	}
	return false
}
