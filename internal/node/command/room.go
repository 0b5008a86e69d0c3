package command

import "errors"

// An actor may run so many commands whatever room its worker has, so that it can always remove files.
const alwaysAllowed = 4

// ErrNoRoom means that the worker's disk could not keep another command's output.
var ErrNoRoom = errors.New("the worker's disk is too full for the output of another command")

// Disk returns the bytes that the logs hold, and those that they may yet take beyond the commands that are always allowed.
func (s *Set) Disk() (held, owed int64) {
	running := 0
	for _, c := range s.List() {
		size := min(c.journal.End(), journalLimit)
		held += size
		if _, exit := c.Status(); exit != nil {
			continue
		}
		if running++; running > alwaysAllowed {
			owed += journalLimit - size
		}
	}
	return held, owed
}

// checkRoom refuses a command that would be one more than so many running ones, unless its whole log fits.
func (s *Set) checkRoom(running int) error {
	if running >= alwaysAllowed && s.config.Room != nil && s.config.Room() < journalLimit {
		return ErrNoRoom
	}
	return nil
}
