//go:build known

package memory_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

// The addition is not tied to the pages that it was for, so it outlasts them.
func TestKnownAnActorCanSpendWhatARestoreAddsToItsLimit(t *testing.T) {
	const limit = 136 << 20
	a, out := startWasteful(t, limit, "freed")
	a.Move()
	out.Send("0\n")
	out.Expect("small\n")
	if a.Run("sh", "-c", "python3 -c 'b\"x\" * (150 << 20)' && echo filled; true") == "filled\n" {
		t.Errorf("it has filled 150 MiB with new pages, under a limit of %d", limit>>20)
	}
}

// The first orphan's copy takes the room that the second's would need.
func TestKnownAChildWithoutRoomForACopyForgetsItsExec(t *testing.T) {
	a, out := startDaemon(t, unix.CLONE_NEWPID)
	a.Move()
	out.Send("\n")
	out.ExpectCount("ready\n", 2)
	a.Move()
	out.Send(".")
	out.Succeed()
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

// The cuts of version 4 have no list of the pages with frames, and lack the time namespace's offsets.
func TestKnownAClockReadingThatThePreviousReleaseSavedMixesTwoHosts(t *testing.T) {
	memory.WithUnknownVDSO(t)
	a := enginetest.New(t)
	a.Source = &enginetest.Slow{Store: a.Store}
	out := a.StartC("../testdata/interrupted_vdso.c")
	out.Expect("<<checkpoint>>")
	a.Hold()
	enginetest.Rewrite(a, "Memory", func(s *memory.State) { s.Frames = nil })
	enginetest.Rewrite(a, "ClockData", func(d **memory.ClockData) { *d = nil })
	a.Failover()
	out.Send("\n\n")
	out.Succeed()
}
