package fds

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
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
func (l Lock) take(add func(label string, nr uintptr, args ...any) inject.ResultOf, fd, flags int) {
	span := amd64.Words(uint64(l.Type), uint64(l.Start), uint64(l.Len), 0) // struct flock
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

// takeLocks adds the calls that take locks through fd, which holds Descs[desc]. Nobody can wait for one on a file that has gone.
func (r *Restorer) takeLocks(s *script.Script, locks []Lock, desc, fd int) {
	if d := &r.state.Descs[desc]; len(locks) > 0 && !r.gone(d) {
		for _, l := range locks {
			l.take(s.Add, fd, d.Flags)
		}
	}
}

// lendLeases has a helper take the leases that a table's process cannot, under the numbers that their signals name.
func (r *Restorer) lendLeases(layouts []*layout) error {
	for _, l := range layouts {
		for _, desc := range l.home {
			at := slices.IndexFunc(r.state.Descs[desc].Locks, l.cannotTake)
			if at < 0 {
				continue
			}
			if err := r.withHelper(desc, func(h *tracee.Process, fd int) error {
				var s script.Script
				s.Add("dup", unix.SYS_DUP2, fd, l.numbers[desc])
				r.takeLocks(&s, r.state.Descs[desc].Locks[at:at+1], desc, l.numbers[desc])
				_, err := s.Run(h)
				return err
			}); err != nil {
				return fmt.Errorf("lease of pid %d: %w", l.proc.NSPid, err)
			}
		}
	}
	return nil
}

// excludes reports whether l and other cannot be held on one inode by different owners.
func (l Lock) excludes(other Lock) bool {
	before := func(a, b Lock) bool { return a.Len != 0 && a.Start <= b.Start-a.Len }
	return (l.Class == classFlock) == (other.Class == classFlock) && (l.Type == unix.F_WRLCK || other.Type == unix.F_WRLCK) &&
		!before(l, other) && !before(other, l)
}

// checkLinks refuses locks that could not be taken again. An overlay has one inode for a changed host file under its first name and
// another for its later links, and so grants locks on both that exclude each other. A restore may give them one inode.
func (s *State) checkLinks(files *fileref.State) error {
	first, later := map[uint64][]*description{}, map[uint64][]*description{}
	for _, d := range s.files {
		if upper := files.Files[d.File-1].Upper(); upper == d.inode.ino {
			later[upper] = append(later[upper], d)
		} else if upper != 0 {
			first[upper] = append(first[upper], d)
		}
	}
	locksOf := func(descs []*description) (locks []Lock) {
		for _, d := range descs {
			locks = append(locks, d.Locks...)
			for _, t := range s.Tables {
				for _, slot := range t.Slots {
					if slot.Desc == d.index {
						locks = append(locks, slot.Locks...)
					}
				}
			}
		}
		return locks
	}
	for upper, descs := range first {
		if later[upper] == nil {
			continue
		}
		one, other := locksOf(descs), locksOf(later[upper])
		lease := slices.ContainsFunc(slices.Concat(one, other), func(l Lock) bool { return l.Class == classLease })
		if lease || slices.ContainsFunc(one, func(l Lock) bool { return slices.ContainsFunc(other, l.excludes) }) {
			return tracee.Unsupported("a lease, or locks that exclude each other, on two names of the changed host file %q", files.Files[descs[0].File-1].Path)
		}
	}
	return nil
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

// HasLease reports whether a file has a lease, which a restore cannot take while another process has that file open.
func (s *State) HasLease() bool {
	return slices.ContainsFunc(s.Descs, func(d Desc) bool {
		return slices.ContainsFunc(d.Locks, func(l Lock) bool { return l.Class == classLease })
	})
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
