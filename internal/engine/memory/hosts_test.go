package memory_test

import (
	"bytes"
	"debug/elf"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

func TestProgramFromAKernelWithAnotherVDSO(t *testing.T) {
	t.Parallel()
	image := enginetest.CompileC(t, "testdata/foreign_vdso.c", "-shared", "-nostdlib", "-s", "-falign-functions=16", "-Wl,-z,noseparate-code,-z,norelro")
	file, err := elf.NewFile(bytes.NewReader(image))
	check(t, err)
	symbols, err := file.DynamicSymbols()
	check(t, err)
	var offsets []string
	for _, name := range strings.Fields("clock_gettime time gettimeofday getcpu getrandom") {
		offsets = append(offsets, fmt.Sprint(symbols[slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_"+name })].Value))
	}
	a, out := start(t, memory.Auto, enginetest.CompileC(t, "testdata/traveller.c"), offsets...)
	out.Expect("ok\n")
	a.Hold()
	// That kernel has a smaller image, and one page of data before it.
	enginetest.Rewrite(a, "Memory", func(s *memory.State) {
		s.VDSO = image
		as := &s.Spaces[0]
		as.Mappings = slices.DeleteFunc(as.Mappings, func(m memory.Mapping) bool { return strings.HasPrefix(m.Name, "[vvar") })
		i := slices.IndexFunc(as.Mappings, func(m memory.Mapping) bool { return m.Name == "[vdso]" })
		code := &as.Mappings[i]
		code.End = code.Start + page.Ceil(uint64(len(image)))
		as.Mappings = slices.Insert(as.Mappings, i, memory.Mapping{Start: code.Start - page.Size, End: code.Start, Kind: memory.Special, Prot: 1, Name: "[vvar]"})
	})
	for n := range 3 {
		a.Failover()
		out.Send("\n")
		out.ExpectCount("ok\n", n+2)
		a.Cut()
	}
}

func TestClocksFromAHostWithMoreUptime(t *testing.T) {
	t.Parallel()
	const uptime = 1000 * 24 * time.Hour
	const script = `exec python3 -c 'import sys,time; sys.stdin.read(int(sys.argv[1])); print(int(min(time.monotonic(), time.clock_gettime(time.CLOCK_BOOTTIME))))' $0`
	a := enginetest.New(t)
	old := a.Start("sh", "-c", script, "1")
	a.Hold()
	for _, clock := range []string{"Monotonic", "Boottime"} {
		enginetest.Rewrite(a, clock, func(d *time.Duration) { *d = uptime })
	}
	a.Failover()
	old.Send("\n")
	last := int(uptime.Seconds())
	for _, start := range []func() *enginetest.Output{
		func() *enginetest.Output { return old },
		func() *enginetest.Output { return a.Start("sh", "-c", script, "0") },
	} {
		out := start()
		out.Expect("\n")
		now, err := strconv.Atoi(strings.TrimSpace(out.String()))
		if check(t, err); now < last || now > last+600 {
			t.Errorf("the clocks read %d s after %d s", now, last)
		}
		last = now
	}
}

func TestCopiesOfOneCutDrawDifferentRandomNumbers(t *testing.T) {
	t.Parallel()
	a, out := start(t, memory.Auto, enginetest.CompileC(t, "testdata/dice.c"))
	out.Expect("ready\n")
	a.Cut()
	seen := map[string]bool{}
	for range 10 {
		a.Failover()
		out.Send("\n")
		out.ExpectCount("\n", 2)
		seen[out.String()] = true
	}
	if len(seen) != 10 {
		t.Errorf("ten copies drew %v", seen)
	}
}

func TestOnlyAnActorWithGuardRegionsNeedsAKernelThatHasThem(t *testing.T) {
	t.Parallel()
	if !memory.HasGuards() {
		t.Skip("this kernel has none")
	}
	older := engine.LocalCPU()
	older.VDSO = slices.DeleteFunc(slices.Clone(older.VDSO), func(name string) bool { return name == "MADV_GUARD_INSTALL" })
	a := enginetest.New(t)
	out := a.Start("python3", "-uc", "import mmap; m = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE); input('1'); m.madvise(102); input('2')")
	for n := range 2 {
		out.Expect(fmt.Sprint(n + 1))
		if missing := a.Cut().Needs.Missing(older); len(missing) != n {
			t.Errorf("with %d guard regions, an older kernel lacks %q", n, missing)
		}
		out.Send("\n")
	}
}

// Each change makes a state look like that of a host which grants more than this one.
func TestWhatAHostCannotGrantFailsNoRestore(t *testing.T) {
	for name, change := range map[string]func(*memory.AddressSpace){
		"locks": func(as *memory.AddressSpace) {
			as.Settings.LockFuture = unix.MCL_FUTURE
			for i := range as.Mappings {
				as.Mappings[i].Flags |= memory.Locked
			}
		},
		"huge pages": func(as *memory.AddressSpace) { as.Settings.THPDisable = 1 | 1<<20 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, out := start(t, memory.Auto, enginetest.CompileC(t, "testdata/wasteful.c"), "moves", "0")
			out.Expect("ready\n")
			a.Hold()
			enginetest.Rewrite(a, "Memory", func(s *memory.State) {
				for i := range s.Spaces {
					change(&s.Spaces[i])
				}
			})
			a.Failover()
			out.Send("16\n")
			out.Expect("filled\n")
		})
	}
}
