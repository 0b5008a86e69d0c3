// Package script runs lists of system calls that must all succeed in a process
// that is being restored.
package script

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// A Script is a list of calls, each with the words that name it in an error.
// The zero value is empty.
type Script struct {
	calls  []tracee.Call
	labels []string
}

// Add appends a call, with arguments as for [tracee.NewCall], and returns a stand-in for its result.
func (s *Script) Add(label string, nr uintptr, args ...any) tracee.ResultOf {
	s.calls, s.labels = append(s.calls, tracee.NewCall(nr, args...)), append(s.labels, label)
	return tracee.ResultOf(len(s.calls) - 1)
}

// Run makes the calls in p and empties s. It returns their results, or the first error.
func (s *Script) Run(p *tracee.Process) ([]int, error) {
	calls, labels := s.calls, s.labels
	*s = Script{}
	if len(calls) == 0 {
		return nil, nil
	}
	results, err := p.Batch(calls)
	if err != nil {
		return nil, err
	}
	values := make([]int, len(results))
	for i, r := range results {
		if r.Err != nil {
			return nil, fmt.Errorf("%s: %w", labels[i], r.Err)
		}
		values[i] = int(r.Value)
	}
	return values, nil
}

// Close closes descriptors of p.
func Close(p *tracee.Process, fds []int) error {
	var s Script
	for _, fd := range fds {
		s.Add("close", unix.SYS_CLOSE, fd)
	}
	_, err := s.Run(p)
	return err
}

// Struct lays out v, whose fields have fixed sizes and leave no gaps, as an argument.
func Struct(v any) []byte {
	b, err := binary.Append(nil, binary.NativeEndian, v)
	if err != nil {
		panic(err)
	}
	return b
}

// Steps calls each step until one fails.
func Steps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// WithDoomed calls f while parent has a child with the id pid, or any free id if that is
// zero. Then it kills and reaps the child, so that whatever f opened of it is left dangling.
func WithDoomed(parent *tracee.Process, pid int, f func(pid int) error) error {
	child, err := parent.Threads[0].Clone(0, pid) // with no signal at its exit
	if err != nil {
		return fmt.Errorf("make a stand-in for a dead process: %w", err)
	}
	err = errors.Join(f(child.NSTid), child.Process.Kill())
	_, reaped := parent.Call(unix.SYS_WAIT4, child.NSTid, nil, unix.WALL, nil)
	return errors.Join(err, reaped)
}
