// Package script runs lists of system calls in a stopped process, and names the
// first one that fails.
package script

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A Script is a list of calls, each with the words that name it in an error.
// The zero value is empty.
type Script struct {
	calls []inject.Call
	notes []note
}

type note struct {
	label string
	try   func(inject.Result) error
	get   func(uint64)
}

// A Target is a [tracee.Process] or a [tracee.Thread].
type Target interface {
	Batch([]inject.Call) ([]inject.Result, error)
}

func (s *Script) add(n note, nr uintptr, args []any) inject.ResultOf {
	if s.calls == nil {
		s.calls, s.notes = make([]inject.Call, 0, 20), make([]note, 0, 20)
	}
	s.calls, s.notes = append(s.calls, inject.NewCall(nr, args...)), append(s.notes, n)
	return inject.ResultOf(len(s.calls) - 1)
}

// Add appends a call that must succeed, with arguments as for [tracee.NewCall], and
// returns a stand-in for its result.
func (s *Script) Add(label string, nr uintptr, args ...any) inject.ResultOf {
	return s.add(note{label: label}, nr, args)
}

// Get is like Add, and has Run pass the call's value to use.
func (s *Script) Get(label string, use func(uint64), nr uintptr, args ...any) {
	s.add(note{label: label, get: use}, nr, args)
}

// Try appends a call whose result, good or bad, goes to judge. Only judge's error fails the run.
func (s *Script) Try(label string, judge func(inject.Result) error, nr uintptr, args ...any) {
	s.add(note{label: label, try: judge}, nr, args)
}

// Len returns the number of calls.
func (s *Script) Len() int { return len(s.calls) }

// Run makes the calls in target and empties s. It returns their results, or the first error.
func (s *Script) Run(target Target) ([]int, error) {
	calls, notes := s.calls, s.notes
	*s = Script{}
	if len(calls) == 0 {
		return nil, nil
	}
	results, err := target.Batch(calls)
	if err != nil {
		return nil, err
	}
	return judge(notes, results)
}

// Query returns the script as a query that calls then if it succeeds.
func (s *Script) Query(then func() error) tracee.Query {
	return tracee.Query{Calls: s.calls, Then: func(results []inject.Result) error {
		if _, err := judge(s.notes, results); err != nil {
			return err
		}
		return then()
	}}
}

func judge(notes []note, results []inject.Result) ([]int, error) {
	values := make([]int, len(results))
	for i, r := range results {
		if notes[i].try != nil {
			r.Err = notes[i].try(r)
		}
		if r.Err != nil {
			return nil, fmt.Errorf("%s: %w", notes[i].label, r.Err)
		}
		if notes[i].get != nil {
			notes[i].get(r.Value)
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
func WithDoomed(parent *tracee.Process, pid pidns.ActorPID, f func(pid pidns.ActorPID) error) error {
	child, err := parent.Threads[0].Clone(0, pid) // with no signal at its exit
	if err != nil {
		return fmt.Errorf("make a stand-in for a dead process: %w", err)
	}
	err = errors.Join(f(child.NSTid), child.Process.Kill())
	_, reaped := parent.Call(unix.SYS_WAIT4, child.NSTid, nil, unix.WALL, nil)
	return errors.Join(err, reaped)
}

// Pass moves descriptors from one process to another, and returns their numbers there.
func Pass(from, to *tracee.Process, numbers []int) ([]int, error) {
	var own []int
	defer func() {
		for _, fd := range own {
			unix.Close(fd)
		}
	}()
	for _, number := range numbers {
		fd, err := from.TakeFD(number)
		if err != nil {
			return nil, err
		}
		own = append(own, fd)
	}
	if err := Close(from, numbers); err != nil {
		return nil, err
	}
	return to.GiveFDs(own)
}
