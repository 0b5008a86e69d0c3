package fds

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A mapping holds the description from which it was made, and so its flock, OFD locks and
// lease, even when all its descriptors are closed. A restore therefore makes the mapping from
// that same description. Its last mapping's end is also what a watcher sees as the close. See journal/mapped-locks.md.

// TieMappings gives each mapping the description from which it was made, if that has a descriptor or
// a lock or [State.inherited] names it, and adds to s those that have no descriptor. The tree must still be stopped.
func (s *State) TieMappings(mappings []fileref.Mapped) error {
	at, err := lockOffsets()
	if err != nil || slices.ContainsFunc(mappings, func(m fileref.Mapped) bool { return m.OpenFile == 0 }) {
		return s.tieByListing(mappings)
	}
	numbers := map[uint64]int{}
	for _, d := range s.files {
		numbers[d.address] = d.index + 1
	}
	inherited := s.inherited(mappings)
	for _, m := range mappings {
		if _, known := numbers[m.OpenFile]; !known && (m.Locks != 0 || inherited[m.OpenFile]) {
			d, err := at.describe(m)
			if err != nil {
				return err
			}
			if numbers[m.OpenFile] = 0; len(d.Locks) > 0 || inherited[m.OpenFile] {
				numbers[m.OpenFile] = s.addMapped(d)
			}
		}
		if err := s.tie(m, numbers[m.OpenFile]); err != nil {
			return err
		}
	}
	return nil
}

// inherited returns the descriptions on the volume that several address spaces have mapped. Each costs a restore
// a descriptor, so it leaves out those that cannot be written through, such as libraries, unless the actor watches for closes.
func (s *State) inherited(mappings []fileref.Mapped) map[uint64]bool {
	watched := slices.ContainsFunc(s.Descs, func(d Desc) bool {
		return d.Inotify != nil && slices.ContainsFunc(d.Inotify.Watches, func(w Watch) bool { return w.Mask&unix.IN_CLOSE != 0 })
	})
	spaces, several := map[uint64]int{}, map[uint64]bool{}
	for _, m := range mappings {
		if m.Dev != s.volume || !watched && (!m.Shared || m.ReadOnly) {
			continue
		}
		if first, seen := spaces[m.OpenFile]; !seen {
			spaces[m.OpenFile] = m.Space
		} else if first != m.Space {
			several[m.OpenFile] = true
		}
	}
	return several
}

// addMapped adds a description that only mappings hold, and returns its number.
func (s *State) addMapped(d Desc) int {
	for _, l := range d.Locks {
		if l.Class == classFlock {
			if s.MappedLocks == nil {
				s.MappedLocks = map[fileref.ID][]int16{}
			}
			s.MappedLocks[d.File] = append(s.MappedLocks[d.File], l.Type)
		}
	}
	s.Descs = append(s.Descs, d)
	return len(s.Descs)
}

func (s *State) tie(m fileref.Mapped, number int) error {
	if number == 0 {
		return nil
	}
	d := &s.Descs[number-1]
	// Only a seal makes such a mapping, and a restore cannot seal a file that has a writable one.
	if m.ReadOnly && d.Flags&unix.O_ACCMODE != unix.O_RDONLY {
		if len(d.Locks) > 0 {
			return tracee.Unsupported("a lock on a sealed memfd that is mapped")
		}
		return nil
	}
	d.Mapped, *m.Description = true, number
	return nil
}

// offerMapped makes the descriptions that mappings need, for the opener to hand out.
func (r *Restorer) offerMapped() error {
	err := r.createFiles(func(d *Desc) bool { return d.Mapped })
	for i, d := range r.state.Descs {
		if d.Mapped {
			r.opener.Offer(i+1, r.copies[i])
		}
	}
	return err
}

// lockFields are where the kernel keeps a file's locks.
type lockFields struct {
	openFlags                                 uint64 // in an open file
	flocks, records, leases                   uint64 // the heads of an inode's lists
	link, file, flags, kind, start, inclusive uint64 // in a lock
}

var lockOffsets = sync.OnceValues(func() (at lockFields, err error) {
	if err := kernel.Load(); err != nil {
		return at, err
	}
	err = kernel.Offsets(map[string]*uint64{
		"file.f_flags": &at.openFlags, "file_lock_context.flc_flock": &at.flocks,
		"file_lock_context.flc_posix": &at.records, "file_lock_context.flc_lease": &at.leases,
		"file_lock.c.flc_list|file_lock.fl_list": &at.link, "file_lock.c.flc_file|file_lock.fl_file": &at.file,
		"file_lock.c.flc_flags|file_lock.fl_flags": &at.flags, "file_lock.c.flc_type|file_lock.fl_type": &at.kind,
		"file_lock.fl_start": &at.start, "file_lock.fl_end": &at.inclusive,
	})
	return at, err
})

