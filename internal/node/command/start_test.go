package command

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

// A corpse is a process that was killed before it ran.
type corpse struct{ script }

func (*corpse) Wait(context.Context) (int, error) { return exitKilled, nil }

func TestAStartIsRepeatedRightlyWhereverItsWorkerWasKilled(t *testing.T) {
	for name, try := range map[string]struct {
		left   func() []Process
		spawns bool
	}{
		"before the fork": {func() []Process { return nil }, true},
		"before it ran": {func() []Process {
			p := &corpse{script{writes: make(chan write)}}
			close(p.writes)
			return []Process{p}
		}, true},
		"once it ran": {func() []Process { return []Process{&script{}} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, spec := t.TempDir(), Spec{ID: "s", Args: []string{"x"}, Request: "r", Background: true}
				killed, err := sleepers(t.Context(), t, dir).announce(spec)
				if err != nil {
					t.Fatal(err)
				}
				killed.journal.Close()
				set := sleepers(t.Context(), t, dir)
				if err := errors.Join(set.Recover(), set.Adopt(try.left())); err != nil {
					t.Fatal(err)
				}
				c, err := set.Start(spec)
				if err != nil {
					t.Fatal(err)
				}
				_, spawned := c.process.(*sleeper)
				if _, exit := c.Status(); spawned != try.spawns || exit != nil || !c.Background || c.Request == nil || c.Pid == 0 {
					t.Errorf("spawned: %v, with exit %v and %+v", spawned, exit, c.Info)
				}
			})
		})
	}
}
