package tracee_test

import (
	"context"
	"errors"
	"log"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// killing is a job that kills those whom it names, of the ptrace server, the worker and the keeper. It may also stop or hang.
var killing = nscall.NewJob("killing", func(who string, _ []int) (none struct{}, err error) {
	worker := os.Getppid()
	if strconv.Itoa(worker) != os.Getenv("WORKER") { // An orphan's parent is the machine's init, whose descendants are all processes.
		return none, errors.New("the worker has ended")
	}
	if strings.Contains(who, "server") {
		helpers, _ := tracee.Walk(pidns.HostPID(worker))
		for _, pid := range helpers[1:] {
			if pid != pidns.Self() {
				err = unix.Kill(int(pid), unix.SIGKILL)
			}
		}
	}
	if strings.Contains(who, "worker") {
		err = unix.Kill(worker, unix.SIGKILL)
	}
	if strings.Contains(who, "keeper") {
		err = unix.Kill(os.Getpid(), unix.SIGKILL)
	}
	if who == "stops" {
		err = unix.Kill(os.Getpid(), unix.SIGSTOP)
	}
	for victim, _ := strconv.Atoi(os.Getenv("VICTIM")); strings.HasSuffix(who, "hangs") && unix.Kill(victim, 0) == nil; {
		time.Sleep(100 * time.Millisecond)
	}
	return none, err
})

func init() {
	// It runs that job, with its second argument, in a pause of the pid in its first.
	reexec.Register("doomed-keeper", func() {
		pid, _ := pidns.Parse[pidns.HostPID](os.Args[1])
		g, err := tracee.Stop(context.Background(), pid, patient)
		if err = errors.Join(err, os.Setenv("WORKER", strconv.Itoa(os.Getpid()))); err != nil {
			log.Fatal(err)
		}
		for err = nscall.ErrStarting; errors.Is(err, nscall.ErrStarting); time.Sleep(time.Millisecond) {
			_, err = killing.Run(g.Procs[0].Shield, os.Args[2], 0)
		}
		_, _ = g.Release() // The program tells the outcome.
	})
}

// killInAJob reports whether a program runs on after that job.
func killInAJob(t *testing.T, who string) (lives bool) {
	v := startVictim(t, "testdata/childless.c")
	cmd := reexec.Command("doomed-keeper", strconv.Itoa(int(v.pid)), who)
	cmd.SysProcAttr = nil
	_ = cmd.Run() // It may be killed.
	v.awaitUntraced()
	_, _ = v.input.Write([]byte("\n")) // It may have no reader.
	line, _ := v.output.ReadString('\n')
	return line == "intact\n"
}

func TestAnActorDiesWithAKeeperThatHoldsItsQueue(t *testing.T) {
	for who, want := range map[string]bool{
		"nobody": true, "worker": true, "server": true,
		"keeper": false, "worker and keeper": false, "server and keeper": false, "server, worker and keeper": false,
	} {
		t.Run(who, func(t *testing.T) {
			t.Parallel()
			if lives := killInAJob(t, who); lives != want {
				t.Errorf("the program runs on: %t", lives)
			}
		})
	}
}