// ExactLocks returns nil if this host shows which description each mapping was made from.
// Otherwise most locks on mapped files are refused.
func ExactLocks() error {
	_, err := lockOffsets()
	return err
}

// describe reads the description behind a mapping.
func (at lockFields) describe(m fileref.Mapped) (Desc, error) {
	const ofdLock, mostLocks = 1024, 1 << 16
	var r kernel.Reader
	d := Desc{Kind: KindFile, File: m.File, Flags: int(r.Number(m.OpenFile+at.openFlags, 4)) & unix.O_ACCMODE}
	if m.Locks == 0 && r.Err == nil {
		return d, nil
	}
	seen := 0
	for class, list := range map[string]uint64{classFlock: at.flocks, classOFD: at.records, classLease: at.leases} {
		head := m.Locks + list
		for link := r.Pointer(head); link != head && r.Err == nil; link = r.Pointer(link) {
			if seen++; seen > mostLocks {
				return d, tracee.Unsupported("over %d locks on a mapped file", mostLocks)
			}
			lock := link - at.link
			if r.Pointer(lock+at.file) != m.OpenFile || class == classOFD && r.Number(lock+at.flags, 4)&ofdLock == 0 {
				continue
			}
			if class == classLease {
				return d, tracee.Unsupported("a lease that only a mapping holds")
			}
			l := Lock{Class: class, Type: int16(r.Number(lock+at.kind, 1)), Start: int64(r.Number(lock+at.start, 8))}
			if last := int64(r.Number(lock+at.inclusive, 8)); last != math.MaxInt64 {
				l.Len = last - l.Start + 1
			}
			d.Locks = append(d.Locks, l)
		}
	}
	if r.Err != nil {
		return d, fmt.Errorf("read the locks on a mapped file: %w: %w", r.Err, obstacle.Busy)
	}
	return d, nil
}

// tieByListing is TieMappings for a host that tells only which files have locks. That settles who
// holds one just if the file has one mapping and is not open, as with the flock of every JVM.
func (s *State) tieByListing(mappings []fileref.Mapped) error {
	byFile := map[string][]fileref.Mapped{}
	for _, m := range mappings {
		if m.Dev == s.volume || shmem.OnDevice(m.Dev) { // A mapping in an overlay holds no lock.
			name := fmt.Sprintf("%02x:%02x:%d", unix.Major(m.Dev), unix.Minor(m.Dev), m.Ino)
			byFile[name] = append(byFile[name], m)
		}
	}
	if len(byFile) == 0 {
		return nil
	}
	// The listing comes a page at a time, and skips lines when the host's other locks change in between.
	locks := map[string][]string{}
	for range 3 {
		listing, err := os.ReadFile("/proc/locks")
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(listing)) {
			if f := strings.Fields(line); len(f) == 8 && f[1] != classPOSIX && byFile[f[5]] != nil {
				locks[strings.Join(f[1:], " ")] = f
			}
		}
	}
	for _, f := range locks {
		m := byFile[f[5]][0]
		open := slices.ContainsFunc(s.files, func(d *description) bool { return d.inode == inode{m.Dev, m.Ino} })
		if open || len(byFile[f[5]]) > 1 || f[1] != classFlock {
			return fmt.Errorf("a lock (%s) on a mapped file cannot be saved on a kernel without BTF: %w", f[1], obstacle.Busy)
		}
		d := Desc{Kind: KindFile, File: m.File, Flags: unix.O_RDONLY, Locks: []Lock{{Class: classFlock, Type: lockTypes[f[3]]}}}
		if m.Shared && !m.ReadOnly {
			d.Flags = unix.O_RDWR
		}
		if err := s.tie(m, s.addMapped(d)); err != nil {
			return err
		}
	}
	return nil
}

// MappedLocker returns a function to call for each descriptor through which a restore maps
// a file. It gives each of the file's mapped locks to one of them. Goroutines may share it.
func (s *State) MappedLocker() func(calls *script.Script, file fileref.ID, fd int) {
	var mu sync.Mutex
	left := maps.Clone(s.MappedLocks)
	if slices.ContainsFunc(s.Descs, func(d Desc) bool { return d.Mapped }) {
		left = nil
	}
	return func(calls *script.Script, file fileref.ID, fd int) {
		mu.Lock()
		defer mu.Unlock()
		if types := left[file]; len(types) > 0 {
			Lock{Class: classFlock, Type: types[0]}.take(calls.Add, fd, 0)
			left[file] = types[1:]
		}
	}
}
