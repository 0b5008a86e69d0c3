package fds_test

import (
	"context"
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/host/volume"
)

func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	fds.CrossCheck = !slices.ContainsFunc(os.Args, func(arg string) bool { return strings.HasPrefix(arg, "-test.bench=") })
	enginetest.Main(m)
}

var scenarios = map[string]string{
	"files": "offsets shared_table names directory system_directory numbers attributes full_disk special executable_memfd dead_process deleted deleted_shm deleted_system " +
		"other_link tmpfiles removed_directory system_files locks leases owners pipes handles fifos in_flight",
	"events":    "epolls epoll_numbers counters timers pidfds watches system_watches unread_events many many_alike many_watches",
	"terminals": "queues full_input closed_ends job_control columns signalled unread_status",
}

func start(t testing.TB, program []byte, scenario string) (*enginetest.Actor, *enginetest.Output) {
	size := int64(4 << 30)
	if scenario == "full_disk" {
		size = volume.MinSize
	}
	a := enginetest.NewOnDisk(t, size)
	var err error
	a.HostFiles, err = fileref.OpenCache(t.TempDir(), func(_ context.Context, h fileref.HostFile, w io.Writer) error {
		content, err := os.ReadFile(h.Path) // in place of the store
		if err == nil {
			_, err = w.Write(content)
		}
		return err
	})
	check(t, err)
	a.Install("/app/program", program)
	out := a.Start("/app/program", scenario)
	out.Expect("ready\n")
	return a, out
}

// Each scenario's checks must hold in the actor that was cut, in its restored copy,
// and in the copy of that copy.
func TestKinds(t *testing.T) {
	for file, names := range scenarios {
		program := enginetest.CompileC(t, "testdata/"+file+".c")
		for name := range strings.FieldsSeq(names) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				a, out := start(t, program, name)
				a.ComparesDevices = name == "numbers"
				a.Cut()
				a.Cut()
				out.Send("x")
				out.Succeed()
				a.Failover()
				a.Cut()
				out.Send("x")
				out.Succeed()
				a.Failover()
				out.Send("x")
				out.Succeed()
				out.Expect("ok\n")
			})
		}
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	t.Parallel()
	enginetest.RunC(t, "testdata/files.c", "refusals")
}

func TestAMappingKeepsItsLocks(t *testing.T) {
	program := enginetest.CompileC(t, "testdata/mapped_lock.c")
	for _, name := range []string{"closed", "open", "locked_later", "beside_another", "ofd", "forked", "memfd", "overlay", "lease"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/program", program)
			a.Start("/app/program", name).Serve()
		})
	}
}

func TestALockIsSavedThatEndsRightAfterThePause(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/mapped_lock.c", "flicker")
	out.Expect("running")
	for range 10 {
		a.Cut()
		a.Failover()
	}
	out.Send("\n")
	out.Succeed()
}

// Not parallel: it changes what every test sees of the host.
func TestLocksOnMappedFilesWithoutBTF(t *testing.T) {
	fds.HideKernel(t)
	enginetest.RunC(t, "testdata/mapped_lock.c", "closed")
	a := enginetest.New(t)
	a.StartC("testdata/mapped_lock.c", "open").Expect("<<")
	if _, err := a.Tree.Cut(t.Context(), engine.CutOptions{}); err == nil || !strings.Contains(err.Error(), "without BTF") {
		t.Fatalf("the cut gave %v", err)
	}
}

