package task

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/tracee"
)

const threadFlags = unix.CLONE_VM | unix.CLONE_SIGHAND | unix.CLONE_THREAD | unix.CLONE_SYSVSEM

// A holding numbers a thread's directories and its descriptor table among those of its process.
type holding struct {
	directories pidns.ActorPID
	table       int
}

// cloneThreads makes a process's other threads. One gets directories or a table that exist only from the thread that clones it.
//
// Each of those began in a thread that kept its other one, or got that anew too. So the pairs that threads hold form no
// cycle. If threads with nothing in common wait until last, some thread always holds all that exists of the next one's pair.
//
// A thread can enter a mount namespace only before it shares its directories, and may have no way back. So those that leave the process's come last.
func (tree *Tree) cloneThreads(saved *Process) error {
	first := tree.threads[saved.Pid]
	if err := tree.follow(first, tree.routeOf(saved.Pid).early); err != nil {
		return err
	}
	inOrder := slices.SortedStableFunc(slices.Values(saved.Threads), func(a, b *Thread) int {
		return len(tree.ownMounts(saved, a)) - len(tree.ownMounts(saved, b))
	})
	holdingOf := func(t *Thread) holding { return holding{cmp.Or(t.DirectoriesOf, t.Tid), tree.tables[t.Tid]} }
	const either = -1
	holders := map[holding]*tracee.Thread{}
	note := func(t *tracee.Thread, h holding) {
		for _, key := range []holding{h, {h.directories, either}, {either, h.table}} {
			holders[key] = cmp.Or(holders[key], t)
		}
	}
	note(first, holdingOf(saved.Threads[0])) // A leader that has ended stands in for the next.
	for left := inOrder; len(left) > 0; left = left[1:] {
		next := max(0, slices.IndexFunc(left, func(t *Thread) bool {
			h := holdingOf(t)
			return holders[holding{h.directories, either}] != nil || holders[holding{either, h.table}] != nil
		}))
		t := left[next]
		copy(left[1:], left[:next])
		h := holdingOf(t)
		if t == saved.Threads[0] {
			if err := tree.follow(first, tree.ownMounts(saved, t)); err != nil {
				return err
			}
		}
		if t.Tid != saved.Pid {
			wanted, flags := holding{either, either}, uint64(threadFlags)
			if holders[holding{h.directories, either}] != nil {
				wanted.directories, flags = h.directories, flags|unix.CLONE_FS
			}
			if holders[holding{either, h.table}] != nil {
				wanted.table, flags = h.table, flags|unix.CLONE_FILES
			}
			made, err := tree.clone(cmp.Or(holders[wanted], first), flags, t.Tid, tree.pidNamespaces[first.Process])
			if err == nil && flags&unix.CLONE_FS == 0 {
				err = tree.follow(made, tree.ownMounts(saved, t))
			}
			if err != nil {
				return err
			}
			tree.threads[t.Tid] = made
			note(made, h)
		}
		tree.threads[t.Tid].Regs.Rip = t.Regs.Rip
	}
	return nil
}
