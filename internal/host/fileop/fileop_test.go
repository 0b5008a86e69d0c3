package fileop

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A home is a directory in which operations begin, and which ~ stands for.
type home struct {
	*testing.T
	dir     string
	program Executable
}

// The test's own binary is the program, as the worker's is.
var testProgram = sync.OnceValues(func() (Executable, error) {
	return OpenExecutable(func(_ string, content *io.SectionReader) (*os.File, error) {
		fd, err := unix.MemfdCreate("program", unix.MFD_CLOEXEC)
		if err != nil {
			return nil, err
		}
		f := os.NewFile(uintptr(fd), "program")
		_, err = io.Copy(f, content)
		return f, err
	})
})

func newHome(t *testing.T) home {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	program, err := testProgram()
	must(t, err)
	return home{t, dir, program}
}

func (h home) command(op Op, input string) *exec.Cmd {
	cmd := exec.CommandContext(h.Context(), "/proc/self/fd/3")
	cmd.Args, cmd.Env = h.program.Command(op.Args(), []string{"HOME=" + h.dir, "GOMEMLIMIT=malformed"})
	cmd.Dir, cmd.ExtraFiles, cmd.Stdin = h.dir, h.program, strings.NewReader(input)
	return cmd
}

func (h home) run(op Op, input string) ([]byte, error) {
	cmd := h.command(op, input)
	out, _ := cmd.Output() // The exit code says more.
	return out, Failure(cmd.ProcessState.ExitCode())
}

func (h home) sh(script string) string {
	h.Helper()
	cmd := exec.CommandContext(h.Context(), "sh", "-ec", script)
	cmd.Dir = h.dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		h.Fatalf("%s: %v: %s", script, err, out)
	}
	return strings.Join(strings.Fields(string(out)), " ")
}

func (h home) describe(op Op) (found []*v1.File) {
	h.Helper()
	out, err := h.run(op, "")
	must(h.T, errors.Join(err, Parse(out, func(f *v1.File) error { found = append(found, f); return nil })))
	slices.SortFunc(found, func(a, b *v1.File) int { return strings.Compare(a.Path, b.Path) })
	return found
}

func TestEveryListedPathLeadsToItsOwnFile(t *testing.T) {
	h := newHome(t)
	names := []string{"b\xe4r", "b\xf6r", "b\uFFFDr", "b\U0010FEE4r", "bär", "b\xc3", "\xed\xa0\x80"}
	must(t, os.Mkdir(h.dir+"/d\xff", 0o700))
	for _, name := range names {
		must(t, os.WriteFile(h.dir+"/d\xff/"+name, []byte(name), 0o600))
	}
	dir := h.describe(Op{List, ".", "1"})[0].Path
	var read []string
	for _, f := range h.describe(Op{List, dir, "1"}) {
		content, err := h.run(Op{Read, f.Path, ""}, "")
		must(t, err)
		read = append(read, string(content))
		for _, op := range []Op{{Write, f.Path, ""}, {Rename, f.Path, f.Path + "2"}, {Remove, f.Path + "2", ""}} {
			_, err = h.run(op, "")
			must(t, err)
		}
	}
	slices.Sort(names)
	slices.Sort(read)
	if !slices.Equal(read, names) {
		t.Errorf("the listed paths lead to %q", read)
	}
	must(t, os.Remove(h.dir+"/d\xff"))
}

