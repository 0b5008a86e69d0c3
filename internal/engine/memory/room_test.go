package memory_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// slowSteps only ends a test that hangs. These programs' steps take seconds, and ten times as long on a busy host.
const slowSteps = 10 * time.Minute

// startWasteful runs wasteful.c within a limit.
func startWasteful(t *testing.T, limit int64, args ...string) (*enginetest.Actor, *enginetest.Output) {
	a := enginetest.New(t)
	a.Install("/app/program", enginetest.CompileC(t, "testdata/wasteful.c"))
	a.Memory, a.Timeout = limit, slowSteps
	a.Move()
	out := a.Start(append([]string{"/app/program"}, args...)...)
	out.Expect("ready\n")
	return a, out
}

func expectNoKills(t *testing.T, a *enginetest.Actor) {
	t.Helper()
	kills, err := a.Sandbox.Cgroup().OOMKills()
	if check(t, err); kills > 0 {
		t.Fatalf("%d processes were killed for memory", kills)
	}
}

func extraMemory(t *testing.T, a *enginetest.Actor) int64 {
	t.Helper()
	has, err := a.Sandbox.Cgroup().Resident()
	check(t, err)
	return has.Extra
}

// weigh returns the MiB that the actor's processes have, with each shared page counted once.
func weigh(t *testing.T, a *enginetest.Actor) (sum uint64) {
	t.Helper()
	for _, pid := range processes(a) {
		proc, err := procfs.NewProc(int(pid))
		check(t, err)
		rollup, err := proc.ProcSMapsRollup()
		check(t, err)
		sum += rollup.Pss
	}
	return sum >> 20
}

func TestOrphansOfSeveralProcessesStayShared(t *testing.T) {
	t.Parallel()
	a, _ := startWasteful(t, 512<<20, "orphans")
	before := weigh(t, a)
	a.Move()
	if after, extra := weigh(t, a), extraMemory(t, a); after > before+8 || extra > 0 {
		t.Errorf("the actor needed %d MiB, and now has %d, and %d bytes beyond its limit", before, after, extra)
	}
}

// startDaemon runs daemons.c near its limit, until it has one orphan in those namespaces.
func startDaemon(t *testing.T, namespaces int) (*enginetest.Actor, *enginetest.Output) {
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	a := enginetest.New(t)
	a.Memory = 136 << 20
	a.Move()
	out := a.StartC("testdata/daemons.c", fmt.Sprint(unix.CLONE_NEWUSER|namespaces), "96")
	out.Send("\n")
	out.Expect("ready\n")
	return a, out
}

func TestAnOrphanInNamespacesOfItsOwnStaysShared(t *testing.T) {
	t.Parallel()
	a, out := startDaemon(t, unix.CLONE_NEWNET|unix.CLONE_NEWNS|unix.CLONE_NEWUTS|unix.CLONE_NEWIPC)
	before := weigh(t, a)
	a.Move()
	if after, extra := weigh(t, a), extraMemory(t, a); after > before+8 || extra > 0 {
		t.Errorf("the actor needed %d MiB, and now has %d, and %d bytes beyond its limit", before, after, extra)
	}
	out.Send(".")
	out.Succeed()
}

// Each program has 64 MiB at most that the kernel cannot take, and 48 more fit in its limit.
func TestARestoredActorHasTheRoomThatItHad(t *testing.T) {
	for _, args := range [][]string{{"freed"}, {"mixes", "4", "0"}} {
		t.Run(args[0], func(t *testing.T) {
			t.Parallel()
			const limit = 136 << 20
			a, out := startWasteful(t, limit, args...)
			a.Move()
			a.Move()
			a.Detach()
			var err error
			a.Sandbox, err = sandbox.Attach(a.SandboxDir())
			check(t, err)
			a.Attach()
			out.Send("48\n")
			out.Expect("filled\n")
			expectNoKills(t, a)
			a.Move()
			if expectNoKills(t, a); extraMemory(t, a) > limit {
				t.Errorf("its limit has more than doubled")
			}
		})
	}
}

func TestBuffersThatMovedBetweenManyForksStayShared(t *testing.T) {
	// One page stays behind at each move. It lies in the mapping of every version, and so gets a copy for each.
	for args, c := range map[string]struct {
		limit  int64
		frames int
	}{
		"moves 5": {224 << 20, 6*32<<8 + 1 + 5}, "shuffles 5": {224 << 20, 6*32<<8 + 1 + 5},
		"mixes 12 0": {112 << 20, (4*12+20)<<8 + 1}, "versions": {224 << 20, versionCount * versionSize / page.Size},
	} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			a, out := startWasteful(t, c.limit, strings.Fields(args)...)
			before := weigh(t, a)
			a.Move()
			const most = 8 << 20 // Each child has a few pages of its own, which count as copies if they are equal by chance.
			if expectNoKills(t, a); extraMemory(t, a) > most {
				t.Errorf("its limit has risen by %d KiB", extraMemory(t, a)>>10)
			}
			expectFrames(t, a, c.frames)
			if after := weigh(t, a); after > before+most>>20 {
				t.Errorf("it needed %d MiB, and now has %d", before, after)
			}
			out.Send("-1\n")
			out.Expect("right\n")
		})
	}
}

