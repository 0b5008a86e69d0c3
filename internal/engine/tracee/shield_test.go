package tracee_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func init() { reexec.Register("doomed-shielder", doomedShielder) }

// doomedShielder makes an orphan of the pid in its first argument and shields that pid. It
// dies after as many requests as the second says, or behind the shield if that is 0.
func doomedShielder() {
	pid, _ := pidns.Parse[pidns.HostPID](os.Args[1])
	last, _ := strconv.Atoi(os.Args[2])
	die := func() error { return unix.Kill(os.Getpid(), unix.SIGKILL) }
	var requests atomic.Int64
	var counting atomic.Bool
	tracee.SetAfterRequest(func() {
		if counting.Load() && requests.Add(1) == int64(last) {
			_ = die()
		}
	})
	g, err := tracee.Stop(context.Background(), pid, patient)
	if err != nil {
		log.Fatal(err)
	}
	p := g.Procs[0]
	if len(os.Args) > 3 {
		tracee.SetShieldTime(time.Millisecond)
	}
	if last == 0 {
		log.Fatal(p.Shield(func(latch int) error {
			if len(os.Args) > 3 { // An errand that lasts until the end of this process's input.
				errand := exec.Command("cat")
				errand.Stdin, errand.ExtraFiles = os.Stdin, []*os.File{os.NewFile(uintptr(latch), "latch")}
				if err := errand.Start(); err != nil {
					return err
				}
			}
			return die()
		}))
	}
	tracee.SetShieldTime(time.Millisecond)
	counting.Store(true)
	orphan, err := p.ForkOrphan()
	if err != nil {
		log.Fatal(err)
	}
	err = errors.Join(orphan.Kill(), p.Shield(func(int) error { return p.Shield(func(int) error { return nil }) }))
	if _, releaseErr := g.Release(); err != nil || releaseErr != nil {
		log.Fatal(err, releaseErr)
	}
}

func runShielder(t *testing.T, v *victim, last int) (survived bool) {
	t.Helper()
	cmd := reexec.Command("doomed-shielder", strconv.Itoa(int(v.pid)), strconv.Itoa(last))
	cmd.SysProcAttr = nil
	out, err := cmd.CombinedOutput()
	if err != nil && cmd.ProcessState.Exited() {
		t.Fatalf("the tracer failed: %v %s", err, out)
	}
	v.awaitUntraced()
	return err == nil
}

func TestOrphanLeavesNoZombieWheneverItsTracerDies(t *testing.T) {
	v := startVictim(t, "testdata/childless.c")
	step := 1
	for ; !runShielder(t, v, step); step++ {
		v.check(fmt.Sprint("after request ", step))
	}
	if v.check("at the end"); step < 30 {
		t.Errorf("the tracer made only %d requests", step)
	}
}

func TestShieldOutlastsItsTracer(t *testing.T) {
	v := startVictim(t, "testdata/victim.c")
	began := time.Now()
	runShielder(t, v, 0)
	if v.check("after the shield"); time.Since(began) < time.Second {
		t.Errorf("the program ran again after %v", time.Since(began))
	}
}

func TestShieldLastsAsLongAsASlowErrand(t *testing.T) {
	v := startVictim(t, "testdata/victim.c")
	input, finish, err := os.Pipe()
	must(t, err)
	defer input.Close()
	defer finish.Close()
	cmd := reexec.Command("doomed-shielder", strconv.Itoa(int(v.pid)), "0", "errand")
	cmd.SysProcAttr, cmd.Stdin = nil, input
	if err := cmd.Run(); cmd.ProcessState.Exited() {
		t.Fatalf("the tracer failed: %v", err)
	}
	time.Sleep(300 * time.Millisecond)
	_, tids := tracee.Walk(v.pid)
	for _, tid := range tids {
		if status, _ := hostproc.ReadStatus(tid); status.TracerPid == 0 {
			t.Errorf("thread %d runs beside the errand", tid)
		}
	}
	must(t, finish.Close())
	v.awaitUntraced()
	v.check("after the errand")
}
