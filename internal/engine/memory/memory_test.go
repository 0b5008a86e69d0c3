package memory_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestMain(m *testing.M) { enginetest.Main(m) }

var methods = map[string]memory.Method{"ahead": memory.CopyAhead, "twin": memory.Twin}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start runs a compiled program in a new actor.
func start(t testing.TB, method memory.Method, program []byte, args ...string) (*enginetest.Actor, *enginetest.Output) {
	a := enginetest.New(t)
	a.Method = method
	a.Install("/app/program", program)
	// The kernel notes the processor in a registered rseq area, even while a cut holds the thread.
	env := append(slices.Clone(enginetest.Env), "GLIBC_TUNABLES=glibc.pthread.rseq=0")
	return a, a.StartCommand(engine.Command{Args: append([]string{"/app/program"}, args...), Env: env, Dir: "/app", Stdin: true})
}

func TestStories(t *testing.T) {
	source, err := os.ReadFile("testdata/stories.c")
	check(t, err)
	program := enginetest.CompileC(t, "testdata/stories.c")
	for _, story := range regexp.MustCompile(`(?m)^STORY\((\w+)\)`).FindAllSubmatch(source, -1) {
		for name, method := range methods {
			t.Run(string(story[1])+"/"+name, func(t *testing.T) {
				t.Parallel()
				play(t, method, program, string(story[1]))
			})
		}
	}
}

// Only the usual method ever leaves out the scan ahead of a pause.
func TestQuietCutsMissNothing(t *testing.T) {
	t.Parallel()
	play(t, memory.Auto, enginetest.CompileC(t, "testdata/stories.c"), "quiet")
}

func TestAKernelWithTypesIsInspected(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/btf/vmlinux"); err != nil {
		t.Skip(err)
	}
	check(t, memory.Inspected())
}

func TestMappingsAreListedOnAKernelWithoutTypes(t *testing.T) {
	memory.WithoutInspector(t)
	program := enginetest.CompileC(t, "testdata/stories.c")
	play(t, memory.Twin, program, "large")
	play(t, memory.Auto, program, "locks")
	play(t, memory.Auto, program, "discard")
	play(t, memory.Auto, program, "keeps_sharing")
}

func play(t *testing.T, method memory.Method, program []byte, story string) {
	a, out := start(t, method, program, story)
	for n := 1; ; n++ {
		out.ExpectCount("\n", n)
		request := strings.Trim(strings.Split(out.String(), "\n")[n-1], "<>")
		if request == "done" {
			return
		}
		answer(t, a, request)
		out.Send("\n")
	}
}

func answer(t *testing.T, a *enginetest.Actor, request string) {
	switch verb, words, _ := strings.Cut(request, " "); verb {
	case "refused":
		if _, err := a.TryCut(engine.CutOptions{}, true); err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("the cut gives %v", err)
		}
	case "cut":
		a.Cut()
	case "fail":
		cut, err := a.TryCut(engine.CutOptions{}, false)
		check(t, err)
		a.Stage.Changes(cut.Spaces)
	case "abort":
		if _, err := a.TryCut(engine.CutOptions{Stopped: func(time.Duration) error { return os.ErrInvalid }}, true); !errors.Is(err, os.ErrInvalid) {
			t.Fatalf("the cut gives %v", err)
		}
	case "compare":
		a.Hold()
		compareWithStore(t, a)
		check(t, a.Tree.Resume())
	case "move":
		a.Move()
	case "fork":
		a.Hold()
		a.Fork()
	case "abroad":
		// Another kernel's vDSO differs somewhere, if only in the padding of its header.
		a.Hold()
		own, err := tracee.VDSO()
		check(t, err)
		at := bytes.Index(a.Last.State, own)
		a.Last.State[at+15]++
		a.Failover()
	case "small":
		a.Cut()
		if a.Written > 2<<20 {
			t.Fatalf("the cut wrote %d bytes", a.Written)
		}
	default:
		t.Fatal(request)
	}
}

// processes returns the host's pid of each live process but init, by the pid that the actor sees.
func processes(a *enginetest.Actor) map[pidns.ActorPID]pidns.HostPID {
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	found := map[pidns.ActorPID]pidns.HostPID{}
	for _, pid := range pids[1:] {
		if status, err := hostproc.ReadStatus(pid); err == nil && status.State != 'Z' {
			found[status.NSTgid] = pid
		}
	}
	return found
}

// eachPage reads the readable pages of a stopped process that want asks for, without
// the package's help. It leaves out the kernel's mappings and the tracer's scratch.
func eachPage(t *testing.T, pid pidns.HostPID, want func(m *procfs.ProcMap, addr uint64) bool, visit func(m *procfs.ProcMap, addr uint64, p []byte)) {
	proc, err := procfs.NewProc(int(pid))
	check(t, err)
	mappings, err := proc.ProcMaps()
	check(t, err)
	mem, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	check(t, err)
	defer mem.Close()
	for _, m := range mappings {
		if strings.HasPrefix(m.Pathname, "[v") || m.Perms.Write && m.Perms.Execute {
			continue
		}
		for addr := uint64(m.StartAddr); addr < uint64(m.EndAddr); addr += page.Size {
			if want(m, addr) {
				p := make([]byte, page.Size)
				if _, err := mem.ReadAt(p, int64(addr)); err != nil {
					p = nil
				}
				visit(m, addr, p)
			}
		}
	}
}

// compareWithStore checks the private pages of a held actor against its last commit, and its mappings against smaps.
// It touches only pages that are in one of the two, so it does not disturb the tracking.
func compareWithStore(t *testing.T, a *enginetest.Actor) {
	var state struct{ Memory memory.State }
	check(t, cbor.Unmarshal(a.Last.State, &state))
	for _, as := range state.Memory.Spaces {
		pid, space := processes(a)[as.Pids[0]], a.Store.Space(as.Space)
		if quick, full, err := memory.Listings(pid); err != nil || !slices.Equal(quick, full) {
			t.Fatalf("pid %d has the mappings\n%v, which are listed as\n%v (%v)", as.Pids[0], full, quick, err)
		}
		pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
		check(t, err)
		defer pagemap.Close()
		saved, seen := make([]byte, page.Size), uint64(0)
		eachPage(t, pid, func(m *procfs.ProcMap, addr uint64) bool {
			const present, file = 1 << 63, 1 << 61
			_, err := pagemap.ReadAt(saved[:8], int64(addr/page.Size*8))
			check(t, err)
			return space.Present().Contains(addr) || binary.LittleEndian.Uint64(saved)&(present|file) == present
		}, func(m *procfs.ProcMap, addr uint64, p []byte) {
			check(t, space.Read(t.Context(), saved, addr))
			if !bytes.Equal(p, saved) {
				t.Fatalf("page %#x of pid %d (%s) is saved wrongly", addr, as.Pids[0], m.Pathname)
			}
			if space.Present().Contains(addr) {
				seen += page.Size
			}
		})
		if seen != space.Present().Len() {
			t.Fatalf("pid %d has %d bytes saved, of which %d are mapped", as.Pids[0], space.Present().Len(), seen)
		}
	}
}

// fullCopy returns the permissions and bytes of every mapped page of a held actor.
func fullCopy(t *testing.T, a *enginetest.Actor) map[string]string {
	pages := map[string]string{}
	for nspid, pid := range processes(a) {
		eachPage(t, pid, func(*procfs.ProcMap, uint64) bool { return true }, func(m *procfs.ProcMap, addr uint64, p []byte) {
			pages[fmt.Sprintf("page %#x of pid %d", addr, nspid)] = fmt.Sprint(*m.Perms) + string(p)
		})
	}
	return pages
}

func TestChainOfFiftyIncrementsEqualsAFullCopy(t *testing.T) {
	program := enginetest.CompileC(t, "testdata/churn.c")
	for name, method := range methods {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, out := start(t, method, program, "1")
			out.Send("\n")
			out.Expect("ok\n")
			var held memory.Stats
			for range 50 {
				stats := a.Cut().Memory
				held.FromTwins += stats.FromTwins
			}
			if used := held.FromTwins > 0; used != (method == memory.Twin) {
				t.Errorf("%d bytes came from twins", held.FromTwins)
			}
			a.Hold()
			want := fullCopy(t, a)
			a.Source = nil // The comparison reads memory that has not run.
			check(t, a.TryRestore())
			got := fullCopy(t, a)
			for _, name := range slices.Sorted(maps.Keys(want)) {
				if got[name] != want[name] {
					t.Errorf("%s differs", name)
				}
			}
			if len(got) != len(want) || len(want) < 1000 {
				t.Errorf("%d pages came back as %d", len(want), len(got))
			}
			check(t, a.Tree.Resume())
			out.Send("\n")
			out.ExpectCount("ok\n", 2)
		})
	}
}

func TestRandomOperationsMatchTheirModel(t *testing.T) {
	program := enginetest.CompileC(t, "testdata/churn.c")
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			a, out := start(t, memory.Auto, program, strconv.FormatUint(seed, 10))
			random := rand.New(rand.NewPCG(seed, 0))
			for moves := 0; moves < 8; {
				time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
				a.Method = memory.Method(random.IntN(3))
				request := []string{"cut", "fail", "compare", "compare", "move"}[random.IntN(5)]
				if answer(t, a, request); request == "move" {
					moves++
					out.Send("\n")
					out.ExpectCount("ok\n", moves)
				}
			}
		})
	}
}

func TestShortLivedMappingsKeepTheirFlags(t *testing.T) {
	t.Parallel()
	a, out := start(t, memory.Auto, enginetest.CompileC(t, "testdata/flicker.c"))
	for n := range 12 {
		out.Send("\n")
		out.ExpectCount("ok\n", n+1)
		a.Cut()
		a.Failover()
	}
}
