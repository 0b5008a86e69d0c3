package sqlite_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/sqlite"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

var otherBuild = flag.String("opens", "", "testdata/opens.c, linked with another build of SQLite")

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A child is a traced process, to which the database's device has the number of the test's choice.
type child struct {
	t      *testing.T
	pid    int
	memory *os.File
	regs   unix.PtraceRegs
	status unix.WaitStatus
	shown  shmem.FileID
}

// resume reports whether the next stop is at the end of an fstat of the database, and its descriptor.
func (c *child) resume(how func(pid int) error) (fd int, statted bool) {
	must(c.t, how(c.pid))
	if c.wait(); !c.status.Stopped() {
		return 0, false
	}
	must(c.t, unix.PtraceGetRegs(c.pid, &c.regs))
	result := map[uint64]uint64{unix.SYS_STAT: c.regs.Rsi, unix.SYS_FSTAT: c.regs.Rsi, unix.SYS_NEWFSTATAT: c.regs.Rdx}[c.regs.Orig_rax]
	inode := make([]byte, 8)
	if _, err := c.memory.ReadAt(inode, int64(result+8)); err != nil || c.regs.Rax != 0 || string(inode) != string(amd64.Words(c.shown.Inode)) {
		return 0, false
	}
	_, err := c.memory.WriteAt(amd64.Words(c.shown.Device), int64(result))
	must(c.t, err)
	return int(int32(c.regs.Rdi)), int32(c.regs.Rdi) >= 0
}

func (c *child) wait() {
	_, err := unix.Wait4(c.pid, &c.status, 0, nil)
	must(c.t, err)
	if c.status.Stopped() && c.status.StopSignal() != unix.SIGTRAP {
		c.t.Fatal(c.status.StopSignal())
	}
}

func toNextCall(pid int) error { return unix.PtraceSyscall(pid, 0) }

func (c *child) renumber(last int, is shmem.FileID) error {
	vectors := make([]byte, 16<<10)
	size, err := ptrace.MakeRequest(ptrace.Request{Op: unix.PTRACE_GETREGSET, Tid: pidns.HostPID(c.pid), Addr: unix.NT_X86_XSTATE}, vectors)
	must(c.t, err)
	p := sqlite.Process{Memory: c.memory, Threads: []sqlite.Thread{{Regs: &c.regs, Vectors: [][]byte{vectors}}}}
	proc, err := procfs.NewProc(c.pid)
	must(c.t, err)
	mappings, err := proc.ProcMaps()
	must(c.t, err)
	for _, m := range mappings {
		if r := (page.Range{Start: uint64(m.StartAddr), End: uint64(m.EndAddr)}); m.Perms.Write {
			p.Writable = p.Writable.Append(r)
		} else if m.Perms.Execute {
			p.Code = p.Code.Append(r)
		}
	}
	p.Written = p.Writable
	files := map[int]sqlite.File{}
	for fd := unix.Stderr + 1; fd <= last; fd++ {
		files[fd] = sqlite.File{Path: "db", Was: c.shown, Is: is}
	}
	_, refusal := p.Renumber(files)
	c.shown = is
	must(c.t, unix.PtraceSetRegs(c.pid, &c.regs))
	_, err = ptrace.MakeRequest(ptrace.Request{Op: unix.PTRACE_SETREGSET, Tid: pidns.HostPID(c.pid), Addr: unix.NT_X86_XSTATE}, vectors[:size])
	must(c.t, err)
	return refusal
}

func command(t *testing.T, connection string) []string {
	program, db := filepath.Join(t.TempDir(), "opens"), filepath.Join(t.TempDir(), "db")
	code := enginetest.CompileC(t, "testdata/opens.c", "-l:libsqlite3.so.0")
	syscall.ForkLock.RLock() // Another test's child would keep the file busy.
	defer syscall.ForkLock.RUnlock()
	must(t, errors.Join(os.WriteFile(program, code, 0o700), os.WriteFile(db, nil, 0o600)))
	return []string{cmp.Or(*otherBuild, program), db, connection}
}

// run renumbers the database so many instructions after the program's first fstat of it since its mark.
func run(t *testing.T, args []string, instructions int) (refused bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var st unix.Stat_t
	must(t, unix.Stat(args[1], &st))
	pid, err := syscall.ForkExec(args[0], args, &syscall.ProcAttr{Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Ptrace: true}})
	must(t, err)
	c := child{t: t, pid: pid, shown: shmem.FileID{Device: unix.Mkdev(0, 5001), Inode: st.Ino}}
	c.wait()
	must(t, unix.PtraceSetOptions(pid, unix.PTRACE_O_EXITKILL))
	c.memory, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	must(t, err)
	defer c.memory.Close()
	for c.regs.Orig_rax != unix.SYS_GETPPID {
		c.resume(toNextCall)
	}
	var fd int
	for statted := false; !statted; {
		fd, statted = c.resume(toNextCall)
	}
	for range instructions {
		c.resume(unix.PtraceSingleStep)
	}
	err = c.renumber(fd, shmem.FileID{Device: unix.Mkdev(0, 7002), Inode: st.Ino})
	if errors.Is(err, sqlite.ErrOpening) {
		must(t, unix.Kill(pid, unix.SIGKILL))
		c.wait()
		return true
	}
	for c.status.Stopped() {
		c.resume(toNextCall)
	}
	if err != nil || c.status != 0 {
		t.Fatalf("%d instructions after the fstat: status %#x, error %v", instructions, c.status, err)
	}
	return false
}

// The first fstat of an open is the one by which SQLite looks for its record. While it makes a new one, a refusal is right too.
func TestADatabaseIsRenumberedAtEachInstructionOfItsLookup(t *testing.T) {
	const lookup = 64
	for connection, last := range map[string]int{"first": lookup, "second": lookup, "again": 450} {
		t.Run(connection, func(t *testing.T) {
			t.Parallel()
			args := command(t, connection)
			for n := range last {
				if run(t, args, n) && n < lookup {
					t.Errorf("it is refused %d instructions after the fstat", n)
				}
			}
		})
	}
}
