package tracee_test

import (
	"context"
	"errors"
	"log"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// killing is a job that kills the worker, the keeper, both or neither.
var killing = nscall.NewJob("killing", func(who string, _ []int) (none struct{}, err error) {
	if who == "worker" || who == "both" {
		err = unix.Kill(os.Getppid(), unix.SIGKILL)
	}
	if who == "keeper" || who == "both" {
		err = unix.Kill(os.Getpid(), unix.SIGKILL)
	}
	return none, err
})

func init() {
	// It runs that job, with its second argument, in a pause of the pid in its first.
	reexec.Register("doomed-keeper", func() {
		pid, _ := strconv.Atoi(os.Args[1])
		g, err := tracee.Stop(context.Background(), pid, patient)
		if err != nil {
			log.Fatal(err)
		}
		for err = nscall.ErrStarting; errors.Is(err, nscall.ErrStarting); time.Sleep(time.Millisecond) {
			_, err = killing.Run(g.Procs[0].Shield, os.Args[2], 0)
		}
		_, _ = g.Release() // The program tells the outcome.
	})
}

func TestAnActorDiesWithAKeeperThatHoldsItsQueue(t *testing.T) {
	for who, dies := range map[string]bool{"nobody": false, "worker": false, "keeper": true, "both": true} {
		t.Run(who, func(t *testing.T) {
			t.Parallel()
			v := startVictim(t, "testdata/childless.c")
			cmd := reexec.Command("doomed-keeper", strconv.Itoa(v.pid), who)
			cmd.SysProcAttr = nil
			_ = cmd.Run() // It may be killed.
			if v.awaitUntraced(); !dies {
				v.check("after the job")
				return
			}
			_, _ = v.input.Write([]byte("\n")) // It should have no reader.
			if line, _ := v.output.ReadString('\n'); line != "" {
				t.Errorf("the program runs on, and says %q", line)
			}
		})
	}
}