func TestForksWithJoinedBuffersAndManyMappingsAreRestored(t *testing.T) {
	t.Parallel()
	a, out := startWasteful(t, 176<<20, "mixes", "24", "30000")
	a.Cut()
	a.Failover()
	expectNoKills(t, a)
	out.Send("-1\n")
	out.Expect("right\n")
}

// These forks have no room for their buffers in parts, so each would get its own copies.
func TestACutWhoseRestoreWouldNotFitIsRefused(t *testing.T) {
	t.Parallel()
	a, out := startWasteful(t, 272<<20, "mixes", "32", "60000")
	_, err := a.TryCut(engine.CutOptions{}, true)
	if _, ok := errors.AsType[*tracee.UnsupportedError](err); !ok || !strings.Contains(err.Error(), "twice the memory limit") {
		t.Fatalf("the cut gave %v", err)
	}
	out.Send("-1\n")
	out.Expect("right\nsmall\n")
	a.Move()
	expectNoKills(t, a)
}

func TestAFamilyThatEndsJustAfterThePauseLeavesACutThatFits(t *testing.T) {
	a, out := startWasteful(t, 272<<20, "mixes", "32", "60000")
	memory.BeforeWeighing(t, sync.OnceFunc(func() {
		out.Send("-1\n")
		out.Expect("right\nsmall\n")
	}))
	a.Cut()
	a.Failover()
	expectNoKills(t, a)
}

func TestAFamilyThatKeepsEndingIsWeighedAsItsPauseFoundIt(t *testing.T) {
	a, out := startWasteful(t, 272<<20, "mixes", "32", "60000")
	families := 1
	memory.BeforeWeighing(t, func() {
		families++
		out.Send("-2\n")
		out.ExpectCount("ready\n", families)
	})
	if _, err := a.TryCut(engine.CutOptions{}, true); err == nil || !strings.Contains(err.Error(), "over twice the memory limit") {
		t.Fatalf("the cut gives %v", err)
	}
}

func TestAPoolThatKeepsChangingIsSaved(t *testing.T) {
	a, out := startWasteful(t, 128<<20, "pool")
	families := 1
	memory.BeforeWeighing(t, func() {
		families++
		out.Send("-2\n")
		out.ExpectCount("ready\n", families)
	})
	a.Cut()
	a.Failover()
	expectNoKills(t, a)
}

func TestForksThatShareManyTimesTheLimitAreSaved(t *testing.T) {
	t.Parallel()
	a, _ := startWasteful(t, 128<<20, "pool")
	a.Cut()
	a.Move()
	expectNoKills(t, a)
}

func TestARestoreThatTakesNoMoreMemoryAddsLittleToTheLimit(t *testing.T) {
	for _, what := range []string{"grows", "alike"} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			a, _ := startWasteful(t, 512<<20, what)
			const most = 40 << 20 // A restore allows 16 MiB for the kernel's count, which may be out the other way.
			if a.Move(); extraMemory(t, a) > most {
				t.Errorf("its limit has risen by %d MiB", extraMemory(t, a)>>20)
			}
		})
	}
}

func TestARaisedLimitEndsWithThePagesThatItWasFor(t *testing.T) {
	t.Parallel()
	a, out := startWasteful(t, 512<<20, "freed")
	a.Move()
	raised := extraMemory(t, a)
	out.Send("0\n")
	out.Expect("small\n")
	if a.Move(); extraMemory(t, a) >= raised/2 {
		t.Errorf("its limit had risen by %d MiB, and keeps %d", raised>>20, extraMemory(t, a)>>20)
	}
}

func TestForksThatShareVeryManyMappingsAreRestored(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.StartC("testdata/scattered.c").Serve()
}

// The addition cannot be tied to the pages that it was for, so it is reported whatever the actor spends it on.
func TestAnActorThatSpendsWhatARestoreAddsIsStillLimited(t *testing.T) {
	t.Parallel()
	const limit = 136 << 20
	a, out := startWasteful(t, limit, "freed")
	a.Move()
	added := extraMemory(t, a)
	out.Send("0\n")
	out.Expect("small\n")
	fills := func(size int64) bool {
		return a.Run("sh", "-c", fmt.Sprintf(`python3 -c 'b"x" * %d' && echo filled; true`, size)) == "filled\n"
	}
	if within, beyond := fills(150<<20), fills(limit+added); !within || beyond || added > limit || extraMemory(t, a) != added {
		t.Errorf("with %d MiB added, it fills 150 MiB: %v, and its whole limit: %v", added>>20, within, beyond)
	}
}
