package fds

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fds/tty"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A Terminal is a pseudo-terminal.
type Terminal struct {
	// Index is its name in /dev/pts, or -1 if that can no longer be learned.
	Index int
	// Dir takes the place of /dev/pts for a devpts that a program has mounted. It is a source path.
	Dir string `cbor:",omitempty"`
	// HungUp says that its master is closed. Nothing below applies then.
	HungUp bool `cbor:",omitempty"`
	// Used says that its slave has been opened, so that the master sees a hang-up while none is open.
	Used  bool `cbor:",omitempty"`
	Modes unix.Termios
	Size  unix.Winsize
	// Mode, UID and GID are those of the slave's node.
	Mode, UID, GID            uint32
	Locked, Exclusive, Packet bool `cbor:",omitempty"`
	Queues                    tty.Queues
	Columns                   tty.Columns `cbor:",omitempty"`
	// Session is the one that it controls, or zero. Foreground is zero if that group is empty.
	Session, Foreground pidns.ActorPID `cbor:",omitempty"`
	// Detached are the processes of Session that have no controlling terminal.
	Detached []pidns.ActorPID `cbor:",omitempty"`
}

// A TerminalEnd is a description of a terminal.
type TerminalEnd struct {
	// Terminal is an index into State.Terminals.
	Terminal int
	Master   bool `cbor:",omitempty"`
	// Own marks a slave that was opened as /dev/tty.
	Own bool `cbor:",omitempty"`
}

const slaveMajor = 136

var ownDevice, masterDevice = unix.Mkdev(5, 0), unix.Mkdev(5, 2)

func isTerminal(dev uint64) bool {
	return dev == ownDevice || dev == masterDevice || unix.Major(dev) == slaveMajor
}

type liveTerminal struct {
	terminalName
	ends          []*description
	master, slave *description
}

