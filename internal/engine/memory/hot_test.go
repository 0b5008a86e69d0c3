package memory_test

import (
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestAHotProgramTakesFewFaultsAndItsCutsNeedNoDisk(t *testing.T) {
	t.Parallel()
	const size = 128 << 20
	a := enginetest.New(t)
	out := a.Start("env", "GLIBC_TUNABLES=glibc.pthread.rseq=0", "python3", "-uc", `
import ctypes, sys
heap = ctypes.create_string_buffer(128 << 20)
for n, line in enumerate(sys.stdin):
    ctypes.memset(heap, n + 1, int(line))
    print("ok")`)
	writes := 0
	write := func(line string) (faults int64) {
		before, err := a.Sandbox.Cgroup().Resident()
		check(t, err)
		out.Send(line)
		writes++
		out.ExpectCount("ok\n", writes)
		after, err := a.Sandbox.Cgroup().Resident()
		check(t, err)
		return after.Faults - before.Faults
	}
	for range 3 {
		write(fmt.Sprintln(size))
		_, err := a.TryCut(engine.CutOptions{MayBeLong: true}, false)
		check(t, err)
		if _, disk := a.Stage.Usage(); disk > 0 {
			t.Errorf("the cut has spilled %d MiB", disk>>20)
		}
	}
	if faults := write(fmt.Sprintln(size)); faults > size/page.Size/2 {
		t.Errorf("rewriting its memory took %d faults", faults)
	}
	a.Move()
	a.Tree.Expect(func(space string) page.Ranges { return a.Store.Space(space).Present() })
	if faults := write(fmt.Sprintln(size)); faults > size/page.Size/2 {
		t.Errorf("rewriting its memory after a restore took %d faults", faults)
	}
	answer(t, a, "compare")
	write(fmt.Sprintln(size))
	a.Cut()
	write("5000\n") // Most likely no sentinel sees this.
	answer(t, a, "compare")
	answer(t, a, "small")
}
