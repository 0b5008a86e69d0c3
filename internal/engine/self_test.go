package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestProcessorTimeNeverGoesBack(t *testing.T) {
	t.Parallel()
	needKernel(t)
	enginetest.RunC(t, "testdata/usage.c")
}

func TestStartTimesOutlastARestartOfTheWorker(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.Start("sh", "-c", `while read -r _; do echo "at $(cut -d' ' -f22 /proc/$$/stat)."; done`)
	out.Send("\n")
	out.Expect(".\n")
	first := out.String()
	for i, step := range []func(){a.Move, func() { a.Detach(); a.Attach() }, a.Move} {
		step()
		out.Send("\n")
		out.ExpectCount(first, i+2)
	}
}
