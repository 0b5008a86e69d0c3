package task

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// A Fork is one that Build makes, between processes as the actor numbers them. The number
// of a helper may be used again once it has ended.
type Fork struct {
	Parent, Child pidns.ActorPID
	// SameSpace says that the child shares its parent's address space.
	SameSpace bool
}

// An Order settles what a saved tree leaves open about its forks. With the zero value each thread's children keep their order.
type Order struct {
	// Turns lists pids in the order in which siblings are made, as far as their sessions allow.
	Turns []pidns.ActorPID
	// Foster, unless it is 0, forks the orphans that it can, and the sessions that have lost their leaders.
	Foster pidns.ActorPID
	// Fosters takes its place for some pids.
	Fosters map[pidns.ActorPID]pidns.ActorPID
	// Refork has those also fork processes that their own parents could, which changes the order of siblings.
	Refork bool

	// kin takes the place of Fosters for some pids, as if Refork were set.
	kin map[pidns.ActorPID]pidns.ActorPID
}

// planRoutes returns the steps that keep to the state's order, and the routes of what they make.
// It keeps Landlock's domains whole if any order of forks does.
func (s *State) planRoutes() (steps []step, routes map[pidns.ActorPID]*route, err error) {
	order := s.order
	for order.kin = s.findKin(); ; order.kin = nil {
		if steps, err = plan(s.Processes, s.Nested, order); err == nil {
			routes, err = s.findRoutes(steps)
		}
		if err == nil || len(order.kin) == 0 {
			return steps, routes, err
		}
	}
}

// Arrange has Build keep to an order, and returns the forks that it will then make.
func (s *State) Arrange(order Order) (forks []Fork, err error) {
	s.order = order
	steps, _, err := s.planRoutes()
	sameSpace := map[pidns.ActorPID]bool{}
	for _, p := range s.Processes {
		sameSpace[p.Pid] = p.Shares&unix.CLONE_VM != 0
	}
	for _, st := range steps {
		if st.op == opFork || st.op == opForkHelper {
			forks = append(forks, Fork{st.pid, st.arg, sameSpace[st.arg]})
		}
	}
	return forks, err
}

// Births returns the pids in the order in which their processes began.
func (s *State) Births() (pids []pidns.ActorPID) {
	for _, p := range slices.SortedFunc(slices.Values(s.Processes), func(p, q *Process) int {
		return cmp.Or(cmp.Compare(p.Start, q.Start), cmp.Compare(p.Pid, q.Pid))
	}) {
		pids = append(pids, p.Pid)
	}
	return pids
}
