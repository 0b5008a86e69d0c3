package fds

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// CrossCheck makes every cut that reads the kernel's memory also read /proc, and fail if the two differ.
// It is for tests, which set it before their first cut.
var CrossCheck bool

// crossCheck follows readDirectly and readEpolls, which left the descriptions of rest to describe.
func (c *capture) crossCheck(tables []*table, rest []*description) error {
	full := &capture{
		Tracker: &Tracker{LeaveOut: c.LeaveOut, sb: c.sb}, procs: c.procs, files: c.files,
		pipes: map[inode]*livePipe{}, terminals: map[terminalName]*liveTerminal{},
	}
	defer func() { closeAll(full.kept); full.long.update(nil) }()
	others, err := distinctTables(c.procs)
	if err == nil {
		err = full.readProc(others)
	}
	if err != nil {
		return err
	}
	for i, t := range tables {
		if !slices.EqualFunc(t.slots, others[i].slots, func(a, b *slot) bool {
			locks, _ := parseLocks(a.info.rest, true)
			want, _ := parseLocks(b.info.rest, true)
			return a.fd == b.fd && a.desc.index == b.desc.index && a.closesOnExec() == b.closesOnExec() && slices.Equal(locks, want)
		}) {
			return fmt.Errorf("cross-check: /proc shows another table for pid %d", t.proc.NSPid)
		}
	}
	inFlight := len(c.descs) > len(full.descs)
	for i, d := range full.descs {
		if slices.Contains(rest, c.descs[i]) && c.descs[i].Kind != KindEpoll {
			d.Desc, d.inode = c.descs[i].Desc, c.descs[i].inode
			d.Flags, d.Pos = d.slot.info.flags&^unix.O_CLOEXEC, d.slot.info.pos
			if !strings.Contains(d.slot.info.rest, "lock:") != (len(d.Locks) == 0) && !strings.Contains(d.slot.info.rest, classPOSIX) {
				return fmt.Errorf("cross-check: %v has other locks", d.slot)
			}
		} else if err := full.describe(d); err != nil {
			return err
		}
	}
	if !inFlight {
		if err := captureEpolls(full.descs, full.descs); err != nil {
			return err
		}
	}
	for i, d := range full.descs {
		got := c.descs[i]
		if slices.SortFunc(d.Epoll, compareInterests); inFlight {
			d.Epoll = got.Epoll
		}
		p, want := c.pipes[got.inode], full.pipes[d.inode]
		if !reflect.DeepEqual(got.Desc, d.Desc) || want != nil && (p.unread != want.unread || !reflect.DeepEqual(p.header(), want.header())) {
			return fmt.Errorf("cross-check: %v is %+v, and by /proc %+v", d.slot, got.Desc, d.Desc)
		}
	}
	return nil
}

// header leaves out what depends on other ends.
func (p Pipe) header() Pipe { return Pipe{Capacity: p.Capacity, Mode: p.Mode, UID: p.UID, GID: p.GID} }
