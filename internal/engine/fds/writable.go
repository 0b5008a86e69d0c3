package fds

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Held is a named file that a process has open.
type Held struct {
	Path string
	// Pid is one of the processes that share the descriptor.
	Pid pidns.ActorPID
	FD  int
	// Writable says that it is open for reading and writing, and Locked that the process has a POSIX lock on it.
	Writable, Locked bool
}

// Held lists such files, given the files of the same cut.
func (s *State) Held(files *fileref.State) (list []Held) {
	for _, t := range s.Tables {
		for _, slot := range t.Slots {
			d := &s.Descs[slot.Desc]
			if d.Kind != KindFile || d.Flags&unix.O_ACCMODE == unix.O_WRONLY {
				continue
			}
			if f := files.Files[d.File-1]; f.Ghost == 0 && f.Shared == 0 {
				list = append(list, Held{string(f.Path), t.Pid, slot.FD, d.Flags&unix.O_ACCMODE == unix.O_RDWR, len(slot.Locks) > 0})
			}
		}
	}
	return list
}

// Copies lists the changed host files that are open, and have to keep their inode numbers.
func (s *State) Copies(files *fileref.State) (list []sandbox.Copy) {
	listed := map[fileref.ID]bool{}
	for _, d := range s.Descs {
		if d.Kind == KindFile && !listed[d.File] && files.Files[d.File-1].Number != 0 {
			f := files.Files[d.File-1]
			list, listed[d.File] = append(list, sandbox.Copy{Path: []byte(f.Path), Number: f.Number}), true
		}
	}
	return list
}

// CheckCopies refuses a cut that its files keep from being restored, or after which
// a locked file would have another inode number, for the reason of engine.Needs.CheckDevices.
func (s *State) CheckCopies(files *fileref.State) error {
	handles := 0
	for _, f := range files.Files {
		if f.NeedsHandle() {
			handles++
		}
	}
	if err := cmp.Or(checkCount(len(s.Descs), s.sockets+handles), s.checkLinks(files)); err != nil {
		return err
	}
	for _, c := range s.Copies(files) {
		if !c.CanKeep() && slices.ContainsFunc(s.Held(files), func(h Held) bool { return h.Path == string(c.Path) && h.Writable && h.Locked }) {
			return tracee.Unsupported("a POSIX lock on %q, a changed host file whose inode number cannot be kept", c.Path)
		}
	}
	return nil
}