func (c *capture) addTerminalEnd(d *description, fd int, st *unix.Stat_t) error {
	d.Kind, d.Terminal = KindTerminal, &TerminalEnd{Master: st.Rdev == masterDevice, Own: st.Rdev == ownDevice}
	index := int(unix.Minor(st.Rdev))
	if unix.Major(st.Rdev) != slaveMajor {
		// For a master too, this is the slave's device.
		switch dev, err := unix.IoctlGetUint32(fd, unix.TIOCGDEV); {
		case errors.Is(err, unix.EIO) && d.Terminal.Own:
			index = -1
		case err != nil:
			return fmt.Errorf("TIOCGDEV: %w", err)
		default:
			index = int(unix.Minor(uint64(dev)))
		}
	}
	name := terminalName{index: index}
	if index >= 0 {
		var err error
		if name.dir, err = c.locateTerminal(d, fd, st); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.terminals[name]
	if t == nil {
		t = &liveTerminal{terminalName: name}
		c.terminals[name] = t
	}
	if t.ends = append(t.ends, d); d.Terminal.Master {
		t.master = d
	} else {
		t.slave = d
	}
	return nil
}

func (c *capture) captureTerminals() error {
	var all []*liveTerminal
	for _, t := range c.terminals {
		all = append(all, t)
	}
	slices.SortFunc(all, func(a, b *liveTerminal) int { return cmp.Or(cmp.Compare(a.dir, b.dir), cmp.Compare(a.index, b.index)) })
	for i, t := range all {
		for _, d := range t.ends {
			d.Terminal.Terminal = i
		}
		saved, err := c.captureTerminal(t)
		if errors.Is(err, tty.ErrUnsettled) {
			err = fmt.Errorf("%w: %w", err, obstacle.Busy)
		}
		if err != nil {
			return fmt.Errorf("%v: terminal %d: %w", t.ends[0].slot, t.index, err)
		}
		c.state.Terminals = append(c.state.Terminals, saved)
	}
	return nil
}

func (c *capture) captureTerminal(live *liveTerminal) (t Terminal, err error) {
	t.Index, t.Dir = live.index, live.dir
	fd, err := cmp.Or(live.master, live.slave).slot.take()
	if err != nil {
		return t, err
	}
	c.kept = append(c.kept, fd)
	modes, err := unix.IoctlGetTermios(fd, unix.TCGETS2)
	if live.master == nil {
		if !errors.Is(err, unix.EIO) {
			// The worker lets go of a session's master a moment after init does.
			return t, fmt.Errorf("its master is outside the actor: %w", obstacle.Busy)
		}
		return Terminal{Index: live.index, Dir: live.dir, HungUp: true}, nil
	} else if err != nil {
		return t, fmt.Errorf("TCGETS2: %w", err)
	}
	size, err := unix.IoctlGetWinsize(fd, unix.TIOCGWINSZ)
	if err != nil {
		return t, fmt.Errorf("TIOCGWINSZ: %w", err)
	}
	var node unix.Stat_t
	if err := c.statSlave(&t, fd, &node); err != nil {
		return t, fmt.Errorf("stat the slave: %w", err)
	}
	isSet := func(fd int, request uint) bool {
		v, e := unix.IoctlGetUint32(fd, request)
		err = cmp.Or(err, e)
		return v != 0
	}
	t.Modes, t.Size = *modes, *size
	t.Mode, t.UID, t.GID = node.Mode&^unix.S_IFMT, c.innerID(node.Uid), c.innerID(node.Gid)
	t.Locked, t.Packet = isSet(fd, unix.TIOCGPTLCK), isSet(fd, unix.TIOCGPKT)
	t.Used = live.slave != nil || tty.Poll(fd, 0)&unix.POLLHUP != 0
	if err != nil {
		return t, err
	}

	// Opening the slave for the first time, or trying a locked one, would show. Peek has a way.
	pair := tty.Pair{Master: fd, Slave: -1}
	if t.Used && !t.Locked {
		pair.Slave, err = tty.OpenSlave(fd)
	} else if live.slave != nil {
		pair.Slave, err = live.slave.slot.take()
	}
	if pair.Slave >= 0 {
		c.kept = append(c.kept, pair.Slave)
		t.Exclusive = isSet(pair.Slave, unix.TIOCGEXCL)
		if isSet(pair.Slave, unix.TIOCGETD) {
			return t, tracee.Unsupported("a line discipline other than N_TTY")
		}
	}
	if err != nil {
		return t, err
	}
	peek := pair.Peek
	if slices.ContainsFunc(live.ends, func(d *description) bool { return d.Flags&unix.O_ASYNC != 0 }) {
		peek = pair.PeekQuietly
	}
	if t.Queues, err = peek(c.procs[0].Shield); err != nil {
		return t, err
	}
	t.Columns = pair.Columns()
	return t, c.captureControl(&t, fd)
}

// captureControl saves which session and group the terminal belongs to.
func (c *capture) captureControl(t *Terminal, master int) error {
	sid, err := unix.IoctlGetUint32(master, unix.TIOCGSID)
	if errors.Is(err, unix.ENOTTY) {
		return nil
	} else if err != nil {
		return fmt.Errorf("TIOCGSID: %w", err)
	}
	pgid, err := unix.IoctlGetUint32(master, unix.TIOCGPGRP)
	if err != nil {
		return fmt.Errorf("TIOCGPGRP: %w", err)
	}
	t.Foreground = c.innerGroup(int(pgid))
	for _, p := range c.procs {
		if id, err := unix.Getsid(int(p.Pid)); err != nil || id != int(sid) {
			continue
		}
		if p.Tgid == pidns.HostPID(sid) {
			t.Session = p.NSPid
			continue
		}
		proc, err := procfs.NewProc(int(p.Pid))
		if err != nil {
			return err
		}
		stat, err := proc.Stat()
		if err != nil {
			return err
		}
		if stat.TTY == 0 {
			t.Detached = append(t.Detached, p.NSPid)
		}
	}
	if t.Session == 0 {
		return fmt.Errorf("its session's leader is exiting: %w", obstacle.Busy)
	}
	return nil
}
