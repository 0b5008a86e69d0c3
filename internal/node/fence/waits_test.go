package fence

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

const longWrite = 4 << 20

func init() {
	// The writer fails if its one write ends short.
	reexec.Register("writer", func() {
		runtime.LockOSThread()
		n, err := 0, unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil)
		if err == nil {
			n, err = unix.Write(1, make([]byte, longWrite))
		}
		if n != longWrite {
			log.Fatal("wrote ", n, err)
		}
	})
	// The waiter says which thread waits for its input, and fails if that wait does.
	reexec.Register("waiter", func() {
		runtime.LockOSThread()
		epoll, err := unix.EpollCreate1(0)
		err = errors.Join(err, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, 0, &unix.EpollEvent{Events: unix.EPOLLIN}),
			unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil))
		if fmt.Println(unix.Gettid()); err == nil {
			_, err = unix.EpollWait(epoll, make([]unix.EpollEvent, 1), -1)
		}
		if err != nil {
			log.Fatal(err)
		}
	})
}

// start runs one of those programs in the rig's cgroup, and reads the id of the thread that it names.
func (r *rig) start(program string) (actor *exec.Cmd, input io.Closer, output io.Reader, tid pidns.HostPID) {
	group, err := os.Open(r.cgroup)
	must(r.t, err)
	defer group.Close()
	actor = reexec.Command(program)
	actor.Stderr, actor.SysProcAttr = os.Stderr, &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(group.Fd())}
	input, errIn := actor.StdinPipe()
	output, errOut := actor.StdoutPipe()
	must(r.t, errors.Join(errIn, errOut, actor.Start()))
	r.t.Cleanup(func() { _ = errors.Join(actor.Process.Kill(), actor.Wait()) })
	_, err = fmt.Fscanln(output, &tid)
	must(r.t, err)
	return actor, input, output, tid
}

func TestAFenceFailsNoWaitWithoutATimeout(t *testing.T) {
	r := newRig(t)
	actor, input, _, tid := r.start("waiter")
	for i := range 2 {
		eventually(t, "the actor waits", func() bool {
			where, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", tid))
			return string(where) == "ep_poll" || string(where) == "do_epoll_wait"
		})
		before, err := hostproc.ReadStatus(tid)
		must(t, err)
		r.admit(fmt.Sprint("over", i), -time.Second)
		eventually(t, "the watchdog has stopped the thread and let it go", func() bool {
			now, _ := hostproc.ReadStatus(tid)
			return now.VoluntarySwitches >= before.VoluntarySwitches+2 && now.TracerPid == 0 && r.frozen()
		})
		r.admit("live", time.Hour)
	}
	must(t, errors.Join(input.Close(), actor.Wait()))
}

// ownActor returns the entry of an actor in the rig's cgroup, of which its watchdog knows nothing.
func (r *rig) ownActor(deadline time.Duration) entry {
	e := entry{Deadline: deadline}
	copy(e.Cgroup[:], r.cgroup)
	return e
}

func TestAFenceShortensNoWrite(t *testing.T) {
	r := newRig(t)
	group, err := os.Open(r.cgroup)
	must(t, err)
	defer group.Close()
	actor := reexec.Command("writer")
	actor.Stderr, actor.SysProcAttr = os.Stderr, &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(group.Fd())}
	output, err := actor.StdoutPipe()
	must(t, errors.Join(err, actor.Start()))
	defer func() { _ = errors.Join(actor.Process.Kill(), actor.Wait()) }()
	e, frozen, got := r.ownActor(0), mendings{}, int64(0)
	for range 3 { // The first needs a call to make room for the rest, and the others find that rest.
		n, err := io.CopyN(io.Discard, output, longWrite/4)
		got += n
		must(t, err)
		eventually(t, "the last mending has let go", func() bool {
			return !slices.ContainsFunc(threadsOf(r.cgroup), func(tid pidns.HostPID) bool {
				status, _ := hostproc.ReadStatus(tid)
				return status.TracerPid != 0
			})
		})
		setFrozen(&e, "1")
		frozen.begin(&e, preview{})
		eventually(t, "the actor is frozen", r.frozen)
		frozen.end([]digest{e.Actor}, Now()+time.Hour)
		setFrozen(&e, "0")
	}
	n, err := io.Copy(io.Discard, output)
	if must(t, errors.Join(err, actor.Wait())); got+n != longWrite {
		t.Errorf("got %d bytes", got+n)
	}
}

// On a busy host the watchdog can stand still after it has read the table, while the lease is renewed.
func TestAnOldReadingOfTheTableFreezesNoActor(t *testing.T) {
	r := newRig(t)
	asOf := Now() - time.Second
	wake, _ := apply(map[uint32]entry{1: r.ownActor(asOf + time.Millisecond)}, asOf, nil, mendings{}, nil)
	if told, _ := os.ReadFile(filepath.Join(r.cgroup, "cgroup.freeze")); string(told) != "0\n" || wake > Now() {
		t.Errorf("the freezer says %q, and the table is read again in %v", told, wake-Now())
	}
}
