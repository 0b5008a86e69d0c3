package engine_test

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The program fills 96 MiB, and pages them out or checks them as it is told.
const pager = `
import mmap, sys
m = mmap.mmap(-1, 96 << 20, mmap.MAP_PRIVATE)
for i in range(96): m.write(bytes([i + 1]) * (1 << 20))
print("ready")
for order in sys.stdin:
    if order == "out\n": m.madvise(21); print("out")
    else: print(all(m[i << 20:i + 1 << 20] == bytes([i + 1]) * (1 << 20) for i in range(96)))`

func TestACutOfPagesInSwapKillsNoActor(t *testing.T) {
	var machine unix.Sysinfo_t
	if must(t, unix.Sysinfo(&machine)); machine.Freeswap*uint64(machine.Unit) < 256<<20 {
		t.Skip("the machine has no swap")
	}
	a := enginetest.New(t)
	out := a.Start("python3", "-uc", pager)
	out.Expect("ready\n")
	group := a.Sandbox.Cgroup()
	must(t, group.Resize(128<<20))
	must(t, group.AllowSwap(true))
	out.Send("out\n")
	out.Expect("out\n")

	if group.Resize(64<<20) == nil { // Version 1 refuses that.
		if _, err := a.TryCut(engine.CutOptions{}, true); err == nil || !strings.Contains(err.Error(), "swap") {
			t.Errorf("the cut of an actor that is over its limit: %v", err)
		}
		must(t, group.Resize(128<<20))
	}
	a.Cut()
	out.Send("check\n")
	out.Expect("True\n")
	if kills, err := group.OOMKills(); kills != 0 || err != nil {
		t.Errorf("%d kills, %v", kills, err)
	}
	a.Move()
	out.Send("check\n")
	out.Expect("True\n")
}
