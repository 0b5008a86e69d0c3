package task

import (
	"fmt"
	"reflect"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// CrossCheck stops the sleepers of a group, captures it again with no memo, and returns an error if s differs. It is for tests.
func (s *State) CrossCheck(g *tracee.Group, files *fileref.Table, sb *sandbox.Sandbox) error {
	if err := g.CrossCheck(); err != nil {
		return err
	}
	full, err := Capture(g, files, sb, new(Memo))
	if err != nil {
		return err
	}
	full.Nest(files.Namespaces)
	for i, p := range s.Processes {
		got, want := *p, *full.Processes[i]
		for j, t := range got.Threads {
			thread, asked := *t, *want.Threads[j]
			if restart.SameCall(thread.Regs, asked.Regs) {
				asked.Regs = thread.Regs
			}
			asked.Pending = thread.Pending // Timers run on.
			if err := differ(thread.Tid, thread, asked); err != nil {
				return err
			}
		}
		want.Threads, want.Past, want.Pending, want.Intervals, want.Timers = got.Threads, got.Past, got.Pending, got.Intervals, got.Timers
		if err := differ(got.Pid, got, want); err != nil {
			return err
		}
	}
	return nil
}

// differ names the first field in which two structures differ.
func differ[T any](pid pidns.ActorPID, got, want T) error {
	for field, value := range reflect.ValueOf(got).Fields() {
		if a, b := value.Interface(), reflect.ValueOf(want).FieldByIndex(field.Index).Interface(); !reflect.DeepEqual(a, b) {
			return fmt.Errorf("cross-check: %s of pid %d is %+v, and when asked %+v", field.Name, pid, a, b)
		}
	}
	return nil
}
