package fds

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// An Owner is who gets SIGIO and SIGURG for a description.
type Owner struct {
	// Type and Pid are those of F_SETOWN_EX. Pid is zero if the owner has gone.
	Type int
	Pid  pidns.ActorPID
	// Signal is that of F_SETSIG.
	Signal int `cbor:",omitempty"`
	// UID and EUID are those of whoever set the owner, and limit whom the signal may reach.
	UID, EUID uint32 `cbor:",omitempty"`
	// Unscoped says that no Landlock domain of theirs limits it. Versions before 6 do not set it.
	Unscoped bool `cbor:",omitempty"`
}

const (
	ownerGroup   = 2  // F_OWNER_PGRP
	getOwnerUIDs = 17 // F_GETOWNER_UIDS
)

// ownerOf returns nil if fd has neither an owner nor a signal.
func (c *capture) ownerOf(fd int) (*Owner, error) {
	owner, err := fcntlPair(fd, unix.F_GETOWN_EX)
	if err != nil {
		return nil, fmt.Errorf("F_GETOWN_EX: %w", err)
	}
	signal, err := unix.FcntlInt(uintptr(fd), unix.F_GETSIG, 0)
	if err != nil {
		return nil, fmt.Errorf("F_GETSIG: %w", err)
	}
	if owner[1] == 0 && signal == 0 {
		return nil, nil
	}
	uids, err := fcntlPair(fd, getOwnerUIDs)
	if err != nil {
		return nil, fmt.Errorf("F_GETOWNER_UIDS: %w", err)
	}
	o := &Owner{Type: int(owner[0]), Signal: signal, UID: c.innerID(uids[0]), EUID: c.innerID(uids[1])}
	switch {
	case owner[1] == 0:
	case o.Type == ownerGroup:
		o.Pid = c.innerGroup(int(owner[1]))
	default:
		o.Pid = statusID(pidns.HostPID(owner[1]), "NSpid:")
	}
	return o, nil
}

// statusID returns the actor's number for the thread, or its group, or zero if it has gone.
func statusID(tid pidns.HostPID, key string) pidns.ActorPID {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(int(tid)) + "/status")
	return innerPid(string(status), key)
}

// innerGroup returns the actor's number for a process group, or zero if nothing lives in it.
func (c *capture) innerGroup(pgid int) pidns.ActorPID {
	for _, p := range c.procs {
		if id, err := unix.Getpgid(int(p.Pid)); err == nil && id == pgid {
			return statusID(p.Pid, "NSpgid:")
		}
	}
	return 0
}

// arm adds the calls that make the description at fd send its signals. They name the
// descriptor that asked for them, so a process that holds it must make these calls.
func arm(s *script.Script, d *Desc, fd int) {
	if d.Flags&unix.O_ASYNC != 0 {
		s.Add("F_SETFL", unix.SYS_FCNTL, fd, unix.F_SETFL, d.Flags)
		s.Add("F_SETOWN", unix.SYS_FCNTL, fd, unix.F_SETOWN, 0) // a terminal has just chosen one
	}
	if d.Owner != nil {
		s.Add("F_SETSIG", unix.SYS_FCNTL, fd, unix.F_SETSIG, d.Owner.Signal)
	}
}

// setOwners follows arm. The kernel judges each signal by the ids and the Landlock domain of whoever set the owner.
// So if a domain limited the signal, a holder that is in one does that. Otherwise a holder outside all sandboxes does,
// or else a helper, since only those can name any process and take any ids.
func (r *Restorer) setOwners(layouts []*layout) (err error) {
	for i, d := range r.state.Descs {
		if d.Owner == nil {
			continue
		}
		holder := func(fits func(*tracee.Process) bool) int {
			return slices.IndexFunc(layouts, func(l *layout) bool {
				fd, holds := l.numbers[i]
				return holds && !slices.Contains(l.extra, fd) && fits(r.procs[l.table.Pid])
			})
		}
		at := holder(func(p *tracee.Process) bool { return p.Landlocked && !d.Owner.Unscoped })
		if at < 0 {
			at = holder(func(p *tracee.Process) bool { return !p.Landlocked && !p.Confined })
		}
		if at >= 0 {
			err = r.setOwner(layouts[at].proc, d.Owner, layouts[at].numbers[i])
		} else {
			err = r.withHelper(i, func(h *tracee.Process, fd int) error { return r.setOwner(h, d.Owner, fd) })
		}
		if err != nil {
			return fmt.Errorf("give a description its owner: %w", err)
		}
	}
	return nil
}

func (r *Restorer) setOwner(p *tracee.Process, o *Owner, fd int) error {
	var s script.Script
	other := (o.UID != 0 || o.EUID != 0) && !p.Confined
	if other {
		s.Add("setresuid", unix.SYS_SETRESUID, int(o.UID), int(o.EUID), 0)
	}
	owner := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(o.Type)), uint32(r.idFor(p, o.Pid)))
	s.Add("F_SETOWN_EX", unix.SYS_FCNTL, fd, unix.F_SETOWN_EX, owner)
	if other {
		s.Add("setresuid", unix.SYS_SETRESUID, 0, 0, 0)
	}
	_, err := s.Run(p)
	return err
}
