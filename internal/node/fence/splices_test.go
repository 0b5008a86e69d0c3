package fence

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"
)

func init() {
	reexec.Register("splicer", func() {
		for {
			if n, err := unix.Splice(0, nil, 1, nil, 1, 0); n == 0 || err != nil {
				log.Fatal(n, err)
			}
		}
	})
	reexec.Register("sender", func() {
		for {
			if n, err := unix.Sendfile(1, 0, nil, 1); n == 0 || err != nil {
				log.Fatal(n, err)
			}
		}
	})
	// The reader is a worker with one actor, whose output it reads.
	reexec.Register("reader", func() {
		f, err := Open(os.Args[1])
		if err == nil {
			err = errors.Join(f.Extend("lease", Now()+time.Hour), f.Admit("a", os.Args[2], nil, "lease"))
		}
		if err == nil {
			fmt.Println("reading")
			_, err = unix.Read(0, []byte{0})
		}
		log.Fatal(err)
	})
}

// waitsIn reports whether a thread of a process is in a system call whose description begins so.
func waitsIn(pid int, call string) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	return slices.ContainsFunc(paths, func(path string) bool {
		found, _ := os.ReadFile(path)
		return strings.HasPrefix(string(found), call)
	})
}

func TestAKilledWorkerEndsAlthoughItWaitsBehindASplice(t *testing.T) {
	killBehind(t, "splicer", unix.SYS_SPLICE)
}

func TestAKilledWorkerEndsAlthoughItWaitsBehindASendfile(t *testing.T) {
	killBehind(t, "sender", unix.SYS_SENDFILE)
}

func killBehind(t *testing.T, program string, call int) {
	r := newRig(t)
	group, err := os.Open(r.cgroup)
	must(t, err)
	defer group.Close()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	near, far := os.NewFile(uintptr(pair[0]), "near"), os.NewFile(uintptr(pair[1]), "far")
	output, w, err := os.Pipe()
	must(t, err)
	actor := reexec.Command(program)
	actor.Stdin, actor.Stdout, actor.SysProcAttr = near, w, &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(group.Fd())}
	must(t, errors.Join(actor.Start(), near.Close(), w.Close()))
	defer func() { _ = errors.Join(actor.Process.Kill(), actor.Wait(), far.Close(), output.Close()) }()
	eventually(t, "the actor waits", func() bool { return waitsIn(actor.Process.Pid, fmt.Sprint(call, " ")) })

	worker := reexec.Command("reader", t.TempDir(), r.cgroup)
	worker.Stdin, worker.Stderr, worker.SysProcAttr = output, os.Stderr, nil
	said, err := worker.StdoutPipe()
	must(t, errors.Join(err, worker.Start()))
	_, err = said.Read([]byte{0})
	must(t, err)
	eventually(t, "the worker waits", func() bool { return waitsIn(worker.Process.Pid, fmt.Sprint(unix.SYS_READ, " 0x0 ")) })
	must(t, worker.Process.Kill())
	ended := make(chan struct{})
	go func() { _ = worker.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(patience):
		t.Fatal("the worker does not end")
	}

	_, err = far.WriteString("x")
	must(t, errors.Join(err, far.Close()))
	if got, err := io.ReadAll(output); err != nil || string(got) != "x" {
		t.Errorf("the actor went on to write %q (%v)", got, err)
	}
}