func TestOperations(t *testing.T) {
	const tree = `mkdir -p d/e; printf old >f; printf in >d/e/g; ln -s f link; ln -s d dirlink; ln -s d/new dangling; ln -s loop loop; mkfifo pipe`
	for _, c := range []struct {
		op           Op
		failure      error
		check, gives string
	}{
		{Op{Read, "link", ""}, nil, "", "old"},
		{Op{Read, "~/d/e/g", ""}, nil, "", "in"},
		{Op{Read, "dangling", ""}, ErrMissing, "", ""},
		{Op{Read, "f/below", ""}, ErrMissing, "", ""},
		{Op{Read, "pipe", ""}, ErrIrregular, "", ""},
		{Op{List, "f", "1"}, syscall.ENOTDIR, "", ""},
		{Op{List, "none", "1"}, ErrMissing, "", ""},
		{Op{Write, "a/b/-c", ""}, nil, "cat a/b/-c", "new"},
		{Op{Write, "link", ""}, nil, "cat f; test -L link", "new"},
		{Op{Write, "dangling", ""}, nil, "cat d/new", "new"},
		{Op{Write, "./~/x", ""}, nil, "cat ./~/x", "new"},
		{Op{Write, "dirlink", ""}, ErrIrregular, "test -L dirlink", ""},
		{Op{Write, "new/", ""}, ErrIrregular, "test ! -e new", ""},
		{Op{Write, "pipe", ""}, ErrIrregular, "test -p pipe", ""},
		{Op{Write, "loop", ""}, syscall.ELOOP, "", ""},
		{Op{Write, "f/below", ""}, syscall.ENOTDIR, "", ""},
		{Op{Write, strings.Repeat("n", 300), ""}, syscall.ENAMETOOLONG, "", ""},
		{Op{MakeDir, "dirlink//x/y/", ""}, nil, "test -d d/x/y", ""},
		{Op{MakeDir, "d", ""}, nil, "", ""},
		{Op{MakeDir, "f", ""}, syscall.ENOTDIR, "", ""},
		{Op{Rename, "f", "~/d/e/g"}, nil, "cat d/e/g; test ! -e f", "old"},
		{Op{Rename, "dangling", "moved"}, nil, "readlink moved", "d/new"},
		{Op{Rename, "none", "x"}, ErrMissing, "", ""},
		{Op{Rename, "f", "d"}, syscall.EISDIR, "cat f", "old"},
		{Op{Rename, "f", "./f"}, syscall.EEXIST, "cat f", "old"},
		{Op{Rename, "f", "none/x"}, syscall.ENOENT, "cat f", "old"},
		{Op{Remove, "d/", ""}, nil, "test ! -e d", ""},
		{Op{Remove, "dirlink//", ""}, nil, "test ! -L dirlink; cat d/e/g", "in"},
		{Op{Remove, "dangling", ""}, nil, "test ! -L dangling", ""},
		{Op{Remove, "dirlink/.", ""}, syscall.EINVAL, "cat d/e/g", "in"},
		{Op{Remove, "d/e/..", ""}, syscall.EINVAL, "cat d/e/g", "in"},
		{Op{Remove, "f/", ""}, ErrMissing, "cat f", "old"},
		{Op{"other", "f", ""}, syscall.ENOSYS, "", ""},
	} {
		h := newHome(t)
		h.sh(tree)
		out, err := h.run(c.op, "new")
		if got := string(out) + h.sh(c.check+"\nfind . -name '.stet*'"); !errors.Is(err, c.failure) || got != c.gives {
			t.Errorf("%.60v gave %v and %q, want %v and %q", c.op, err, got, c.failure, c.gives)
		}
	}
}

func TestARemovalFollowsNoLinkAndOutlastsALargeDeepTree(t *testing.T) {
	h := newHome(t)
	h.sh(`mkdir kept; touch kept/f; mkdir -p d/$(yes x | head -1500 | tr '\n' /); ln -s ../kept d/link; cd d; seq 3000 | xargs touch`)
	_, err := h.run(Op{Remove, "d", ""}, "")
	if left := h.sh("find ."); err != nil || left != ". ./kept ./kept/f" {
		t.Errorf("it gave %v, and left %.100s", err, left)
	}
}

func TestDescriptions(t *testing.T) {
	h := newHome(t)
	attributes, err := Attributes([]string{"k=a b=c", "empty="})
	must(t, err)
	h.sh(`mkdir -p d/e/deep; printf old >d/f; chmod 6750 d/f; ln -s d/e/../f link; ln -s link second; ln -s d/none dangling; ln -s d/e/.. up`)
	_, err = h.run(Op{Write, "d/f", attributes}, "four")
	if errors.Is(err, syscall.EOPNOTSUPP) {
		t.Skip("the temporary directory has no extended attributes")
	}
	must(t, err)
	h.sh(`touch -d @1000000000.5 d/f; touch "d/$(printf 'a\n\377')"`)
	f := h.describe(Op{Stat, "./d//f", ""})[0]
	got := fmt.Sprintf("%s %s %o %d %d %s %s %d %v", f.Path, f.Type, f.Mode, f.Size, f.Inode, f.Owner, f.Group, f.Modified.AsTime().UnixMilli(), f.Metadata)
	if want := h.dir + "/d/f file 6750 4 " + h.sh("stat -c '%i %U %G' d/f") + " 1000000000500 map[empty: k:a b=c]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	for link, want := range map[string]string{"second": "/d/f", "dangling": "/d/none", "up": "/d"} {
		if f := h.describe(Op{Stat, link, ""})[0]; f.Type != "link" || f.Target != h.dir+want {
			t.Errorf("%s is %v", link, f)
		}
	}
	for depth, want := range map[string]string{"1": "a\n\U0010FEFF e f", "2": "a\n\U0010FEFF e e/deep f"} {
		var names []string
		for _, f := range h.describe(Op{List, "up", depth}) {
			if names = append(names, strings.TrimPrefix(f.Path, h.dir+"/up/")); (f.Name == "f") != (len(f.Metadata) == 2) {
				t.Errorf("%s has the metadata %v", f.Path, f.Metadata)
			}
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("to depth %s it lists %q", depth, got)
		}
	}
	out, _ := h.run(Op{Stat, "d/f", ""}, "")
	for n := range out {
		if Parse(out[:n], func(*v1.File) error { t.Errorf("%d bytes of the output gave a file", n); return nil }) == nil && n != 8+len(h.dir+"/d/f") {
			t.Errorf("%d bytes of the output passed", n)
		}
	}
}

