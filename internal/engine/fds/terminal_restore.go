package fds

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fds/tty"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// index returns the number of Terminals[i] in /dev/pts. The one without a number
// comes first, and takes the lowest that the others leave.
func (r *Restorer) index(i int) int {
	all := r.state.Terminals
	if all[i].Index >= 0 {
		return all[i].Index
	}
	free := 0
	for free+1 < len(all) && all[free+1].Index == free && all[free+1].Dir == "" {
		free++
	}
	return free
}

func (r *Restorer) createTerminals() error {
	byDir := map[string][]int{}
	for i, t := range r.state.Terminals {
		byDir[t.dir()] = append(byDir[t.dir()], i)
	}
	for dir, terminals := range byDir {
		if err := r.createTerminalsIn(dir, terminals); err != nil {
			return err
		}
	}
	return nil
}

// createTerminalsIn relies on a new devpts handing out its numbers in order.
func (r *Restorer) createTerminalsIn(dir string, terminals []int) error {
	var s script.Script
	count := 0
	for _, i := range terminals {
		count = max(count, r.index(i)+1)
	}
	for range count {
		s.Add("open /dev/ptmx", unix.SYS_OPEN, dir+"/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK)
	}
	numbers, err := s.Run(r.init)
	if err != nil {
		return err
	}
	for _, i := range terminals {
		t := &r.state.Terminals[i]
		if err := r.createTerminal(i, numbers[r.index(i)]); err != nil {
			return fmt.Errorf("terminal %d: %w", t.Index, err)
		}
		if !t.HungUp {
			s.Add("chown a terminal", unix.SYS_CHOWN, t.slavePath(t.Index), t.UID, t.GID)
			s.Add("chmod a terminal", unix.SYS_CHMOD, t.slavePath(t.Index), t.Mode)
		}
	}
	if _, err := s.Run(r.init); err != nil {
		return err
	}
	return script.Close(r.init, numbers)
}

func (r *Restorer) createTerminal(i, number int) error {
	master, err := r.init.TakeFD(number)
	if err != nil {
		return err
	}
	r.masters[i] = master
	if index, err := unix.IoctlGetUint32(master, unix.TIOCGPTN); err != nil || int(index) != r.index(i) {
		return errors.Join(errors.New("its number is taken"), err)
	}
	t := &r.state.Terminals[i]
	if err := unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0); err != nil || t.HungUp {
		return err
	}
	if t.Used {
		if r.slaves[i], err = tty.OpenSlave(master); err != nil {
			return err
		}
	}
	pair := tty.Pair{Master: master, Slave: r.slaves[i]}
	fill := pair.Fill
	if t.Packet {
		fill = pair.FillPackets
	}
	// The size comes before any foreground group, which would get SIGWINCH.
	return script.Steps(
		func() error { return pair.SetColumns(t.Columns) },
		func() error { return unix.IoctlSetTermios(master, unix.TCSETS2, &t.Modes) },
		func() error { return unix.IoctlSetWinsize(master, unix.TIOCSWINSZ, &t.Size) },
		func() error { return fill(t.Queues) },
	)
}

// AdoptTerminal gives p, which has just become the leader of the session sid, that
// session's controlling terminal, if it has one. Other members can only inherit
// it, so p must not have forked them yet.
func (r *Restorer) AdoptTerminal(p *tracee.Process, sid pidns.ActorPID) error {
	for _, t := range r.state.Terminals {
		if t.Session == sid {
			return r.controlTerminal(p, &t, "take the controlling terminal", unix.TIOCSCTTY, 0)
		}
	}
	return nil
}

