// Package fds saves and restores the descriptor tables of a process tree, and the
// open file descriptions behind them.
//
// A [Tracker] captures the tables of a stopped tree. It reads them from outside,
// through /proc and copies of the descriptors, and takes nothing out of any queue
// that it could not put back even if it were killed (see package tty).
//
// A [Restorer] has init create each description, sets it up through a copy, and
// hands it to every process that held it.
//
// Each kind of description has a file with its saved form, capture and restore.
package fds

import (
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/engine/sysv"
)

// State is the saved form of every descriptor of a tree. Pids in it are the actor's.
type State struct {
	Tables    []Table
	Descs     []Desc
	Pipes     []Pipe         `cbor:",omitempty"`
	Terminals []Terminal     `cbor:",omitempty"`
	Sockets   *sockets.State `cbor:",omitempty"`
	// Queues are the POSIX message queues that have lost their names.
	Queues []*sysv.POSIXQueue `cbor:",omitempty"`
	// MappedLocks has, by file, the type of each flock that only a mapping holds. It is for
	// releases that know no [Desc.Mapped], and counts only in a state that has none.
	MappedLocks map[fileref.ID][]int16 `cbor:",omitempty"`

	// For TieMappings: the volume's device, and the descriptions of regular files.
	volume  uint64
	files   []*description
	unnamed []unnamedWatch // for NameWatches
	sockets int            // how many descriptions are sockets
}

// A Table is one descriptor table.
type Table struct {
	// Pid is one of the processes that share the table.
	Pid pidns.ActorPID
	// Thread, if not 0, is that process's thread which has this table while its first has another.
	// Others are further such threads, of that process or its parent. Only format 4 has these.
	Thread pidns.ActorPID   `cbor:",omitempty"`
	Others []pidns.ActorPID `cbor:",omitempty"`
	// Slots are in order of number.
	Slots []Slot
}

// SecondTables numbers, from 1 on, the table of each thread that does not have that of its process's first.
func (s *State) SecondTables() map[pidns.ActorPID]int {
	numbers := map[pidns.ActorPID]int{}
	for i, t := range s.Tables {
		for _, tid := range append([]pidns.ActorPID{t.Thread}, t.Others...) {
			if tid != 0 {
				numbers[tid] = i + 1
			}
		}
	}
	return numbers
}

// A Slot is one descriptor.
type Slot struct {
	FD int
	// Desc is an index into State.Descs.
	Desc    int
	CloExec bool `cbor:",omitempty"`
	// Locks are the POSIX locks that the table took through this description.
	Locks []Lock `cbor:",omitempty"`
}

// A Kind is a kind of description. The values are part of the stored format.
type Kind int

// The kinds of description.
const (
	KindFile     Kind = 1 // also a directory, a plain device, or anything with a name that was opened with O_PATH
	KindPipe     Kind = 2
	KindSocket   Kind = 3
	KindTerminal Kind = 4
	KindEpoll    Kind = 5
	KindEventfd  Kind = 6
	KindTimerfd  Kind = 7
	KindSignalfd Kind = 8
	KindPidfd    Kind = 9
	KindInotify  Kind = 10
	KindQueue    Kind = 11 // a POSIX message queue
	KindHandle   Kind = 12
	KindRuleset  Kind = 13 // Landlock's
)

// A Desc is an open file description. Its Kind says which of the last fields apply.
type Desc struct {
	Kind Kind
	// Flags are the access mode and the status flags.
	Flags int   `cbor:",omitempty"`
	Pos   int64 `cbor:",omitempty"`
	// Owner says who is signalled about it, and how.
	Owner *Owner `cbor:",omitempty"`
	// Locks belong to the description: flock and OFD locks, and a lease.
	Locks []Lock `cbor:",omitempty"`
	// Denied has the rights that Landlock withheld when it was opened.
	Denied uint64 `cbor:",omitempty"`
	// Mapped says that mappings were made from it. They name it by its index plus one.
	Mapped bool  `cbor:",omitempty"`
	Node   *Node `cbor:",omitempty"`

	Cursor   *Cursor           `cbor:",omitempty"`
	MapsLine *MapsLine         `cbor:",omitempty"`
	Text     *TextPlace        `cbor:",omitempty"`
	File     fileref.ID        `cbor:",omitempty"`
	Pipe     *PipeEnd          `cbor:",omitempty"`
	Socket   uint64            `cbor:",omitempty"` // its inode in State.Sockets
	Terminal *TerminalEnd      `cbor:",omitempty"`
	Epoll    []Interest        `cbor:",omitempty"`
	Adders   []Adder           `cbor:",omitempty"`
	Eventfd  *Eventfd          `cbor:",omitempty"`
	Timerfd  *Timerfd          `cbor:",omitempty"`
	Signals  uint64            `cbor:",omitempty"` // a signalfd's mask
	Pid      pidns.ActorPID    `cbor:",omitempty"` // a pidfd's process; zero if it has been reaped
	Reaped   uint64            `cbor:",omitempty"` // and then, a number for that process
	Inotify  *Inotify          `cbor:",omitempty"`
	Handle   *Handle           `cbor:",omitempty"`
	Ruleset  *landlock.Ruleset `cbor:",omitempty"`
	Queue    fileref.Path      `cbor:",omitempty"`
}
