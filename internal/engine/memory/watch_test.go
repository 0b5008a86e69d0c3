package memory_test

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

func TestAWatchOnSharedMemoryMissesNoWrite(t *testing.T) {
	t.Parallel()
	const size = 160 << 20
	program := enginetest.CompileC(t, "testdata/sharer.c")
	// They run in turn, to bound the memory. The value says whether the pause is to hash little.
	for how, little := range map[string]bool{
		"plain": true, "segment": true, "partner": true, "pages out": true,
		"forks": false, "exits": false, "attaches": false, "duplicates": false, "punches": false, "discards": false, "writes": false, "grows": false,
	} {
		t.Run(how, func(t *testing.T) {
			a, out := start(t, memory.CopyAhead, program, how)
			out.Send("\n")
			out.Expect("ok\n")
			// A watch takes a stop, which a busy host can make fail.
			for began := time.Now(); a.Cut().Hashed > size/2 && little; {
				if time.Since(began) > enginetest.Timeout {
					t.Fatal("each pause hashes it all")
				}
			}
			a.Failover()
			out.Send("\n")
			out.ExpectCount("ok\n", 2)
		})
	}
}
