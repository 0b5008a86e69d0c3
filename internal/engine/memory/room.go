package memory

import (
	"github.com/stet-run/stet/internal/engine/memory/cow"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// A restore can need more memory than the actor had: for pages that it cannot share again, for freed ones that come back as
// ordinary ones, and for what it held in swap beyond its limit.
// The actor's limit is raised by that much, so that it keeps the room that it had. See journal/bugs/inventory-F2-more-memory-after-a-restore.md.

// Extra returns the bytes that the restored actor is due beyond its limit.
func (b *Rebuild) Extra() int64 {
	// What was added before was for private pages, and goes when they do.
	return max(b.need(), min(b.state.Extra, b.state.Private))
}

// need returns at most how far the restored actor must go beyond its limit.
func (b *Rebuild) need() int64 {
	// Pages that are equal by chance, or since an earlier restore, count as waste and yet were apart before.
	need := b.state.Excess + min(int64(b.waste), b.growth())
	if need < cow.WorthArranging {
		return 0
	}
	return need
}

// growth returns at most how much more private memory the restored actor has than it had at the cut.
func (b *Rebuild) growth() int64 {
	if b.waste == 0 {
		return 0
	}
	return max(0, int64(unsharedSize(b.state, b.Source)-b.spared)-b.state.Private+countLag)
}

// countLag is how far the kernel's count of an actor's pages can be out.
const countLag = 16 << 20

// noteRoom records what the next restore must know of the actor's memory, of which forks share so many freed bytes.
func (s *State) noteRoom(has cgroup.Resident, freed int64) {
	const kernels, tableShare = 16 << 20, 64 // for what the kernel holds on its behalf
	pages := has.Private + has.Shared
	inUse := min(has.Extra, max(0, pages+pages/tableShare+kernels-(has.Limit-has.Extra)))
	if has.Overdraft > 0 { // Swap has let it pass its limit, and the next host may have none.
		inUse = has.Extra + has.Overdraft + kernels
	}
	s.Extra, s.Excess, s.Private = has.Extra, inUse+freed, max(0, has.Private-has.Freed)
}
