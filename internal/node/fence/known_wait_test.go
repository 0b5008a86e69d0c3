//go:build known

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
)

func init() {
	// It says when its 3 s begin, and fails unless the wait ends by its timeout, on time.
	reexec.Register("timed waiter", func() {
		runtime.LockOSThread()
		epoll, err := unix.EpollCreate1(0)
		err = errors.Join(err, unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil))
		began := time.Now()
		if fmt.Println("waiting"); err == nil {
			_, err = unix.EpollWait(epoll, make([]unix.EpollEvent, 1), 3000)
		}
		if took := time.Since(began); err != nil || took < 3*time.Second || took > 3500*time.Millisecond {
			log.Fatal("the wait took ", took, ": ", err)
		}
	})
}

// The watchdog mends only waits without a timeout.
func TestKnownAFenceFailsAWait(t *testing.T) {
	r := newRig(t)
	group, err := os.Open(r.cgroup)
	must(t, err)
	defer group.Close()
	actor := reexec.Command("timed waiter")
	actor.Stderr, actor.SysProcAttr = os.Stderr, &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(group.Fd())}
	output, err := actor.StdoutPipe()
	must(t, errors.Join(err, actor.Start()))
	defer func() { _ = errors.Join(actor.Process.Kill(), actor.Wait()) }()
	_, err = fmt.Fscan(output, new(string))
	must(t, err)
	r.admit("ending", time.Second)
	eventually(t, "the actor is frozen", r.frozen)
	time.Sleep(200 * time.Millisecond)
	r.admit("live", time.Hour)
	must(t, actor.Wait())
}
