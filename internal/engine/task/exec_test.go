package task_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/task"
)

func TestMain(m *testing.M) { enginetest.Main(m) }

func TestAChildOfAConfinedParentWithSeveralIdsRemembersItsExec(t *testing.T) {
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	t.Run("two without a mapping", func(t *testing.T) {
		if !task.ExecKeepsAmbient() {
			t.Skip("the kernel is too old")
		}
		enginetest.RunC(t, "../testdata/executed.c", "confined_ids")
	})
	task.WithOldExec(t)
	// Each story has the parent's real, effective, saved and file system ids, and then those that its user namespace maps.
	for _, story := range []string{"1234:1234", "1222:2", "1222:1", "2212:2", "1112:12", "1213:23"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			enginetest.RunC(t, "../testdata/executed_ids.c", story)
		})
	}
}

func TestAnOldKernelRestoresAChildWithTwoUnmappedIdsAsAFork(t *testing.T) {
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	task.WithOldExec(t)
	enginetest.RunC(t, "../testdata/executed.c", "confined_ids_forgets")
}