// controlTerminal makes one ioctl call on a slave in p.
func (r *Restorer) controlTerminal(p *tracee.Process, t *Terminal, label string, request uint, arg any) error {
	var s script.Script
	var fd any = s.Add("open a terminal", unix.SYS_OPEN, t.slavePath(t.Index), unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK)
	if p.Confined || p.Landlocked {
		fds, err := s.Run(r.init)
		if err == nil {
			fds, err = script.Pass(r.init, p, fds)
		}
		if err != nil {
			return err
		}
		fd = fds[0]
	}
	s.Add(label, unix.SYS_IOCTL, fd, request, arg)
	s.Add("close", unix.SYS_CLOSE, fd)
	if _, err := s.Run(p); err != nil {
		return fmt.Errorf("pid %d: %w", p.NSPid, err)
	}
	return nil
}

// openTerminals makes the descriptions of terminals.
func (r *Restorer) openTerminals() (err error) {
	for _, i := range r.ofKind(KindTerminal) {
		d := &r.state.Descs[i]
		n := d.Terminal.Terminal
		if d.Terminal.Master {
			if r.copies[i], err = unix.FcntlInt(uintptr(r.masters[n]), unix.F_DUPFD_CLOEXEC, 0); err != nil {
				return err
			}
			continue
		}
		if d.File != 0 {
			if err := r.openFiles([]int{i}, unix.O_NONBLOCK); err != nil {
				return err
			}
			continue
		}
		slave, flags := r.state.Terminals[n].slavePath(r.index(n)), d.Flags&unix.O_ACCMODE|unix.O_NOCTTY|unix.O_NONBLOCK
		opener, path := r.init, slave
		if leader := r.procs[r.state.Terminals[n].Session]; d.Terminal.Own && leader != nil {
			opener, path = leader, "/dev/tty"
		}
		fd, err := opener.Call(unix.SYS_OPEN, path, flags)
		if opener.Landlocked && err == nil { // Its domain may have withheld the right to ioctl, which every saved one has.
			if _, denied := opener.Call(unix.SYS_IOCTL, fd, unix.TIOCGDEV, 0); errors.Is(denied, unix.EACCES) {
				err = cmp.Or(script.Close(opener, []int{int(fd)}), denied)
			}
		}
		if opener.Landlocked && errors.Is(err, unix.EACCES) { // The same terminal comes back under its other name.
			opener, path = r.init, slave
			fd, err = opener.Call(unix.SYS_OPEN, path, flags)
		}
		if err != nil {
			return fmt.Errorf("open %s: %w", path, err)
		}
		if err := r.collect(opener, []int{i}, []int{int(fd)}); err != nil {
			return err
		} else if err := r.denyRights([]int{i}); err != nil {
			return err
		}
	}
	return nil
}

// finishTerminals sets what would have kept the restore from opening or filling a terminal.
func (r *Restorer) finishTerminals() error {
	for i, t := range r.state.Terminals {
		var err error
		for _, pid := range t.Detached {
			// One that was forked before its leader took the terminal never had it.
			if e := r.controlTerminal(r.procs[pid], &t, "TIOCNOTTY", unix.TIOCNOTTY, 0); !errors.Is(e, unix.ENOTTY) {
				err = errors.Join(err, e)
			}
		}
		if t.Foreground != 0 {
			// A group that has emptied, and whose number now leads another session, counts as empty.
			if e := r.controlTerminal(r.procs[t.Session], &t, "set the foreground group", unix.TIOCSPGRP, script.Struct(r.idFor(r.procs[t.Session], t.Foreground))); !errors.Is(e, unix.EPERM) {
				err = errors.Join(err, e)
			}
		}
		if t.Exclusive {
			err = errors.Join(err, unix.IoctlSetInt(r.slaves[i], unix.TIOCEXCL, 0))
		}
		if t.Locked {
			err = errors.Join(err, unix.IoctlSetPointerInt(r.masters[i], unix.TIOCSPTLCK, 1))
		}
		if err != nil {
			return fmt.Errorf("terminal %d: %w", t.Index, err)
		}
	}
	// This hangs up the ends whose other side no process holds.
	closeAll(slices.Concat(r.slaves, r.masters))
	r.masters, r.slaves = nil, nil
	return nil
}
