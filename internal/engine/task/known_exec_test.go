//go:build known

package task_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/task"
)

func TestKnownAnOldKernelForgetsTheExecOfAChildWithTwoUnmappedIds(t *testing.T) {
	task.WithOldExec(t)
	enginetest.RunC(t, "../testdata/executed.c", "confined_ids")
}
