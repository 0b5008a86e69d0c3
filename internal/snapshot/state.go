package snapshot

import (
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A state that stores in under leastBase bytes is not worth a second request, and one of over mostBase not its memory.
const leastBase, mostBase = 2 << 10, 16 << 20

// A stateBase is the last state that was stored whole. Each later one is a delta against it, so there is no chain.
// The zero value is none.
type stateBase struct {
	ref    format.Ref
	differ *format.Differ
	// spent is the bytes that it and its deltas have taken, in so many generations.
	spent, generations uint64
}

// addState stores a generation's state and names it in m, whose version is set. It returns the base for the next generation.
func (p *packer) addState(m *format.Manifest, state []byte, base stateBase) (_ stateBase, err error) {
	if base.differ != nil && len(state) <= mostBase {
		stored, err := format.EncodeRecord(base.differ.Diff(state))
		if err != nil {
			return base, err
		}
		// Deltas grow. A new base pays once one would raise the average.
		if size := uint64(len(stored)); size <= min(base.spent/base.generations, base.ref.Length*3/4) {
			m.State, m.StateBase = p.add(stored), base.ref
			base.spent, base.generations = base.spent+size, base.generations+1
			return base, nil
		}
	}
	m.State, err = p.addRecord(state)
	if err != nil || m.State.Length < leastBase || len(state) > mostBase {
		return stateBase{}, err
	}
	return stateBase{m.State, format.NewDiffer(state), m.State.Length, 1}, nil
}
