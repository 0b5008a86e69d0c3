package task

import (
	"fmt"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// A script is a batch of system calls, each with a name for its error and a use for its result.
type script struct {
	calls []tracee.Call
	notes []note
}

type note struct {
	name string
	try  func(tracee.Result) error // If nil, the call must succeed.
	get  func(uint64)              // May be nil.
}

func (s *script) add(n note, nr uintptr, args []any) {
	if s.calls == nil {
		s.calls, s.notes = make([]tracee.Call, 0, 20), make([]note, 0, 20)
	}
	s.calls, s.notes = append(s.calls, tracee.NewCall(nr, args...)), append(s.notes, n)
}

// try adds a call whose result, good or bad, goes to use.
func (s *script) try(name string, use func(tracee.Result) error, nr uintptr, args ...any) {
	s.add(note{name: name, try: use}, nr, args)
}

// get adds a call that must succeed, and then gives its value to use.
func (s *script) get(name string, use func(uint64), nr uintptr, args ...any) {
	s.add(note{name: name, get: use}, nr, args)
}

// do adds a call that must succeed.
func (s *script) do(name string, nr uintptr, args ...any) {
	s.add(note{name: name}, nr, args)
}

// last stands for the result of the call that was added last.
func (s *script) last() tracee.ResultOf { return tracee.ResultOf(len(s.calls) - 1) }

// run runs the calls in t and empties the script.
func (s *script) run(t *tracee.Thread) error {
	if len(s.calls) == 0 {
		return nil
	}
	defer func() { *s = script{} }()
	results, err := t.Batch(s.calls)
	for i, r := range results {
		n := s.notes[i]
		if n.try != nil {
			r.Err = n.try(r)
		}
		if r.Err != nil {
			return fmt.Errorf("%s of pid %d: %w", n.name, t.NSTid, r.Err)
		}
		if n.get != nil {
			n.get(r.Value)
		}
	}
	return err
}
