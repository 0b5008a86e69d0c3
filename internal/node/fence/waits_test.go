package fence

import (
	"errors"
	"fmt"
	"log"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

func init() {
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

func TestAFenceFailsNoWaitWithoutATimeout(t *testing.T) {
	r := newRig(t)
	group, err := os.Open(r.cgroup)
	must(t, err)
	defer group.Close()
	actor := reexec.Command("waiter")
	actor.Stderr, actor.SysProcAttr = os.Stderr, &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(group.Fd())}
	input, errIn := actor.StdinPipe()
	output, errOut := actor.StdoutPipe()
	must(t, errors.Join(errIn, errOut, actor.Start()))
	defer func() { _ = errors.Join(actor.Process.Kill(), actor.Wait()) }()
	var tid int
	_, err = fmt.Fscan(output, &tid)
	must(t, err)
	for i := range 2 {
		eventually(t, "the actor waits", func() bool {
			where, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", tid))
			return string(where) == "ep_poll" || string(where) == "do_epoll_wait"
		})
		before, err := tracee.ReadStatus(tid)
		must(t, err)
		r.admit(fmt.Sprint("over", i), -time.Second)
		eventually(t, "the watchdog has stopped the thread and let it go", func() bool {
			now, _ := tracee.ReadStatus(tid)
			return now.VoluntarySwitches >= before.VoluntarySwitches+2 && now.TracerPid == 0 && r.frozen()
		})
		r.admit("live", time.Hour)
	}
	must(t, errors.Join(input.Close(), actor.Wait()))
}
