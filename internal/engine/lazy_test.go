package engine_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/stage"
)

// settleTime is how long a test watches for what must not happen.
const settleTime = 100 * time.Millisecond

// startLazy restores a story of lazy.c from a store that sends only what is asked for, and lets it begin.
func startLazy(t *testing.T, story string, prepare func(*enginetest.Slow)) (*enginetest.Actor, *enginetest.Output) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/lazy.c", story)
	out.Expect("<<ready>>")
	a.Source = &enginetest.Slow{Store: a.Store, Delay: time.Hour}
	a.Hold()
	must(t, a.TryRestore())
	prepare(a.Source)
	must(t, a.Tree.Resume())
	out.Send("\n")
	return a, out
}

func stuck(s *enginetest.Slow) { s.Stuck.Store(true) }

func finishLazy(out *enginetest.Output) {
	out.Expect("<<done>>")
	out.Send("\n")
	out.Succeed()
}

func TestAFaultBringsItsWholeBundle(t *testing.T) {
	a, out := startLazy(t, "discard", func(s *enginetest.Slow) { stuck(s); s.Bundled.Store(true) })
	if out.Expect("<<early>>"); a.Source.Bundles.Load() == 0 {
		t.Error("each fault loaded only its own page")
	}
	a.Source.Stuck.Store(false)
}

func TestWhatIsDiscardedDuringALoadStaysZeros(t *testing.T) {
	a, out := startLazy(t, "discard", stuck)
	out.Expect("<<early>>")
	// A cut waits for the load, and then holds only what has changed.
	ctx, cancel := context.WithTimeout(t.Context(), settleTime)
	defer cancel()
	if _, err := a.Tree.Cut(ctx, engine.CutOptions{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a cut with memory missing: %v", err)
	}
	a.Source.Stuck.Store(false)
	if a.Cut(); a.Written > 2<<20 {
		t.Errorf("the first cut wrote %d bytes", a.Written)
	}
	for n := range 2 {
		out.Send("\n")
		out.ExpectCount("<<checkpoint>>", n+1)
		a.Move()
	}
	out.Send("\n")
	finishLazy(out)
}

// A child of the worker has copies of its descriptors until a moment after it has executed its program.
func TestACopyOfTheLoadersDescriptorCostsNoFullCut(t *testing.T) {
	a, out := startLazy(t, "discard", stuck)
	out.Expect("<<early>>")
	init, err := unix.PidfdOpen(int(a.Sandbox.Pid()), 0)
	must(t, err)
	defer unix.Close(init)
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", a.Sandbox.Pid()))
	link := links[slices.IndexFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		return strings.HasSuffix(target, ":[userfaultfd]")
	})]
	number, _ := strconv.Atoi(filepath.Base(link))
	copied, err := unix.PidfdGetfd(init, number, 0)
	must(t, err)
	a.Source.Stuck.Store(false)
	must(t, errors.Join(a.Tree.Loaded(t.Context()), unix.Close(copied)))
	if a.Cut(); a.Written > 2<<20 {
		t.Errorf("the first cut wrote %d bytes", a.Written)
	}
}

func TestStopsThatFailAtTheEndOfALoadCostNoFullCut(t *testing.T) {
	a, out := startLazy(t, "unstoppable", stuck)
	out.Expect("forking\n")
	a.Source.Stuck.Store(false)
	out.Expect("<<stoppable>>")
	if a.Cut(); a.Written > 2<<20 {
		t.Errorf("the first cut wrote %d bytes", a.Written)
	}
}

func TestAForkWaitsForTheLoad(t *testing.T) {
	a, out := startLazy(t, "forks", stuck)
	out.Expect("forking\n")
	if time.Sleep(settleTime); !strings.HasSuffix(out.String(), "forking\n") {
		t.Fatalf("with memory missing: %s", out)
	}
	a.Source.Stuck.Store(false)
	finishLazy(out)
}

func TestMemoryThatMovesDuringALoadIsSavedWhereItIs(t *testing.T) {
	a, out := startLazy(t, "remap", func(*enginetest.Slow) {})
	out.Expect("<<checkpoint>>")
	a.Move()
	out.Send("\n")
	finishLazy(out)
}

func TestAMappingThatGrowsAtTheEndOfALoadStaysWhole(t *testing.T) {
	a, out := startLazy(t, "grow", func(*enginetest.Slow) {})
	out.Expect("<<grown>>")
	must(t, a.Tree.Loaded(t.Context()))
	out.Send("\n")
	finishLazy(out)
}

