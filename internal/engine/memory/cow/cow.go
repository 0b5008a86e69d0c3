// Package cow plans how a restore gets back the pages that forks had in common, copy-on-write. Only a fork can share
// private pages, so it chooses the order of the forks, and which version of each page is loaded before which of them.
//
// It reads saved pages through the caller's functions, and touches no process. See journal/shared-after-forks.md.
package cow

import (
	"context"
	"fmt"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
)

// A Fork is one step in building a tree, with its processes as the actor numbers them.
// Unless they share an address space, the child begins with a copy of the parent's.
type Fork struct {
	Parent, Child pidns.ActorPID
	SameSpace     bool
}

// A Space is the pages of a saved address space that may be shared. Only those at one address in two spaces can be.
type Space struct {
	// Pid is the first process that uses it.
	Pid   pidns.ActorPID
	Pages page.Ranges
	// Load is as [page.Space.Load].
	Load func(ctx context.Context, want page.Ranges, put func(p []byte, addr uint64) error) error
}

// A Plan is the forks that build a tree. Its nodes are address spaces: init's, which is 0, and one for each fork.
type Plan struct {
	Nodes int
	Forks []Branch
	// Leaves has the node that each space ends up in, and Inherits the pages that it has from these forks.
	Leaves   []int
	Inherits []page.Ranges
	// Waste is the bytes that are loaded more than once, and Spared those that are not loaded because they are shared.
	Waste, Spared uint64
}

// A Branch is a fork that copies memory.
type Branch struct {
	Pid, childPid pidns.ActorPID // Of the process that forks, and of the one that it makes.
	Parent, Child int            // Their nodes.
	// Pages are those that the parent loads first, by the space that they are saved in.
	Pages map[int]page.Ranges
	// Fresh says that the child is to inherit nothing.
	Fresh bool
}

// NewPlan compares the spaces, and leaves lineage arranged in the order that the plan is for.
// Fresh processes get copies of what they would inherit, unless the plan would then waste more than room.
func NewPlan(ctx context.Context, spaces []Space, lineage Lineage, room int64) (*Plan, error) {
	patterns, err := compare(ctx, spaces)
	if err != nil {
		return nil, fmt.Errorf("compare the memory of forks: %w", err)
	}
	most := uint64(max(room, WorthArranging))
	tree, err := arrange(spaces, lineage, patterns, most)
	if err != nil {
		return nil, err
	}
	if tree.assign(patterns, lineage.Fresh()); tree.Waste > most {
		tree.assign(patterns, nil)
	}
	return tree, nil
}
