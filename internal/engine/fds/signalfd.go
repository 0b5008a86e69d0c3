package fds

import (
	"slices"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// An epoll entry for a signalfd listens to the signals of the process that added it, so that process adds it again.

// An Adder is the process that added an [Interest] in a signalfd.
type Adder struct {
	FD, Target int
	Pid        pidns.ActorPID
}

// noteAdder saves whose signals wake the kernel's epoll entry at item, if the host shows it.
func (c *capture) noteAdder(d *description, in Interest, item uint64) {
	var r kernel.Reader
	handlers := r.Container("sighand_struct", "signalfd_wqh", r.Field("eppoll_entry", r.Field("epitem", item, "pwqlist"), "whead"))
	if c.byHandlers == nil && r.Err == nil {
		c.byHandlers = map[uint64]pidns.ActorPID{}
		for _, p := range slices.Backward(c.procs) {
			var r kernel.Reader
			c.byHandlers[r.Field("task_struct", r.FindTask(p.Pid), "sighand")] = p.NSPid
		}
	}
	if pid := c.byHandlers[handlers]; pid != 0 && r.Err == nil {
		d.adders = append(d.adders, Adder{in.FD, in.Target, pid})
	}
}

// A guest is an entry that is added from another table than its instance's home.
type guest struct {
	epoll int
	Interest
}

// shareEntries gives each of home's epoll entries to the layout that is to add it.
func (r *Restorer) shareEntries(home *layout, all []*layout) {
	for _, desc := range home.home {
		d := &r.state.Descs[desc]
		for _, in := range d.Epoll {
			if l := r.adderOf(d, in, home, all); l != home {
				l.guests = append(l.guests, guest{desc, in})
			} else {
				home.entries[desc] = append(home.entries[desc], in)
			}
		}
	}
}

func (r *Restorer) adderOf(d *Desc, in Interest, home *layout, all []*layout) *layout {
	if r.state.Descs[in.Target].Kind != KindSignalfd || in.spent() {
		return home
	}
	for _, a := range d.Adders {
		if i := slices.IndexFunc(all, func(l *layout) bool { return l.table.Pid == a.Pid }); a.FD == in.FD && a.Target == in.Target && i >= 0 {
			return all[i]
		}
	}
	// The cut does not say, so it is one that holds the signalfd.
	for _, l := range slices.Concat([]*layout{home}, all) {
		if _, holds := l.numbers[in.Target]; holds {
			return l
		}
	}
	return home
}