func TestAProgramReadsItselfThroughProcDuringALoad(t *testing.T) {
	_, out := startLazy(t, "peek", func(*enginetest.Slow) {})
	finishLazy(out)
}

func TestAnIgnoredSignalShortensNoWriteDuringALoad(t *testing.T) { signalDuringALoad(t, "ignored") }

func TestAnIgnoredSignalFailsNoWaitDuringALoad(t *testing.T) { signalDuringALoad(t, "stolen") }

func TestAnIgnoredSignalThatASiblingTakesShortensNoWriteDuringALoad(t *testing.T) {
	signalDuringALoad(t, "writers")
}

func TestAWriteThatALoadCutsShortDoesNotGoOnWithAnotherFile(t *testing.T) {
	signalDuringALoad(t, "replaced")
}

func TestAWriteToAReplacedNumberReturnsItsTrueCountDuringALoad(t *testing.T) {
	signalDuringALoad(t, "renumbered")
}

func TestAnIgnoredSignalMakesNoSleeperMeetItsFilterDuringALoad(t *testing.T) {
	signalDuringALoad(t, "filtered")
}

func TestAnIgnoredSignalIsDroppedOnceAThreadGoesOnFromALoad(t *testing.T) {
	signalDuringALoad(t, "overtaking")
}

// The signals begin when a thread that makes no calls is seen to stop, which is just before all are let go.
func TestAnIgnoredSignalFailsNoWaitAtTheEndOfALoad(t *testing.T) {
	t.Parallel()
	for round := range 8 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			a, out := startLazy(t, "last_moment", stuck)
			out.Expect("<<waiting>>")
			pids, tids := tracee.Walk(a.Sandbox.Pid())
			ctx, cancel := context.WithCancel(t.Context())
			var storm sync.WaitGroup
			storm.Go(func() {
				a.Source.Stuck.Store(false)
				for status := (hostproc.Status{}); ctx.Err() == nil && status.State != 't'; {
					status, _ = hostproc.ReadStatus(tids[2])
				}
				for ctx.Err() == nil && unix.Kill(int(pids[1]), unix.SIGWINCH) == nil {
				}
			})
			err := a.Tree.Loaded(ctx)
			cancel()
			storm.Wait()
			must(t, err)
			out.Send("\n")
			finishLazy(out)
		})
	}
}

func signalDuringALoad(t *testing.T, story string) {
	a, out := startLazy(t, story, stuck)
	out.Expect("<<signalled>>")
	time.Sleep(settleTime)
	a.Source.Stuck.Store(false)
	must(t, a.Tree.Loaded(t.Context()))
	out.Send("\n")
	finishLazy(out)
}

func TestALoadWaitsThroughAnOutage(t *testing.T) {
	a, out := startLazy(t, "sweep", func(s *enginetest.Slow) { s.Down.Store(true) })
	if time.Sleep(settleTime); strings.Contains(out.String(), "read\n") || out.Exited() {
		t.Fatalf("with the store down: %s", out)
	}
	a.Source.Down.Store(false)
	finishLazy(out)
}

func TestALoadThatCannotEndFailsEveryCutAndShowsNoZeros(t *testing.T) {
	a, out := startLazy(t, "forks", stuck)
	out.Expect("forking\n")
	a.Source.Damaged.Store(true)
	a.Source.Stuck.Store(false)
	if _, err := a.Tree.Cut(t.Context(), engine.CutOptions{}); !errors.Is(err, enginetest.ErrDamaged) {
		t.Fatalf("cut: %v", err)
	}
	if time.Sleep(settleTime); !strings.HasSuffix(out.String(), "forking\n") || out.Exited() {
		t.Fatalf("the program has gone on: %s", out)
	}
}

// The engine lets go just as it skips the call, which has waited for the pages that it discards.
func TestALoadThatIsGivenUpFailsNoCall(t *testing.T) {
	a, out := startLazy(t, "discard_all", stuck)
	out.Expect("discarding\n")
	time.Sleep(settleTime)
	a.Detach()
	time.Sleep(settleTime)
	if unread(t, a.Sandbox.Pid()) != 0 || !strings.HasSuffix(out.String(), "discarding\n") {
		t.Errorf("the program has seen its call fail: %s", out)
	}
}

