package memory

import (
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
)

// State is the saved form of a tree's address spaces.
type State struct {
	Spaces []AddressSpace
	// VDSO is the image of the vDSO that the processes ran with.
	VDSO []byte `cbor:",omitempty"`
	// Frames are the pages, of any space, that may have a signal's frame which returns into that, if it has an unknown form.
	Frames page.Ranges `cbor:",omitempty"`
	// Extra is what restores had added to the actor's limit on memory. Excess is what the next needs beyond that limit even if it
	// shares every page again: the part of Extra that may have been in use, and the freed pages that stayed because forks share them.
	Extra, Excess int64 `cbor:",omitempty"`
	// Private is the bytes of its private pages that the kernel could not take, by the kernel's count. Earlier releases left it zero.
	Private int64 `cbor:",omitempty"`
}

// An AddressSpace is everything that processes share under CLONE_VM.
type AddressSpace struct {
	// Pids lists its processes as the actor numbers them. The first one restores it.
	Pids []pidns.ActorPID
	// Space holds its private pages at their addresses. An absent page shows the file, or zeros.
	Space    string
	Mappings []Mapping
	// Guards are the pages under MADV_GUARD_INSTALL.
	Guards page.Ranges `cbor:",omitempty"`
	Recent WorkingSet  `cbor:",omitempty"`
	// Swapped has the chunks that were in swap.
	Swapped  chunkRuns `cbor:",omitempty"`
	Exe      fileref.ID
	Layout   Layout
	Settings Settings
}

// Program returns the file from which the executable's code is mapped. That need not be Exe: a mapping stays on the host's
// file when the actor changes it, and some kernels name every mapping of a host's file by the overlay below the actor's.
func (s *AddressSpace) Program() fileref.ID {
	for _, m := range s.Mappings {
		if m.Kind == PrivateFile && m.Start <= s.Layout.StartCode && s.Layout.StartCode < m.End {
			return m.File
		}
	}
	return s.Exe
}

// A Mapping is one line of /proc/pid/maps.
type Mapping struct {
	Start uint64     `cbor:"1,keyasint"`
	End   uint64     `cbor:"2,keyasint"`
	Kind  Kind       `cbor:"3,keyasint,omitempty"`
	Prot  uint8      `cbor:"4,keyasint,omitempty"`
	Flags Flags      `cbor:"5,keyasint,omitempty"`
	File  fileref.ID `cbor:"6,keyasint,omitempty"`
	// Offset is in the file. For anonymous memory that has been moved, it is the address at which it was made.
	Offset uint64 `cbor:"7,keyasint,omitempty"`
	// Segment is the id of a System V segment.
	Segment int32 `cbor:"8,keyasint,omitempty"`
	// Name is the kernel's name for a Special mapping, or one given with PR_SET_VMA.
	Name string `cbor:"9,keyasint,omitempty"`
	// Description, if not zero, is the saved open file from which the mapping was made.
	Description int `cbor:"11,keyasint,omitempty"`
	// Lineage, if not zero, is the same for all mappings that forks have made of one. No others can share a private page.
	Lineage int `cbor:"12,keyasint,omitempty"`
}

func (m *Mapping) span() page.Range { return page.Range{Start: m.Start, End: m.End} }

func (m *Mapping) meets(s page.Ranges) bool { return s.Meets(m.span()) }

// A Kind says what is behind a mapping.
type Kind uint8

// The kinds of mapping.
const (
	Anonymous   Kind = iota // private, with no file
	PrivateFile             // copy-on-write
	SharedFile              // also shared anonymous memory, which has a file of its own
	Segment                 // attached with shmat
	Special                 // the vDSO and its data
)

func (k Kind) private() bool { return k == Anonymous || k == PrivateFile }

// Flags are the properties of a mapping that only /proc/pid/smaps shows.
type Flags uint32

// The flags. Their values are stored, so add new ones at the end.
const (
	GrowsDown Flags = 1 << iota
	DontFork
	WipeOnFork
	NoReserve
	Accounted // charged against the commit limit, because it is or was writable
	MayWrite
	Locked
	LockedOnFault
	HugePages
	NoHugePages
	DontDump
	Mergeable
	Sequential
	Random
	Sealed
	Droppable
)

// Layout is what the kernel remembers of a program's start.
type Layout struct {
	StartCode, EndCode uint64
	StartData, EndData uint64
	StartBrk, Brk      uint64
	StartStack         uint64
	ArgStart, ArgEnd   uint64
	EnvStart, EnvEnd   uint64
	Auxv               []byte
}

// Settings apply to a whole address space.
type Settings struct {
	THPDisable     uint64 `cbor:",omitempty"` // as from PR_GET_THP_DISABLE
	LockFuture     uint64 `cbor:",omitempty"` // the flags of an mlockall that still applies
	CoredumpFilter uint64
}

// spans returns the addresses of the sorted mappings that pass keep, which may be nil.
func spans(ms []Mapping, keep func(*Mapping) bool) (out page.Ranges) {
	for i := range ms {
		if keep == nil || keep(&ms[i]) {
			out = out.Append(ms[i].span())
		}
	}
	return out
}