func TestARenameToAnotherMountKeepsAllThatMvKeeps(t *testing.T) {
	h := newHome(t)
	other, err := os.MkdirTemp("/dev/shm", "fileop") //nolint:usetesting // It must be on another mount.
	must(t, err)
	defer os.RemoveAll(other)
	h.sh(`mkdir -p d/sub; cd d; seq 100000 >f; chmod 4751 f; ln f sub/same; ln -s none link; mkfifo pipe; truncate -s 1G sparse; echo end >>sparse; truncate -s 2G sparse
chown -h 12:34 link sub 2>/dev/null || :; touch -hd @1000000000.5 f link sub .`)
	const state = `; find . -printf '%p %y %m %U %G %T@ %l\n' | sort; stat -c '%h %s' f sparse; cksum f; tail -c +1073741825 sparse | head -c 4; test $(stat -c %b sparse) -lt 10000`
	before := h.sh("cd d" + state)
	for _, op := range []Op{{Rename, "d/", other + "/d"}, {Rename, other + "/d", "back"}} {
		_, err := h.run(op, "")
		if after := h.sh("test ! -e " + op.Path + "; cd " + op.Arg + state); err != nil || after != before {
			t.Errorf("%v gave %v and\n%s, not\n%s", op, err, after, before)
		}
	}
	h.sh("mkdir -p " + other + "/full/kept")
	_, err = h.run(Op{Rename, "back", other + "/full"}, "")
	if left := h.sh("ls -A " + other + " | cat"); !errors.Is(err, syscall.ENOTEMPTY) || left != "full" || h.sh("cd back"+state) != before {
		t.Errorf("a rename that fails gave %v, and left %s", err, left)
	}
}

// inRuntimesCall reports whether a thread has stopped in a call of Go's scheduler or allocator. Those differ from run to run.
func inRuntimesCall(tid int) bool {
	var regs unix.PtraceRegs
	return unix.PtraceGetRegs(tid, &regs) == nil && slices.Contains([]uint64{
		unix.SYS_FUTEX, unix.SYS_NANOSLEEP, unix.SYS_SCHED_YIELD, unix.SYS_CLONE, unix.SYS_CLONE3, unix.SYS_GETPID, unix.SYS_TGKILL, unix.SYS_EPOLL_PWAIT,
		unix.SYS_MMAP, unix.SYS_MPROTECT, unix.SYS_MUNMAP, unix.SYS_MADVISE, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGRETURN,
	}, regs.Orig_rax)
}

// signalAt runs a write, and sends it sig at its nth stop in a system call. It returns the exit code, and whether it came that far.
func (h home) signalAt(n int, sig syscall.Signal) (exit int, reached bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	input, err := os.Open(filepath.Join(h.dir, "input"))
	must(h.T, err)
	defer input.Close()
	cmd := h.command(Op{Write, "f", ""}, "")
	cmd.Stdin, cmd.SysProcAttr = input, &syscall.SysProcAttr{Ptrace: true}
	must(h.T, cmd.Start())
	defer cmd.Process.Release() //nolint:errcheck // It has been waited for.
	for pid, stops := cmd.Process.Pid, 0; ; {
		var status unix.WaitStatus
		_, err := unix.Wait4(pid, &status, 0, nil)
		must(h.T, err)
		switch {
		case status.Exited():
			return status.ExitStatus(), reached
		case status.Signaled():
			return 128 + int(status.Signal()), reached
		case status.StopSignal() != unix.SIGTRAP || inRuntimesCall(pid):
			must(h.T, unix.PtraceSyscall(pid, 0))
		case stops == n:
			reached = true
			must(h.T, unix.Kill(pid, sig))
			if err := unix.PtraceDetach(pid); !errors.Is(err, unix.ESRCH) { // Another thread may have ended it already.
				must(h.T, err)
			}
		default:
			stops++
			must(h.T, unix.PtraceSyscall(pid, 0))
		}
	}
}

