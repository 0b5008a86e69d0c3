package task

import (
	"fmt"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// A script is a batch of system calls, each with a name for its error and a use for its result.
type script struct {
	calls []tracee.Call
	names []string
	uses  []func(tracee.Result) error
}

// try adds a call whose result, good or bad, goes to use.
func (s *script) try(name string, use func(tracee.Result) error, nr uintptr, args ...any) {
	s.calls = append(s.calls, tracee.NewCall(nr, args...))
	s.names = append(s.names, name)
	s.uses = append(s.uses, use)
}

// get adds a call that must succeed, and then gives its value to use.
func (s *script) get(name string, use func(uint64), nr uintptr, args ...any) {
	s.try(name, func(r tracee.Result) error {
		if r.Err == nil {
			use(r.Value)
		}
		return r.Err
	}, nr, args...)
}

// do adds a call that must succeed.
func (s *script) do(name string, nr uintptr, args ...any) {
	s.try(name, func(r tracee.Result) error { return r.Err }, nr, args...)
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
		if err := s.uses[i](r); err != nil {
			return fmt.Errorf("%s of pid %d: %w", s.names[i], t.NSTid, err)
		}
	}
	return err
}
