package memory_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

func TestARepeatedCutClearsAGeneratorsFlagAndKeepsSecrets(t *testing.T) {
	t.Parallel()
	a, out := start(t, memory.Auto, enginetest.CompileC(t, "testdata/fork_flag.c"))
	out.Expect("ready\n")
	a.Move()
	out.Send("\n")
	out.Expect("1 1 1\n")
	a.Cut()
	a.Repeat = true
	a.Failover()
	a.Repeat = false
	a.Move()
	out.Send("\n")
	out.Expect("0 1 1\n")
}
