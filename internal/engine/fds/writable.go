package fds

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
)

// A Writable is a named file that is open for reading and writing.
type Writable struct {
	Path string
	// Locked says that a process has a POSIX lock on it.
	Locked bool
}

// Writable lists such files, given the files of the same cut.
func (s *State) Writable(files *fileref.State) (list []Writable) {
	for _, t := range s.Tables {
		for _, slot := range t.Slots {
			d := &s.Descs[slot.Desc]
			if d.Kind != KindFile || d.Flags&unix.O_ACCMODE != unix.O_RDWR {
				continue
			}
			if f := files.Files[d.File-1]; f.Ghost == 0 && f.Shared == 0 {
				list = append(list, Writable{string(f.Path), len(slot.Locks) > 0})
			}
		}
	}
	return slices.Compact(list)
}
