package sandbox

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/stet-run/stet/internal/base/statefile"
)

const noteFile = "note.json"

// LeaveNote keeps a value of the caller's, as JSON, for whoever attaches later. It goes with the sandbox.
func (s *Sandbox) LeaveNote(note any) error {
	return statefile.Save(filepath.Join(s.dir, noteFile), note)
}

// ReadNote returns what [Sandbox.LeaveNote] has kept, or the zero value.
func ReadNote[Note any](s *Sandbox) (Note, error) {
	note, err := statefile.Load[Note](filepath.Join(s.dir, noteFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return note, err
}