// A controller makes a write again if it was called off, so that code must never follow the rename.
func TestAWriteIsCalledOffOnlyIfItHasChangedNothing(t *testing.T) {
	h := newHome(t)
	for _, sig := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP} {
		outcomes := map[int]int{}
		for n, reached := 0, true; reached; n++ {
			h.sh("printf old >f; printf new >input")
			var exit int
			exit, reached = h.signalAt(n, sig)
			outcomes[exit]++
			want := map[int]string{0: "f input new", ExitCalledOff: "f input old", 128 + int(sig): "f input old"}[exit]
			if got := h.sh("ls -A; cat f"); got != want {
				t.Errorf("after %v at stop %d it ended with %d, and left %s", sig, n, exit, got)
			}
		}
		if outcomes[0] < 4 || outcomes[ExitCalledOff] < 10 {
			t.Errorf("%v gave the codes %v", sig, outcomes)
		}
	}
}

func TestTheEndOfAWritesInputDoesNotOvertakeItsSignal(t *testing.T) {
	h := newHome(t)
	for range 200 {
		cmd := h.command(Op{Write, "f", ""}, "")
		cmd.Stdin = nil
		input, err := cmd.StdinPipe()
		must(t, errors.Join(err, cmd.Start()))
		_, err = input.Write(make([]byte, 1<<20)) // It is more than the pipe holds, so the filling has begun.
		must(t, errors.Join(err, cmd.Process.Signal(syscall.SIGHUP), input.Close()))
		_ = cmd.Wait() // The exit code says more.
		if left, err := os.ReadDir(h.dir); cmd.ProcessState.ExitCode() != ExitCalledOff || len(left) > 0 || err != nil {
			t.Fatalf("it ended with %v, and left %v: %v", cmd.ProcessState, left, err)
		}
	}
}

// The packages that wait for reflect take ten times as long to initialize as an operation does.
func TestTheProgramStartsBeforeMostPackages(t *testing.T) {
	cmd := newHome(t).command(Op{MakeDir, "d", ""}, "")
	cmd.Env = append(cmd.Env, "GODEBUG=inittrace=1")
	if trace, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(trace), "init os ") || strings.Contains(string(trace), "init reflect ") {
		t.Errorf("it gave %v after these packages:\n%s", err, trace)
	}
}

func TestARenameToAnotherMountGainsNoRightsFromItsNewDirectory(t *testing.T) {
	h := newHome(t)
	other, err := os.MkdirTemp("/dev/shm", "fileop") //nolint:usetesting // It must be on another mount.
	must(t, err)
	defer os.RemoveAll(other)
	h.sh("mkdir " + other + "/d; touch " + other + "/d/f")
	const none = "\xff\xff\xff\xff" // All may do all, and so may user 99.
	acl := "\x02\x00\x00\x00" + "\x01\x00\x07\x00" + none + "\x02\x00\x07\x00\x63\x00\x00\x00" + "\x04\x00\x07\x00" + none + "\x10\x00\x07\x00" + none + "\x20\x00\x07\x00" + none
	if err := unix.Setxattr(h.dir, "system.posix_acl_default", []byte(acl), 0); errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("the temporary directory has no ACLs")
	} else {
		must(t, err)
	}
	_, err = h.run(Op{Rename, other + "/d", "d"}, "")
	must(t, err)
	for _, name := range []string{"d", "d/f"} {
		names := make([]byte, 1<<10)
		if n, err := unix.Listxattr(filepath.Join(h.dir, name), names); err != nil || strings.Contains(string(names[:n]), "posix_acl") {
			t.Errorf("%s has the attributes %q: %v", name, names[:max(n, 0)], err)
		}
	}
}
