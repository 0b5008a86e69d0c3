package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestAnActorAtItsLimitOfTasksIsRestored(t *testing.T) {
	t.Parallel()
	for _, what := range []string{"timer", "orphan", "daemon"} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Tasks = 16
			a.StartC("testdata/no_task_left.c", what).Serve()
		})
	}
}
