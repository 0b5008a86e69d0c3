package memory_test

import (
	"bytes"
	"debug/elf"
	"maps"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

func TestOnlyOneFormOfAClockReadingIsRepeated(t *testing.T) {
	const (
		check = "\x90\x48\x8b\x10\x45\x39\xc1\x75\xf8" // NOP; loop: MOV RDX, [RAX]; CMP R9D, R8D; JNE loop
		first = "\x48\x03\x11"                         // ADD RDX, [RCX]
		both  = first + "\x48\x03\x79\x08"             // ADD RDI, [RCX+8]
	)
	for name, c := range map[string]struct {
		code  string
		steps []uint64
	}{
		"in a row":                 {check + both, []uint64{4, 5, 7, 9, 12}},
		"behind a jump":            {check + "\xeb\x02\xf3\x90" + both, []uint64{4, 5, 7, 9, 13, 16}},
		"an address comes between": {check + "\x48\x01\xc8" + both, nil},
		"two bases":                {check + first + "\x48\x03\x78\x08", nil},
		"cut off":                  {check + first, nil},
		"empty":                    {},
	} {
		want := map[uint64]uint64{}
		for _, step := range c.steps {
			want[step] = 1
		}
		if got := memory.ClockRetries([]byte(c.code)); !maps.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

func TestAClockReadingOfAnUnknownFormIsFinishedWithTheOldData(t *testing.T) {
	memory.WithUnknownVDSO(t)
	for _, clock := range []int{unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_COARSE, unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_BOOTTIME} {
		for _, holder := range []string{"job", "handler"} {
			t.Run(strconv.Itoa(clock)+"/"+holder, func(t *testing.T) { interruptReadings(t, clock, holder, func(*memory.State) {}) })
		}
	}
}

func TestAClockReadingOfAnUnknownFormIsFinishedOnAnotherStack(t *testing.T) {
	memory.WithUnknownVDSO(t)
	for _, onDemand := range []bool{false, true} {
		a := enginetest.New(t)
		if a.Source = nil; onDemand {
			a.Source = &enginetest.Slow{Store: a.Store}
		}
		a.StartC("../testdata/interrupted_vdso.c").Serve()
	}
}

func TestAClockReadingIsFinishedOnAKernelWithAnotherVDSO(t *testing.T) {
	t.Parallel()
	const callTime = -1
	for _, clock := range []int{callTime, unix.CLOCK_REALTIME_COARSE, unix.CLOCK_MONOTONIC_COARSE, unix.CLOCK_MONOTONIC} {
		t.Run(strconv.Itoa(clock), func(t *testing.T) {
			t.Parallel()
			for _, holder := range []string{"job", "handler"} {
				interruptReadings(t, clock, holder, anotherVDSO)
			}
		})
	}
}

// interruptReadings restores a reading of a clock at each of its instructions, from a state that change has seen.
func interruptReadings(t *testing.T, clock int, holder string, change func(*memory.State)) {
	interrupt(t, change, "../testdata/stopped_vdso.c", strconv.Itoa(clock), holder)
}

func anotherVDSO(s *memory.State) { s.VDSO[elf.EI_PAD]++ }

func interrupt(t *testing.T, change func(*memory.State), source string, args ...string) {
	a := enginetest.New(t)
	out := a.StartC(source, args...)
	out.Expect("<<stopped>>")
	a.Cut()
	enginetest.Rewrite(a, "Memory", change)
	a.Failover()
	out.Send("\n")
	out.Succeed()
}

func TestACutInsideTheVDSOFitsAPatchedKernel(t *testing.T) {
	t.Parallel()
	if !memory.CallsOutliveVDSO() {
		t.Error("no other kernel could finish a call in this one's vDSO")
	}
	a := enginetest.New(t)
	out := a.StartC("../testdata/stopped_vdso.c", strconv.Itoa(unix.CLOCK_MONOTONIC))
	out.Expect("<<stopped>>")
	patched := engine.LocalCPU()
	patched.Build = "another"
	if missing := a.Cut().Needs.Missing(patched); missing != nil {
		t.Errorf("it lacks %q", missing)
	}
}

func TestAVDSOWithOtherNotesNeedsNoStandIn(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.Start("python3", "-uc", `
place = lambda: [line for line in open("/proc/self/maps") if "[vdso]" in line]
before = place()
input("ready")
assert place() == before`)
	out.Expect("ready")
	a.Hold()
	enginetest.Rewrite(a, "Memory", func(s *memory.State) {
		f, err := elf.NewFile(bytes.NewReader(s.VDSO))
		check(t, err)
		notes := f.Section(".note")
		s.VDSO[notes.Offset+notes.Size-1]++
	})
	a.Failover()
	out.Send("\n")
	out.Succeed()
}

func TestRandomBytesThatARestoreInterruptsAreRandom(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*memory.State){"same vDSO": func(*memory.State) {}, "another": anotherVDSO} {
		for _, holder := range []string{"job", "handler"} {
			t.Run(name+"/"+holder, func(t *testing.T) {
				t.Parallel()
				interrupt(t, change, "../testdata/stopped_random.c", holder)
			})
		}
	}
}
