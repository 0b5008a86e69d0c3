package command

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// The past is a log of the requests whose commands have been dropped, and of those that [Set.Once] has served. It is saved with
// each cut, so it forgets a request exactly when a failover undoes the command.
const (
	pastName  = "past"
	pastSpace = "tape/past-commands"
	// pastLimit holds over 8,000 records: a request's hash, then an exit code.
	// One with a further byte, which earlier releases pass over, goes before that of a command that was killed after its input's end.
	pastLimit   = 256 << 10
	requestSize = 16
	// exitKilled stands for a command that was removed while it ran.
	exitKilled = 137
)

// A RanError says that the command of a request has run, and that its output is no longer kept.
type RanError struct {
	Exit int
	// KilledLate says that it was killed or removed after the end of its input.
	KilledLate bool
}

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

func (s *Set) pastLog() *outlog.Log {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.past
}

func (s *Set) openPastLocked() (err error) {
	if s.past == nil {
		s.past, err = s.openLog(pastName, pastSpace, pastLimit)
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
	return s.pastLog().Load(ctx, saved)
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
	past := s.pastLog()
	if past == nil {
		return nil, nil
	}
	return nil, past.Follow(context.Background(), 0, false, findPast(request))
}

// findPast returns what ends a reading of the past with a [*RanError] at that request.
func findPast(request []byte) func(outlog.Record) error {
	return func(r outlog.Record) error {
		if exit, ok := bytes.CutPrefix(r.Data, request); ok && len(exit) > 0 {
			return &RanError{Exit: int(exit[0]), KilledLate: len(exit) > 1}
		}
		return nil
	}
}

func hashOnce(request string) []byte { return hashRequest("once " + request) }

// Once calls do, unless it has succeeded for that request before. An empty request is always new.
func (s *Set) Once(request string, do func() error) error {
	if request == "" {
		return do()
	}
	s.serving.Lock()
	defer s.serving.Unlock()
	hash := hashOnce(request)
	if done, err := s.inPast(hash); done || err != nil {
		return err
	}
	if err := do(); err != nil {
		return err
	}
	if done, _ := s.inPast(hash); done { // A signal makes its own record. A second one does no harm.
		return nil
	}
	return s.record(hash)
}

func (s *Set) inPast(hash []byte) (bool, error) {
	_, err := s.repeated(hash)
	if _, found := errors.AsType[*RanError](err); found {
		return true, nil
	}
	return false, err
}

func (s *Set) record(hash []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed { // The file may be the next instance's.
		return nil
	}
	return s.recordLocked(hash, 0)
}

// rememberLocked adds a command that is being dropped to the past.
func (s *Set) rememberLocked(c *Command) error {
	if c.Request == nil || c.unborn.Load() {
		return nil
	}
	c.mu.Lock()
	exit, fed := *cmp.Or(c.now.Exit, new(exitKilled)), c.now.InputEnded
	c.mu.Unlock()
	if exit == exitKilled && fed {
		if err := s.recordLocked(c.Request, exitKilled, 1); err != nil {
			return err
		}
	}
	return s.recordLocked(c.Request, byte(exit))
}

func (s *Set) recordLocked(request []byte, outcome ...byte) error {
	if err := s.openPastLocked(); err != nil {
		return err
	}
	return s.past.Append(outlog.System, append(bytes.Clone(request), outcome...))
}
