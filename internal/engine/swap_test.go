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

func needSwap(t *testing.T) {
	var machine unix.Sysinfo_t
	if must(t, unix.Sysinfo(&machine)); machine.Freeswap*uint64(machine.Unit) < 256<<20 {
		t.Skip("the machine has no swap")
	}
}

func TestACutOfPagesInSwapKillsNoActor(t *testing.T) {
	needSwap(t)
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

// The program pages 32 MiB out. It then checks them, or writes one page and discards another, as it is told.
const sleeper = `
import mmap, sys
m, want = mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE), bytearray(n % 255 + 1 for n in range(8192))
m[::4096] = want
m.madvise(21)
print("ready")
for n, order in enumerate(sys.stdin):
    if order == "check\n": print(m[::4096] == want); continue
    m[n << 20] = want[n << 8] = 77
    m.madvise(mmap.MADV_DONTNEED, (n << 20) + 4096, 4096); want[(n << 8) + 1] = 0
    print("changed")`

func TestCutsAndRestoresLeaveColdPagesInSwap(t *testing.T) {
	needSwap(t)
	a := enginetest.New(t)
	a.Swaps = true
	must(t, a.Sandbox.Cgroup().AllowSwap(true))
	out := a.Start("python3", "-uc", sleeper)
	out.Expect("ready\n")
	changes := 0
	expectCold := func(after string) {
		t.Helper()
		must(t, a.Tree.Loaded(t.Context()))
		if has, err := a.Sandbox.Cgroup().Resident(); err != nil || has.Swapped < 24<<20 {
			t.Errorf("after %s it has %+v, %v", after, has, err)
		}
		changes++
		out.Send("change\n")
		out.ExpectCount("changed\n", changes)
	}
	a.Cut()
	expectCold("its first cut")
	a.Move()
	expectCold("a move")
	a.Source = &enginetest.Slow{Store: a.Store}
	a.Move()
	expectCold("a move on demand")
	if a.Cut(); a.Written > 8<<20 {
		t.Errorf("the next cut has %d bytes", a.Written)
	}
	a.Move()
	out.Send("check\n")
	out.Expect("True\n")
}
