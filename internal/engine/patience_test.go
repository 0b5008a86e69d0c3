package engine_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// On a starved host a checkpoint's time can be over after a few attempts. Here it is over before the first stop.
func TestACheckpointIsNotGivenUpBeforeAStopHasHadItsLongestLimit(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.StartC("testdata/latecomer.c").Expect("running\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	unlock := lockPipe(t, pids[1], 9)
	starved := true
	_, err := a.Tree.Cut(t.Context(), engine.CutOptions{
		MayBeLong: true,
		Before: func(context.Context) error {
			if starved {
				time.Sleep(10 * time.Second)
				return obstacle.Busy
			}
			return nil
		},
		After: func(err error) error { starved = false; return err },
	})
	limit := regexp.MustCompile(`did not stop in (.*?):`).FindStringSubmatch(fmt.Sprint(err))
	if limit == nil {
		t.Fatalf("the last cut gave %v", err)
	}
	if waited, _ := time.ParseDuration(limit[1]); waited < 1600*time.Millisecond {
		t.Errorf("it was given up after this: %v", err)
	}
	unlock()
	a.Cut()
}

func TestAThreadThatIsLaterThanTheLongestLimitIsSaved(t *testing.T) {
	t.Parallel()
	must(t, cutLatecomer(t, 2*time.Second, 1))
}

func TestEachCheckpointWaitsLongerForAVeryLateThread(t *testing.T) {
	t.Parallel()
	must(t, cutLatecomer(t, 15*time.Second, 2))
}

func TestACommandRunsWhileACutWaitsForALateThread(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.StartC("testdata/latecomer.c").Expect("running\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	unlock := lockPipe(t, pids[1], 9)
	ctx, cancel := context.WithTimeout(t.Context(), 2*enginetest.Timeout)
	var cutting sync.WaitGroup
	defer cutting.Wait()
	defer cancel()
	defer unlock()
	cutting.Go(func() {
		for ctx.Err() == nil {
			_, _ = a.Tree.Cut(ctx, engine.CutOptions{MayBeLong: true}) // None can succeed.
		}
	})
	tracer := awaitLongHold(ctx, pids[1], 12*time.Second) // Only the second long wait lasts that long.
	a.Start("/bin/echo", "meanwhile").Expect("meanwhile\n")
	if status, _ := hostproc.ReadStatus(pids[1]); tracer == 0 || status.TracerPid != tracer {
		t.Error("the command has waited for the cut")
	}
}

// awaitLongHold returns the thread's tracer once one has had it for so long, or 0 if ctx ends.
func awaitLongHold(ctx context.Context, tid pidns.HostPID, delay time.Duration) pidns.HostPID {
	for since, tracer := time.Now(), pidns.HostPID(0); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if status, _ := hostproc.ReadStatus(tid); status.TracerPid == 0 || status.TracerPid != tracer {
			since, tracer = time.Now(), status.TracerPid
		} else if time.Since(since) > delay {
			return tracer
		}
	}
	return 0
}

// cutLatecomer makes so many checkpoints of an actor with a thread that cannot stop until a stop has waited so long for it.
func cutLatecomer(t *testing.T, delay time.Duration, checkpoints int) (err error) {
	a := enginetest.New(t)
	a.StartC("testdata/latecomer.c").Expect("running\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	unlock := lockPipe(t, pids[1], 9)
	ctx, cancel := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	var waited atomic.Bool
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		if awaitLongHold(ctx, pids[1], delay) != 0 {
			waited.Store(true)
			unlock()
		}
	})
	for range checkpoints {
		_, err = a.Tree.Cut(ctx, engine.CutOptions{MayBeLong: true, After: func(err error) error { return err }})
	}
	if err != nil && waited.Load() { // On a busy host another obstacle may have met a checkpoint whose time was over.
		a.Cut()
		return nil
	}
	return err
}

// lockPipe holds the lock of a process's pipe, with a splice that waits, and returns once the process waits for that.
func lockPipe(t *testing.T, pid pidns.HostPID, fd int) (unlock func()) {
	pipe, errPipe := unix.Open(fmt.Sprintf("/proc/%d/fd/%d", pid, fd), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, errors.Join(errPipe, err))
	spliced := make(chan error, 1)
	go func() {
		spliced <- helper.OnOwnThread(func() error {
			err := unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil) // A signal would free the lock.
			if err == nil {
				_, err = unix.Splice(pair[0], nil, pipe, nil, 1, 0)
			}
			return err
		})
	}()
	unlock = sync.OnceFunc(func() {
		must(t, errors.Join(unix.Shutdown(pair[1], unix.SHUT_WR), <-spliced, unix.Close(pipe), unix.Close(pair[0]), unix.Close(pair[1])))
	})
	t.Cleanup(unlock)
	for began := time.Now(); time.Since(began) < enginetest.Timeout; time.Sleep(time.Millisecond) {
		if call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid)); bytes.HasPrefix(call, fmt.Append(nil, unix.SYS_FCNTL, " ")) {
			return unlock
		}
	}
	t.Fatal("the process does not wait for its pipe")
	return nil
}
