package engine_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/reseed"
)

// savedFlagPointers counts those that a cut's state knows of.
func savedFlagPointers(t *testing.T, state []byte) (n int) {
	var s struct{ FlagPointers map[int][]reseed.FlagPointer }
	must(t, cbor.Unmarshal(state, &s))
	for _, pointers := range s.FlagPointers {
		n += len(pointers)
	}
	return n
}

func TestARepeatedCutClearsOnlyAKnownGeneratorsFlag(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]string{"-O2": "0 1", "-Os -fno-plt": "0 1", "-O0 -DACCESSOR": "0 1", "-O2 -DACCESSOR -static": "0 1", "-DBORROWED": "1 1"} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/program", enginetest.CompileC(t, "testdata/fork_flag.c", strings.Fields(flags)...))
			out, said := a.Start("/app/program"), "ready\n"
			expect := func(line string) {
				said += line + "\n"
				out.Send("\n")
				out.Expect(said)
			}
			failOver := func() {
				a.Repeat = true
				a.Failover()
				a.Repeat = false
			}
			out.Expect(said)
			a.Cut() // The first knows nothing of its files, as one of an earlier release does.
			failOver()
			a.Move()
			expect(want)
			a.Move()
			expect("1 1")
			a.Cut()
			failOver()
			expect(want)
		})
	}
}

func TestARestoreNeedNotSearchForAGeneratorsFlag(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.StartC("testdata/fork_flag.c").Expect("ready\n")
	for began := time.Now(); savedFlagPointers(t, a.Cut().State) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no cut knows of the flag")
		}
	}
	a.Failover()
	if savedFlagPointers(t, a.Cut().State) != 1 {
		t.Error("a restore has forgotten the flag")
	}
}
