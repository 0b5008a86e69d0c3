package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/stet-run/stet/internal/base/statefile"
)

// A Topic is what a note is about, and the name of its file.
type Topic string

// The topics.
const (
	ProcessorLimits Topic = "note.json"
	// releasedAlarms is left only by workers of an earlier release.
	releasedAlarms Topic = "alarms.json"
)

// LeaveNote keeps a value of the caller's, as JSON, for whoever attaches later. It goes with the sandbox.
func (s *Sandbox) LeaveNote(topic Topic, note any) error {
	return statefile.SaveUntilReboot(filepath.Join(s.dir, string(topic)), note)
}

// ReadNote returns what [Sandbox.LeaveNote] has kept, or the zero value.
func ReadNote[Note any](s *Sandbox, topic Topic) (Note, error) {
	note, err := statefile.Load[Note](filepath.Join(s.dir, string(topic)))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return note, err
}

func removeNotes(dir string) (err error) {
	for _, topic := range []Topic{ProcessorLimits, releasedAlarms} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, string(topic))))
	}
	return err
}
