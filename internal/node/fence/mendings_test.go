package fence

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
)

func init() {
	// It says which thread writes. However that write ends, it then waits for its input, and fails if that wait does.
	reexec.Register("leaver", func() {
		runtime.LockOSThread()
		epoll, err := unix.EpollCreate1(0)
		err = errors.Join(err, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, 0, &unix.EpollEvent{Events: unix.EPOLLIN}),
			unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil))
		if fmt.Println(unix.Gettid()); err == nil {
			_, err = unix.Write(1, make([]byte, longWrite))
		}
		if err == nil {
			_, err = unix.EpollWait(epoll, make([]unix.EpollEvent, 1), -1)
		}
		if err != nil {
			log.Fatal(err)
		}
	})
}

// A process that leaves the cgroup stands for one that has got the id of a killed thread.
func TestAThawStopsNoThreadOutsideTheActor(t *testing.T) {
	r := newRig(t)
	actor, input, output, tid := r.start("leaver")
	_, err := output.Read([]byte{0})
	must(t, err)

	e, frozen := r.ownActor(0), mendings{}
	setFrozen(&e, "1")
	eventually(t, "the actor is frozen", r.frozen)
	before, err := hostproc.ReadStatus(tid)
	must(t, err)
	frozen.begin(&e, preview{})
	eventually(t, "the mending has stopped the thread and let it go", func() bool {
		now, _ := hostproc.ReadStatus(tid)
		return now.VoluntarySwitches >= before.VoluntarySwitches+2 && now.TracerPid == 0
	})
	must(t, os.WriteFile(filepath.Join(r.cgroup, "../cgroup.procs"), []byte(strconv.Itoa(actor.Process.Pid)), 0))
	eventually(t, "the thread waits", func() bool {
		where, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", tid))
		return string(where) == "ep_poll" || string(where) == "do_epoll_wait"
	})
	frozen.end([]digest{e.Actor}, Now()+time.Hour)
	if status, err := hostproc.ReadStatus(tid); err != nil || status.State != 'S' || status.TracerPid != 0 {
		t.Errorf("the thread is in state %c and traced by %d: %v", status.State, status.TracerPid, err)
	}
	must(t, errors.Join(input.Close(), actor.Wait()))
}

func TestTheLogTellsAHandoverFromAnEndedLease(t *testing.T) {
	for lease, want := range map[string]string{"": "INFO froze an actor for a handover", "over": "WARN froze an actor whose lease has ended"} {
		t.Run("lease="+lease, func(t *testing.T) {
			r := newRig(t)
			must(t, r.Admit("a", r.cgroup, r.link, lease))
			var text []byte
			eventually(t, "the freeze is logged", func() bool {
				text, _ = os.ReadFile(filepath.Join(r.dir, "watchdog.log"))
				return strings.Contains(string(text), filepath.Base(r.cgroup))
			})
			if !strings.Contains(string(text), want) {
				t.Errorf("the log says %q, want %q", text, want)
			}
		})
	}
}
