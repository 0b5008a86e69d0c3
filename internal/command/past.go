package command

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"github.com/stet-run/stet/internal/page"
	"github.com/stet-run/stet/internal/tape"
)

// The past is a tape of the requests whose commands have been dropped. It is saved with
// each cut, so it forgets a request exactly when a failover undoes the command.
const (
	pastName  = "past"
	pastSpace = "tape/past-commands"
	// pastLimit holds over 4,000 records: a request's hash, then an exit code.
	pastLimit   = 192 << 10
	requestSize = 16
	// exitKilled stands for a command that was removed while it ran.
	exitKilled = 137
)

// A RanError says that the command of a request has run, and that its output is no longer kept.
type RanError struct{ Exit int }

func (e *RanError) Error() string {
	return fmt.Sprintf("the command of this request id has ended with code %d, and its output is no longer kept", e.Exit)
}

// hashRequest returns nil for no request.
func hashRequest(id string) []byte {
	if id == "" {
		return nil
	}
	sum := sha256.Sum256([]byte(id))
	return sum[:requestSize]
}

func (s *Set) pastTape() *tape.Tape {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.past
}

func (s *Set) openPastLocked() (err error) {
	if s.past == nil {
		s.past, err = tape.Open(filepath.Join(s.config.Dir, pastName), pastLimit)
	}
	return err
}

// loadPast opens the past, and fills it from saved if that is not nil.
func (s *Set) loadPast(ctx context.Context, saved page.Space) error {
	s.mu.Lock()
	err := s.openPastLocked()
	s.mu.Unlock()
	if err != nil || saved == nil {
		return err
	}
	return s.pastTape().Load(ctx, saved)
}

// repeated returns the command that a request has started, or a [*RanError], or neither.
func (s *Set) repeated(request []byte) (*Command, error) {
	if request == nil {
		return nil, nil
	}
	for _, c := range s.List() {
		if bytes.Equal(c.Request, request) {
			return c, nil
		}
	}
	past := s.pastTape()
	if past == nil {
		return nil, nil
	}
	return nil, past.Follow(context.Background(), 0, false, func(r tape.Record) error {
		if exit, ok := bytes.CutPrefix(r.Data, request); ok && len(exit) == 1 {
			return &RanError{int(exit[0])}
		}
		return nil
	})
}

// rememberLocked adds a command that is being dropped to the past.
func (s *Set) rememberLocked(c *Command) error {
	if c.Request == nil {
		return nil
	}
	if err := s.openPastLocked(); err != nil {
		return err
	}
	code := exitKilled
	if _, exit := c.Status(); exit != nil {
		code = *exit
	}
	return s.past.Append(tape.System, append(bytes.Clone(c.Request), byte(code)))
}
