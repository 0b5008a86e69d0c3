// Package shmem saves and restores the shared memory that no file system holds:
// shared anonymous mappings, memfds and System V segments.
//
// Write protection belongs to one page table, so it misses write(2), hole
// punching, and a child that writes and exits. This package follows each object
// instead: it keeps a hash of every saved page, and finds changes by hashing
// the object again. That is right whoever wrote, and however. Only for the
// moments between Ahead and the pause can it be told where to look: see [Writes].
//
// An object is open only while the actor is stopped. One that the actor frees while the worker
// has it open would still count against the actor's memory, and against the size of its tmpfs.
package shmem

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/stage"
)

// An ID names one object of a cut. Zero names none.
type ID int

// State is the saved form of a Set.
type State struct {
	// Objects[i] has the ID i+1.
	Objects []Object `cbor:",omitempty"`
	// Archive is the space of the files that were given to [Set.Archive].
	Archive string `cbor:",omitempty"`
}

// An Object is shared anonymous memory, unless Memfd, Segment or Path is set.
type Object struct {
	// Space holds its content. Absent pages are holes.
	Space    string
	Size     uint64
	Mode     uint32
	UID, GID uint32   // as the actor sees them
	Memfd    *Memfd   `cbor:",omitempty"`
	Segment  *Segment `cbor:",omitempty"`
	// Path is where a restore finds a file of a tmpfs.
	Path string `cbor:",omitempty"`
}

// Memfd is what only a memfd has.
type Memfd struct {
	Name  []byte
	Seals int
	// Reserved are the holes that fallocate has given pages.
	Reserved page.Ranges `cbor:",omitempty"`
}

// Segment is what only a System V segment has.
type Segment struct {
	ID, Key                int32
	CreatorUID, CreatorGID uint32
	Removed, Locked        bool
	Namespace              nest.ID `cbor:",omitempty"`
}

// A key tells an actor's objects apart. A segment's inode number is its id,
// which another object's inode may have too.
type key struct {
	inode   uint64
	segment bool
	address uint64 // See inodeAddress.
}

// A Tracker follows one actor's objects from cut to cut. It serves one cut at a time.
type Tracker struct {
	stage   *stage.Stage
	sandbox *sandbox.Sandbox
	mirrors map[key]*mirror
	archive archive
	large   bool

	// Namespaces has, during a restore, those that the actor has made.
	Namespaces *nest.Restorer
}

// NewTracker returns a tracker that knows no object yet.
func NewTracker(st *stage.Stage, sb *sandbox.Sandbox) *Tracker {
	_, _ = leaseOffsets() // too slow for a pause
	return &Tracker{stage: st, sandbox: sb, mirrors: map[key]*mirror{}, archive: archive{stage: st}}
}

func (t *Tracker) mirror(k key) *mirror {
	m := t.mirrors[k]
	if m == nil {
		m = newMirror("shm/" + rand.Text())
		t.mirrors[k] = m
		t.stage.Reset(m.space)
	}
	return m
}

// device is the kernel's internal mount, on which all objects live.
var device = sync.OnceValues(func() (uint64, error) {
	fd, err := unix.MemfdCreate("stet", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, fmt.Errorf("memfd_create: %w", err)
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	err = unix.Fstat(fd, &st)
	return st.Dev, err
})

// OnDevice reports whether the files of a device are this package's to save.
func OnDevice(dev uint64) bool {
	want, err := device()
	return err == nil && dev == want
}

func selfLink(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }
