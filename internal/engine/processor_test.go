package engine_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/trampoline"
)

// poorerCPU is this processor without AVX-512, and without POPCNT in case it has none.
func poorerCPU() engine.Features {
	f := engine.LocalCPU()
	f.Flags = slices.DeleteFunc(slices.Clone(f.Flags), func(flag string) bool { return strings.HasPrefix(flag, "avx512") || flag == "popcnt" })
	f.Layout = maps.Clone(f.Layout)
	maps.DeleteFunc(f.Layout, func(n int, _ uint32) bool { return n >= 5 && n <= 7 })
	return f
}

// comeFromPoorerCPU restores the last cut as if that processor had made it.
func comeFromPoorerCPU(a *enginetest.Actor) {
	enginetest.Rewrite(a, "CPU", func(f *engine.Features) { *f = poorerCPU() })
	a.Failover()
}

// rememberAVX2 gives glibc, in each process, the size for XSAVEC that it works out without AVX-512.
func rememberAVX2(t *testing.T, a *enginetest.Actor) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	pids, err := a.Sandbox.Cgroup().Procs()
	must(err)
	for _, pid := range slices.DeleteFunc(pids, func(pid pidns.HostPID) bool { return pid == a.Sandbox.Pid() }) {
		p, err := procfs.NewProc(int(pid))
		must(err)
		mappings, err := p.ProcMaps()
		must(err)
		memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
		must(err)
		defer memory.Close()
		for _, m := range mappings {
			if !m.Perms.Execute || m.Inode == 0 {
				continue
			}
			sites, err := trampoline.Find(memory.Name(), uint64(m.StartAddr), uint64(m.EndAddr-m.StartAddr))
			must(err)
			for _, site := range sites {
				var operand [4]byte
				_, err := memory.ReadAt(operand[:], int64(site.Offset+3))
				must(err)
				_, err = memory.WriteAt(binary.LittleEndian.AppendUint64(nil, 896), int64(site.Offset+7)+int64(int32(binary.LittleEndian.Uint32(operand[:]))))
				must(err)
			}
		}
	}
}

func TestProgramsLoadLibrariesOnARicherProcessor(t *testing.T) {
	if !slices.Contains(engine.LocalCPU().Flags, "avx512f") {
		t.Skip("this processor has no AVX-512")
	}
	const source = "testdata/late_library.c"
	library := enginetest.CompileC(t, source, "-DLIBRARY", "-shared", "-fPIC", "-Wl,-z,lazy")
	for name, args := range map[string][]string{
		"dynamic":     {"./dynamic"},
		"static":      {"./static"},
		"through ld":  {"/lib64/ld-linux-x86-64.so.2", "./dynamic"},
		"python":      {"/usr/bin/python3", "-uc", "input('ready'); import ctypes, os, ssl, subprocess; ctypes.CDLL(None).dlopen(b'/app/late.so', 1); ssl.create_default_context(); subprocess.run('true'); print('survived')"},
		"node":        {"node", "-e", `console.log("ready"); process.stdin.once("data", () => { try { process.dlopen({exports: {}}, "/app/late.so") } catch (e) { if (/self-register/.test(e)) console.log("survived") } process.exit() })`},
		"java":        {"sh", "-c", `echo 'class L { public static void main(String[] a) throws Exception { System.out.println("ready"); System.in.read(); System.load("/app/late.so"); System.out.println("survived"); } }' >L.java; exec java L.java`},
		"later child": {"bash", "-c", "echo ready; read; (echo | ./dynamic)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath(name); name == "java" && err != nil {
				t.Skip(err)
			}
			a := enginetest.New(t)
			a.Install("/app/late.so", library)
			a.Install("/app/dynamic", enginetest.CompileC(t, source))
			a.Install("/app/static", enginetest.CompileC(t, source, "-static"))
			out := a.Start(args...)
			out.Expect("ready")
			awaitRest(t, a)
			rememberAVX2(t, a)
			a.Hold()
			comeFromPoorerCPU(a)
			a.Move()
			out.Send("\n")
			out.Expect("survived")
			out.Succeed()
		})
	}
}

// The program gives the area in which its loader has saved the registers the form that it has with MPX.
func TestAFunctionThatIsBeingBoundSurvivesTheLossOfMPX(t *testing.T) {
	t.Parallel()
	if engine.LocalCPU().HasMPX() || !slices.Contains(engine.LocalCPU().Flags, "xsavec") {
		t.Skip("this processor has MPX, or no XSAVEC")
	}
	for _, loader := range []string{"padded", "full"} {
		t.Run(loader, func(t *testing.T) { loseMPX(t, loader) })
	}
}

func loseMPX(t *testing.T, loader string) {
	const source = "testdata/being_bound.c"
	a := enginetest.New(t)
	a.Install("/app/bound.so", enginetest.CompileC(t, source, "-DLIBRARY", "-shared", "-fPIC", "-Wl,-z,lazy"))
	out := a.StartC(source, loader)
	out.Expect("ready")
	a.Hold()
	comeFromPoorerCPU(a) // That leaves room for the larger form.
	out.Send("\n")
	out.Expect("binding")
	a.Hold()
	enginetest.Rewrite(a, "CPU", func(f *engine.Features) { f.Layout[3], f.Layout[4] = 960, 1024 })
	a.Failover()
	a.Move()
	out.Send("\n")
	out.Expect("survived")
	out.Succeed()
}