// Not parallel, for the same reason.
func TestTablesWithoutBTF(t *testing.T) {
	if err := fds.ReadsDirectly(); err != nil && kernel.Load() == nil {
		t.Errorf("this host has BTF, and yet its cuts read /proc: %v", err)
	}
	fds.HideKernel(t)
	for file, name := range map[string]string{"files": "in_flight", "events": "many"} {
		a, out := start(t, enginetest.CompileC(t, "testdata/"+file+".c"), name)
		a.Move()
		out.Send("x")
		out.Succeed()
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// hostDir returns a new directory of the host's that actors see.
func hostDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/usr/lib", "stet-test-")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	check(t, os.Chmod(dir, 0o755))
	return dir
}

func TestHostDirectoryIsGone(t *testing.T) {
	t.Parallel()
	dir := hostDir(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/vanished.c", dir)
	out.Expect("ready")
	a.Cut()
	check(t, os.Remove(dir))
	a.Failover()
	a.Move()
	out.Send("x")
	out.Succeed()
}

// A search comes after the pause, and helps only a later attempt.
func TestACutNeedsNoSearchForNewWatches(t *testing.T) {
	t.Parallel()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	dir := hostDir(t)
	check(t, os.WriteFile(dir+"/file", nil, 0o644))
	check(t, os.Link(dir+"/file", dir+"/link"))
	a := enginetest.New(t)
	out := a.StartC("testdata/new_watches.c", dir)
	out.Expect("ready\n")
	attempts := 0
	for range 2 { // A restore forgets the paths.
		_, err := a.TryCut(engine.CutOptions{Before: func(context.Context) error {
			out.Send("+")
			attempts++
			out.ExpectCount("added\n", attempts)
			return nil
		}}, true)
		check(t, err)
		a.Move()
	}
	out.Send(".")
	out.Succeed()
}

func TestHostFileIsCarried(t *testing.T) {
	t.Parallel()
	path := filepath.Join(hostDir(t), "lib.so")
	upgrade := func(content string) {
		check(t, os.WriteFile(path+".new", []byte(content), 0o644))
		check(t, os.Rename(path+".new", path))
	}
	upgrade("build 1")
	a := enginetest.New(t)
	out := a.StartC("testdata/host.c", path)
	see := func(step string) {
		t.Helper()
		out.Send(step)
		out.Expect(step + ": build 1, build 1\n")
	}
	// cutAndFail does a worker's part: it uploads the build, and moves to a host with an empty cache.
	cutAndFail := func(change func()) {
		t.Helper()
		files := a.Cut().HostFiles
		i := slices.IndexFunc(files, func(h fileref.HostFile) bool { return h.Path == path })
		if i < 0 {
			t.Fatalf("the cut does not list %s", path)
		}
		r, err := a.HostFiles.Open(files[i])
		check(t, err)
		defer r.Close()
		uploaded, err := io.ReadAll(r)
		check(t, err)
		change()
		a.HostFiles, err = fileref.OpenCache(t.TempDir(), func(_ context.Context, _ fileref.HostFile, w io.Writer) error {
			_, err := w.Write(uploaded)
			return err
		})
		check(t, err)
		a.Failover()
	}
	see("a")
	upgrade("build 2") // under the running program
	cutAndFail(func() {})
	see("b")
	if got := a.Run("cat", path); got != "build 2" {
		t.Errorf("a new program sees %q", got)
	}
	cutAndFail(func() { check(t, os.Remove(path)) })
	see("c")
	cutAndFail(func() { upgrade("build 1") })
	see("d")
}

// Cuts land at any point of programs that check their own work as they go.
func TestBusyPrograms(t *testing.T) {
	t.Parallel()
	for name, file := range map[string]string{"busy_watcher": "events", "busy_terminal": "terminals", "busy_descriptors": "files", "busy_pinned_writes": "files"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, out := start(t, enginetest.CompileC(t, "testdata/"+file+".c"), name)
			for range 10 {
				for range 10 {
					a.Cut()
				}
				a.Failover()
			}
			out.Send("x")
			out.Succeed()
		})
	}
}

func TestShellKeepsItsTerminal(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartCommand(engine.Command{Args: []string{"bash", "--norc", "-i"}, Env: enginetest.Env, Dir: "/", TTY: true, Stdin: true, Rows: 30, Cols: 100})
	out.Send("x=41; sed s/^/got:/\nfirst\nhalf a ")
	out.Expect("got:first")
	a.Move()
	out.Send("line\n")
	out.Expect("got:half a line")
	out.Send("\x1a")
	out.Expect("Stopped")
	a.Move()
	out.Send("echo $((x+1)) $(stty size); fg\nagain\n")
	out.Expect("42 30 100")
	out.Expect("got:again")
}

func BenchmarkPause(b *testing.B) {
	for _, c := range [][2]string{{"files", "offsets"}, {"terminals", "queues"}, {"events", "many"}, {"events", "many_alike"}, {"events", "many_watches"}} {
		b.Run(c[1], func(b *testing.B) {
			a, _ := start(b, enginetest.CompileC(b, "testdata/"+c[0]+".c"), c[1])
			a.Cut()
			var pauses []time.Duration
			for b.Loop() {
				cut, err := a.TryCut(engine.CutOptions{}, true)
				check(b, err)
				pauses = append(pauses, cut.Pause)
			}
			slices.Sort(pauses)
			b.ReportMetric(pauses[len(pauses)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(pauses[len(pauses)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
