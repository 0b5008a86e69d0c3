package actor

import (
	"testing"

	"github.com/stet-run/stet/internal/host/cgroup"
)

func TestMemoryThatALowerLimitCouldNotTakeIsASurplus(t *testing.T) {
	const mib = 1 << 20
	var s sizing
	s.memory.Store(32 * mib)
	for r, want := range map[cgroup.Resident]int64{
		{Limit: 32 * mib, Private: 31 * mib}:                  0,
		{Limit: 64 * mib, Extra: 32 * mib, Private: 60 * mib}: 0,
		{Limit: 160 * mib, Private: 16 * mib}:                 0,
		{Limit: 160 * mib, Private: 96 * mib}:                 78 * mib,
		{Limit: 100 * mib, Shared: 96 * mib}:                  68 * mib,
	} {
		if got := s.surplus(r); got != want {
			t.Errorf("%+v has a surplus of %d, want %d", r, got, want)
		}
	}
}
