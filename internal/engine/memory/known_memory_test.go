//go:build known

package memory_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

// An actor near its limit would be killed for the difference.
func TestKnownARestoreNeedsMoreMemory(t *testing.T) {
	program := enginetest.CompileC(t, "testdata/known.c")
	for _, what := range []string{"freed", "orphans"} {
		t.Run(what, func(t *testing.T) {
			a, out := start(t, memory.Auto, program, what)
			out.Expect("ready\n")
			needs := func() int64 {
				a.Cut()
				has, err := a.Sandbox.Cgroup().Resident()
				check(t, err)
				return (has.Private - has.Freed) >> 20
			}
			before := needs()
			a.Failover()
			if after := needs(); after > before+20 { // The kernel's count lags.
				t.Errorf("the actor needed %d MiB, and now needs %d", before, after)
			}
		})
	}
}

// That takes 40 to 70 ms a GiB on four processors.
func TestKnownAPauseHashesAllSharedMemory(t *testing.T) {
	const size = 160 << 20
	program := enginetest.CompileC(t, "testdata/sharer.c")
	for name, how := range map[string]string{"memfd": "writes", "forks": "forks"} {
		t.Run(name, func(t *testing.T) {
			a, out := start(t, memory.CopyAhead, program, how)
			out.Send("\n")
			out.Expect("ok\n")
			if hashed := min(a.Cut().Hashed, a.Cut().Hashed, a.Cut().Hashed); hashed > size/2 {
				t.Errorf("each pause hashes %d MiB", hashed>>20)
			}
		})
	}
}
