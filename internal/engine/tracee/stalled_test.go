package tracee_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// Its death would end a program that has a filter of its own. Not parallel: other groups have the same ptrace server.
func TestAServerThatASignalHasStoppedIsContinued(t *testing.T) {
	v := startVictim(t, "testdata/victim.c")
	g, err := tracee.Stop(t.Context(), v.pid, patient)
	must(t, err)
	server, err := hostproc.ReadStatus(g.Server())
	must(t, errors.Join(err, unix.Kill(int(server.Tgid), unix.SIGSTOP)))
	for err == nil && server.State != 'T' {
		server, err = hostproc.ReadStatus(g.Server())
	}
	_, err = g.Procs[0].Call(unix.SYS_GETPID)
	_, failure := g.Release()
	must(t, errors.Join(err, failure))
	v.check("after the stop")
}

// The keeper hangs for as long as the program lives.
func TestAHungKeeperHoldsNoActorForGood(t *testing.T) {
	for who, lives := range map[string]bool{"stops": true, "hangs": false, "worker, and hangs": false} {
		t.Run(who, func(t *testing.T) {
			t.Parallel()
			v := startVictim(t, "testdata/childless.c")
			cmd := reexec.Command("doomed-keeper", strconv.Itoa(int(v.pid)), who)
			cmd.SysProcAttr, cmd.Env = nil, append(os.Environ(), "VICTIM="+strconv.Itoa(int(v.pid)))
			if !lives {
				cmd.Env = append(cmd.Env, "IMPATIENT=1")
			}
			must(t, cmd.Start())
			defer time.AfterFunc(enginetest.Timeout, func() { t.Error("the worker waits on"); _ = cmd.Process.Kill() }).Stop()
			_ = cmd.Wait() // It may be killed.
			v.awaitUntraced()
			_, _ = v.input.Write([]byte("\n")) // It may have no reader.
			if line, _ := v.output.ReadString('\n'); (line == "intact\n") != lives {
				t.Errorf("the program says %q", line)
			}
		})
	}
}

func init() {
	if os.Getenv("IMPATIENT") != "" {
		tracee.ErrandPatience = time.Second
	}
}

// Calls that keep the thread runnable stand in for a wait for a processor.
func TestNoLimitCountsTheTimeForWhichADebuggerIsRunnable(t *testing.T) {
	v := startVictim(t, "testdata/victim.c")
	ctx, cancel := context.WithCancel(t.Context())
	g, err := tracee.Stop(ctx, v.pid, patient)
	cancel()
	must(t, err)
	defer g.Indebt()()
	const size = 1 << 20
	buffer, err := g.Procs[0].Call(unix.SYS_MMAP, 0, size, unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, -1, 0)
	must(t, err)
	must(t, g.Procs[0].Run(slices.Repeat([]inject.Call{inject.NewCall(unix.SYS_GETRANDOM, buffer, size, 0)}, 600)...))
	_, err = g.Release()
	must(t, err)
}
