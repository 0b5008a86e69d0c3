package fds

import (
	"encoding/binary"
	"fmt"
	"os"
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
func (r *Restorer) arm(s *script.Script, p *tracee.Process, d *Desc, fd int) {
	if d.Flags&unix.O_ASYNC != 0 {
		s.Add("F_SETFL", unix.SYS_FCNTL, fd, unix.F_SETFL, d.Flags)
	}
	o := d.Owner
	if o == nil {
		if d.Flags&unix.O_ASYNC != 0 {
			s.Add("F_SETOWN", unix.SYS_FCNTL, fd, unix.F_SETOWN, 0) // a terminal has just chosen one
		}
		return
	}
	s.Add("F_SETSIG", unix.SYS_FCNTL, fd, unix.F_SETSIG, o.Signal)
	other := (o.UID != 0 || o.EUID != 0) && !p.Confined
	if other {
		s.Add("setresuid", unix.SYS_SETRESUID, int(o.UID), int(o.EUID), 0)
	}
	owner := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(o.Type)), uint32(r.idFor(p, o.Pid)))
	s.Add("F_SETOWN_EX", unix.SYS_FCNTL, fd, unix.F_SETOWN_EX, owner)
	if other {
		s.Add("setresuid", unix.SYS_SETRESUID, 0, 0, 0)
	}
}
