package fds

import (
	"fmt"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A layout is the plan for one descriptor table.
type layout struct {
	proc  *tracee.Process
	table *Table
	// slots are the table's, and extra ones that the restore closes again, by number.
	slots map[int]Slot
	extra []int
	// descs lists each description in slots once, and numbers gives a slot of each.
	descs   []int
	numbers map[int]int
	// home lists the descriptions whose locks, owner and epoll entries are set from here.
	home []int
	// entries has those of the epoll instances in home that are added from here, and guests those of others.
	entries map[int][]Interest
	guests  []guest
	// spare is a number that nothing uses.
	spare int
}

func (s Slot) dupFlags() int {
	if s.CloExec {
		return unix.O_CLOEXEC
	}
	return 0
}

func (l *layout) add(s Slot) {
	l.slots[s.FD] = s
	if _, ok := l.numbers[s.Desc]; !ok {
		l.numbers[s.Desc], l.descs = s.FD, append(l.descs, s.Desc)
	}
}

// layOut plans every table. A description's home is the first table that holds it,
// or else init's, which comes first.
func (r *Restorer) layOut() ([]*layout, error) {
	var layouts []*layout
	housed := make([]bool, len(r.state.Descs))
	for i := range r.state.Tables {
		t := &r.state.Tables[i]
		l := &layout{proc: r.procs[t.Pid], table: t, slots: map[int]Slot{}, numbers: map[int]int{}, entries: map[int][]Interest{}}
		if l.proc == nil {
			return nil, fmt.Errorf("no process %d for a descriptor table", t.Pid)
		}
		if t.Thread != 0 {
			at := slices.IndexFunc(l.proc.Threads, func(thread *tracee.Thread) bool { return thread.NSTid == t.Thread })
			if at < 0 {
				return nil, fmt.Errorf("no thread %d for a descriptor table", t.Thread)
			}
			l.proc = l.proc.Threads[at].Apart()
		}
		for _, s := range t.Slots {
			if l.add(s); !housed[s.Desc] {
				housed[s.Desc], l.home = true, append(l.home, s.Desc)
			}
		}
		layouts = append(layouts, l)
	}
	for desc := range housed {
		if !housed[desc] {
			layouts[0].home = append(layouts[0].home, desc)
		}
	}
	for _, l := range layouts {
		r.shareEntries(l, layouts)
	}
	for _, l := range layouts {
		l.addExtras()
	}
	return layouts, nil
}

// addExtras finds numbers for the descriptions that the restore needs here and the table lacks.
func (l *layout) addExtras() {
	needed, watched := slices.Clone(l.home), map[int]bool{}
	for _, desc := range l.home {
		for _, in := range l.entries[desc] {
			needed, watched[in.FD] = append(needed, in.Target), true
		}
	}
	for _, g := range l.guests {
		needed, watched[g.FD] = append(needed, g.epoll, g.Target), true
	}
	advance := func() {
		for _, used := l.slots[l.spare]; used || watched[l.spare]; _, used = l.slots[l.spare] {
			l.spare++
		}
	}
	for _, desc := range needed {
		if _, ok := l.numbers[desc]; !ok {
			advance()
			l.add(Slot{FD: l.spare, Desc: desc})
			l.extra = append(l.extra, l.spare)
		}
	}
	advance()
}

// install fills the table and its epoll instances.
func (r *Restorer) install(l *layout) error {
	if _, err := l.proc.Call(unix.SYS_CLOSE_RANGE, 0, uint32(math.MaxUint32), 0); err != nil {
		return err
	}
	copies := make([]int, len(l.descs))
	for i, desc := range l.descs {
		copies[i] = r.copies[desc]
	}
	given, err := l.proc.GiveFDs(copies)
	if err != nil {
		return err
	}
	at := make(map[int]int, len(given))
	for i, desc := range l.descs {
		at[desc] = given[i]
	}
	sources := make(map[int]int, len(l.slots))
	for fd, s := range l.slots {
		sources[fd] = at[s.Desc]
	}
	var s script.Script
	for _, m := range arrange(sources) {
		if m.to < 0 {
			s.Add("close", unix.SYS_CLOSE, m.from)
		} else {
			s.Add("dup", unix.SYS_DUP3, m.from, m.to, 0)
		}
	}
	for fd, slot := range l.slots {
		if slot.CloExec {
			s.Add("F_SETFD", unix.SYS_FCNTL, fd, unix.F_SETFD, unix.FD_CLOEXEC)
		}
	}
	if _, err := s.Run(l.proc); err != nil {
		return err
	}
	for _, desc := range l.home {
		if err := r.restoreEpoll(l, desc); err != nil {
			return err
		}
	}
	return nil
}

// cannotTake reports whether the table's process may lack the right to a lock. A lease takes the file's owner.
func (l *layout) cannotTake(lock Lock) bool { return lock.Class == classLease && l.proc.Confined }

// takeOwnLocks takes the locks and leases that belong to descriptions.
func (r *Restorer) takeOwnLocks(l *layout) error {
	var s script.Script
	for _, desc := range l.home {
		r.takeLocks(&s, slices.DeleteFunc(slices.Clone(r.state.Descs[desc].Locks), l.cannotTake), desc, l.numbers[desc])
	}
	_, err := s.Run(l.proc)
	return err
}

// finish takes the POSIX locks last, since any close in the table may drop them.
func (r *Restorer) finish(l *layout) error {
	var s script.Script
	for _, desc := range l.home {
		arm(&s, &r.state.Descs[desc], l.numbers[desc])
	}
	for _, fd := range l.extra {
		s.Add("close", unix.SYS_CLOSE, fd)
	}
	for _, slot := range l.table.Slots {
		r.takeLocks(&s, slot.Locks, slot.Desc, slot.FD)
	}
	_, err := s.Run(l.proc)
	return err
}

// A move copies the descriptor from to the number to, or closes it if to is negative.
type move struct{ from, to int }

// arrange returns moves after which each key of sources holds what its value held
// before, and no other of those numbers is open. They borrow at most one more number.
func arrange(sources map[int]int) (moves []move) {
	takers := map[int][]int{} // the numbers that wait for a copy of each number
	for to, from := range sources {
		if to != from {
			takers[from] = append(takers[from], to)
		}
	}
	waiting, order := map[int]int{}, []int(nil) // how many of its takers still wait
	for from, list := range takers {
		waiting[from], order = len(list), append(order, list...)
	}
	slices.Sort(order)
	spare := 0
	for _, wanted := sources[spare]; wanted || waiting[spare] > 0; _, wanted = sources[spare] {
		spare++
	}
	done := map[int]bool{}
	// fill serves the number to, and then each number that this frees.
	// What was at the number saved is at spare.
	fill := func(to, saved int) {
		for !done[to] && waiting[to] == 0 {
			from := sources[to]
			if done[to] = true; from == saved {
				moves = append(moves, move{spare, to}, move{spare, -1})
				return
			}
			moves = append(moves, move{from, to})
			waiting[from]--
			if next, wanted := sources[from]; !wanted && waiting[from] == 0 {
				moves = append(moves, move{from, -1})
				return
			} else if !wanted || next == from {
				return
			}
			to = from
		}
	}
	for _, to := range order {
		fill(to, -1)
	}
	// Only cycles are left.
	for _, to := range order {
		if !done[to] {
			moves = append(moves, move{to, spare})
			waiting[to] = 0
			fill(to, to)
		}
	}
	return moves
}
