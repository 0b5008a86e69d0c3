package fds

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A Lock is a file lock or a lease.
type Lock struct {
	// Class is one of POSIX, OFDLCK, FLOCK and LEASE, as in /proc/locks.
	Class string
	// Type is F_RDLCK or F_WRLCK. For a lease that is being broken it is what the
	// holder must go down to, which may be F_UNLCK.
	Type int16
	// Len is zero for a lock to the end of the file.
	Start, Len int64 `cbor:",omitempty"`
	Breaking   bool  `cbor:",omitempty"`
	// FileOwner is the only user who may take a lease.
	FileOwner uint32 `cbor:",omitempty"`
}

const classPOSIX, classOFD, classFlock, classLease = "POSIX", "OFDLCK", "FLOCK", "LEASE"

var lockTypes = map[string]int16{"READ": unix.F_RDLCK, "WRITE": unix.F_WRLCK, "UNLCK": unix.F_UNLCK}

// parseLocks returns either the POSIX locks of an fdinfo or all the others.
func parseLocks(info string, posix bool) (locks []Lock, err error) {
	for line := range linesOf(info, "lock:") {
		// 1: POSIX  ADVISORY  WRITE 123 08:01:55 0 EOF
		f := strings.Fields(line)
		if len(f) != 8 {
			return nil, fmt.Errorf("unknown lock %q", line)
		}
		l, known := Lock{Class: f[1], Breaking: f[2] == "BREAKING"}, false
		if l.Type, known = lockTypes[f[3]]; !known || !strings.Contains("POSIX OFDLCK FLOCK LEASE", l.Class) {
			return nil, tracee.Unsupported("a lock of class %s", l.Class)
		}
		if (l.Class == classPOSIX) != posix {
			continue
		}
		if l.Start, err = strconv.ParseInt(f[6], 10, 64); err != nil {
			return nil, err
		}
		if f[7] != "EOF" {
			last, err := strconv.ParseInt(f[7], 10, 64)
			if err != nil {
				return nil, err
			}
			l.Len = last - l.Start + 1
		}
		locks = append(locks, l)
	}
	return locks, nil
}

// take adds the calls that take l through fd, which has these flags.
func (l Lock) take(add func(label string, nr uintptr, args ...any) tracee.ResultOf, fd, flags int) {
	span := tracee.Words(uint64(l.Type), uint64(l.Start), uint64(l.Len), 0) // struct flock
	switch l.Class {
	case classPOSIX:
		add("F_SETLK", unix.SYS_FCNTL, fd, unix.F_SETLK, span)
	case classOFD:
		add("F_OFD_SETLK", unix.SYS_FCNTL, fd, unix.F_OFD_SETLK, span)
	case classFlock:
		how := unix.LOCK_SH
		if l.Type == unix.F_WRLCK {
			how = unix.LOCK_EX
		}
		add("flock", unix.SYS_FLOCK, fd, how|unix.LOCK_NB)
	case classLease:
		held := l.Type
		if l.Breaking {
			// /proc hides what was held. Take the least that this break can follow.
			held = unix.F_WRLCK
			if l.Type == unix.F_UNLCK && flags&unix.O_ACCMODE == unix.O_RDONLY {
				held = unix.F_RDLCK
			}
		}
		add("setfsuid", unix.SYS_SETFSUID, int(l.FileOwner))
		add("F_SETLEASE", unix.SYS_FCNTL, fd, unix.F_SETLEASE, int(held))
		add("setfsuid", unix.SYS_SETFSUID, 0)
		// With no owner, a break that is repeated sends no second signal.
		add("F_SETOWN", unix.SYS_FCNTL, fd, unix.F_SETOWN, 0)
	}
}

// Locked returns the files that have locks. For one with a lease it has the owner.
func (s *State) Locked() map[fileref.ID]uint32 {
	files := map[fileref.ID]uint32{}
	note := func(d *Desc, locks []Lock) {
		for _, l := range locks {
			files[d.File] = max(files[d.File], l.FileOwner)
		}
	}
	for i := range s.Descs {
		note(&s.Descs[i], s.Descs[i].Locks)
	}
	for _, t := range s.Tables {
		for _, slot := range t.Slots {
			note(&s.Descs[slot.Desc], slot.Locks)
		}
	}
	for file := range s.MappedLocks {
		note(&Desc{File: file}, []Lock{{Class: classFlock}})
	}
	return files
}

// breakLeases starts again the breaks that were under way. Every lease must be held.
func (r *Restorer) breakLeases() error {
	for i, d := range r.state.Descs {
		for _, l := range d.Locks {
			if !l.Breaking || d.Kind == KindFile && r.opener.Carried(d.File) {
				continue
			}
			mode := unix.O_WRONLY
			if l.Type == unix.F_RDLCK {
				mode = unix.O_RDONLY
			}
			fd, err := unix.Open(fileref.SelfLink(r.copies[i]), mode|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
			if err == nil {
				unix.Close(fd)
			} else if !errors.Is(err, unix.EWOULDBLOCK) {
				return fmt.Errorf("break a lease: %w", err)
			}
		}
	}
	return nil
}