func TestALoadEndsWhileTheEngineWaitsForAPage(t *testing.T) {
	for _, end := range []string{"killed", "damaged"} {
		t.Run(end, func(t *testing.T) {
			a, out := startLazy(t, "open_missing", stuck)
			out.Expect("<<opening>>")
			a.Source.Down.Store(true)
			out.Send("\n")
			if time.Sleep(settleTime); end == "damaged" {
				a.Source.Damaged.Store(true)
				a.Source.Down.Store(false)
				if err := a.Tree.Loaded(t.Context()); !errors.Is(err, enginetest.ErrDamaged) {
					t.Errorf("the load has ended with %v", err)
				}
			}
			must(t, a.Sandbox.Kill())
			if a.Detach(); strings.Contains(out.String(), "opened") {
				t.Errorf("the program has gone on: %s", out)
			}
		})
	}
}

// A restoral is what the process that serves pages is told.
type restoral struct {
	Sandbox, Dir string
	State        []byte
	Store        *enginetest.Store
}

func init() { reexec.Register("restorer", restorer) }

// restorer restores a story on demand, copies its output, and serves its faults until it is killed.
func restorer() {
	var r restoral
	if err := json.NewDecoder(os.Stdin).Decode(&r); err != nil {
		log.Fatal(err)
	}
	sb, sandboxErr := sandbox.Attach(r.Sandbox)
	st, stageErr := stage.Open(r.Dir, stage.NewBudget(1<<30))
	cache, cacheErr := fileref.OpenCache(r.Dir, nil)
	if err := errors.Join(sandboxErr, stageErr, cacheErr); err != nil {
		log.Fatal(err)
	}
	tree, err := engine.Attach(engine.Config{Sandbox: sb, Stage: st, HostFiles: cache})
	if err != nil {
		log.Fatal(err)
	}
	ctx, source := context.Background(), &enginetest.Slow{Store: r.Store, Each: time.Millisecond}
	stuck(source)
	if err := tree.RestoreOnDemand(ctx, r.State, source, &engine.Demand{Passing: func(error) bool { return false }, Ended: func(error) {}}); err != nil {
		log.Fatal(err)
	}
	session := tree.Sessions()[0]
	resumeErr := tree.Resume()
	_, inputErr := session.WriteInput(ctx, []byte("\n"))
	log.Fatal(resumeErr, inputErr, session.Copy(ctx, os.Stdout, os.Stdout))
}

func TestTheDeathOfWhoeverServesPagesGivesNoWrongByte(t *testing.T) {
	for _, story := range []string{"forks", "sweep"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			out := a.StartC("testdata/lazy.c", story)
			out.Expect("<<ready>>")
			a.Hold()
			a.Reboot()
			a.Detach()
			input, err := json.Marshal(restoral{a.SandboxDir(), t.TempDir(), a.Last.State, a.Store})
			must(t, err)
			cmd := reexec.Command("restorer")
			cmd.SysProcAttr, cmd.Stdin, cmd.Stderr = nil, strings.NewReader(string(input)), os.Stderr
			stdout, err := cmd.StdoutPipe()
			must(t, errors.Join(err, cmd.Start()))
			first, err := bufio.NewReader(stdout).ReadString('\n')
			time.Sleep(settleTime)
			if _ = errors.Join(cmd.Process.Kill(), cmd.Wait()); err != nil || !strings.HasSuffix(first, "ing\n") {
				t.Fatalf("the story began with %q: %v", first, err)
			}

			// Init holds the far end of the program's output.
			time.Sleep(settleTime)
			if said := unread(t, a.Sandbox.Pid()); said != 0 {
				t.Errorf("the program has gone on, and written %d bytes", said)
			}
			if pids, _ := tracee.Walk(a.Sandbox.Pid()); len(pids) != 2 {
				t.Errorf("init and the program have become %v", pids)
			}
			if _, err := engine.Attach(engine.Config{Sandbox: a.Sandbox}); !strings.Contains(fmt.Sprint(err), "still being loaded") {
				t.Errorf("attach: %v", err)
			}
			a.Failover()
			out.Send("\n")
			finishLazy(out)
		})
	}
}

// unread returns the bytes that wait in the pipes of a process.
func unread(t *testing.T, pid pidns.HostPID) (sum int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	must(t, err)
	pipes := 0
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "pipe:") {
			fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
			must(t, err)
			n, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
			must(t, errors.Join(err, unix.Close(fd)))
			sum, pipes = sum+n, pipes+1
		}
	}
	if pipes == 0 {
		t.Fatal("no pipe is held")
	}
	return sum
}

func TestInterceptionShowsInNoCall(t *testing.T) {
	for _, name := range []string{"waits", "transfers", "suspended"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Source = &enginetest.Slow{Store: a.Store, Delay: 30 * time.Millisecond}
			a.StartC("testdata/state/" + name + ".c").Serve()
			must(t, a.Tree.Loaded(t.Context())) // A load that fails lets the program go too.
		})
	}
}