func TestAThreadKeepsItsCPUIDFaulting(t *testing.T) {
	t.Parallel()
	if !engine.LocalCPU().CanFault {
		t.Skip("this host has no CPUID faulting")
	}
	without := engine.LocalCPU()
	without.CanFault = false
	if missing := engine.LocalCPU().Missing(without); len(missing) > 0 {
		t.Errorf("an actor that has yet to tell its needs could not leave for a host that lacks %q", missing)
	}
	a := enginetest.New(t)
	out := a.StartC("testdata/cpuid_fault.c")
	for _, step := range []string{"plain", "faulting", "plain again"} {
		out.Expect(step)
		if missing := a.Cut().Needs.Missing(without); len(missing) > 0 != (step == "faulting") {
			t.Errorf("%s: a host without faulting lacks %q", step, missing)
		}
		a.Move()
		out.Send("\n")
	}
	out.Succeed()
}

// awaitRest returns once every thread sleeps.
func awaitRest(t *testing.T, a *enginetest.Actor) {
	for began, last := time.Now(), time.Duration(-1); time.Since(began) < enginetest.Timeout; time.Sleep(20 * time.Millisecond) {
		used, err := a.Sandbox.Cgroup().CPUTime()
		pids, _ := a.Sandbox.Cgroup().Procs()
		if err == nil && used == last && !slices.ContainsFunc(pids, func(pid pidns.HostPID) bool {
			threads, _ := procfs.AllThreads(int(pid))
			return slices.ContainsFunc(threads, func(p procfs.Proc) bool { stat, _ := p.Stat(); return stat.State != "S" })
		}) {
			return
		}
		last = used
	}
	t.Fatal("the actor never rests")
}

func TestAnActorNeedsARicherProcessorOnlyOnceItHasRunThere(t *testing.T) {
	for name, c := range map[string]struct {
		program string
		runs    bool
	}{
		"for ever":        {"exec sleep infinity", false},
		"with a deadline": {"exec sleep 1000", false},
		"a family":        {"sleep 1000 | cat", false},
		"threads":         {`exec /usr/bin/python3 -c 'import select, threading; threading.Thread(target=threading.Event().wait).start(); select.epoll().poll(1000)'`, false},
		"an equal call":   {`exec /usr/bin/python3 -c 'import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGWINCH])` + "\n" + `while True: signal.sigwait([signal.SIGWINCH])'`, true},
		"a handler for the network": {`exec /usr/bin/python3 -c 'import fcntl, os, signal, socket; s = socket.socket(); fcntl.fcntl(s, fcntl.F_SETOWN, os.getpid())
signal.signal(signal.SIGWINCH, print); signal.siginterrupt(signal.SIGWINCH, False); os.read(os.pipe()[0], 1)'`, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Start("sh", "-c", "echo ready; "+c.program).Expect("ready")
			awaitRest(t, a)
			a.Hold()
			comeFromPoorerCPU(a)
			awaitRest(t, a)
			if c.runs {
				wakeAll(t, a)
				awaitRest(t, a)
			}
			for _, cut := range []func() *engine.Cut{a.Cut, a.Cut, a.Cut, a.Hold, func() *engine.Cut { a.Failover(); awaitRest(t, a); return a.Cut() }} {
				if missing := cut().Needs.Missing(poorerCPU()); len(missing) > 0 != c.runs {
					t.Fatalf("its first processor lacks %q", missing)
				}
			}
			a.Run("true")
			if missing := a.Cut().Needs.Missing(poorerCPU()); len(missing) == 0 {
				t.Error("it needs no more after a command")
			}
		})
	}
}

// wakeAll sends SIGWINCH from the host, of which the engine hears nothing.
func wakeAll(t *testing.T, a *enginetest.Actor) {
	pids, err := a.Sandbox.Cgroup().Procs()
	for _, pid := range pids {
		err = errors.Join(err, unix.Kill(int(pid), unix.SIGWINCH))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestWhatCouldNotBeSavedIsUnavailable(t *testing.T) {
	t.Parallel()
	enginetest.RunC(t, "testdata/unavailable.c")
}

// A processor without AMX shows only that the request has reached the kernel.
func TestAGenerationThatHoldsAMXIsGrantedItAgain(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Start("sh", "-c", "echo ready; read line").Expect("ready")
	a.Hold()
	enginetest.Rewrite(a, "Tasks", func(s *task.State) { s.Processes[0].Tiles = true })
	if err := a.TryRestore(); slices.Contains(engine.LocalCPU().Flags, "amx_tile") && err == nil {
		return
	} else if !errors.Is(err, unix.EOPNOTSUPP) {
		t.Errorf("the restore gave %v", err)
	}
}

// The stack holds this processor's frames, and the richer one has a further component behind all others.
func TestAnActorWithALeastSignalStackNeedsFramesThatFit(t *testing.T) {
	t.Parallel()
	richer := engine.LocalCPU()
	richer.Layout = maps.Clone(richer.Layout)
	richer.Layout[19] = 4096
	for size, fits := range map[string]bool{"4096": false, "8192": true} {
		a := enginetest.New(t)
		out := a.StartC("testdata/least_stack.c", size)
		out.Expect("ready\n")
		if missing := a.Hold().Needs.Missing(richer); (len(missing) == 0) != fits {
			t.Errorf("for a stack of %s bytes, a richer processor lacks %q", size, missing)
		}
		a.Failover()
		out.Send("\n")
		out.Succeed()
	}
}
