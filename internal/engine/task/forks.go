package task

import "golang.org/x/sys/unix"

// A Fork is one that Build makes, between processes as the actor numbers them. The number
// of a helper may be used again once it has ended.
type Fork struct {
	Parent, Child int
	// SameSpace says that the child shares its parent's address space.
	SameSpace bool
}

// Forks returns the forks that Build makes for a state, in their order.
func Forks(state *State) (forks []Fork, err error) {
	steps, err := plan(state.Processes)
	sameSpace := map[int]bool{}
	for _, p := range state.Processes {
		sameSpace[p.Pid] = p.Shares&unix.CLONE_VM != 0
	}
	for _, st := range steps {
		if st.op == opFork || st.op == opForkHelper {
			forks = append(forks, Fork{st.pid, st.arg, sameSpace[st.arg]})
		}
	}
	return forks, err
}
