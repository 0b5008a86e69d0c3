package pod

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

// refusedPause spaces the starts of a worker that exits with an error. One that has crashed starts at once, as its lease runs on.
const refusedPause = time.Second

// Keep runs the worker's command, again and again, until ctx ends or the container asks it to stop. It gives up on a worker that
// exits with an error before any has been healthy: no actor depends on it then, and Kubernetes shows the cause of a container that ends.
func Keep(ctx context.Context, c Config, worker []string) error {
	for _, lock := range []int{3, 4} {
		unix.CloseOnExec(lock)
	}
	// Kubernetes shields a critical pod from the kernel's killer, and every actor would inherit that.
	if err := errors.Join(os.WriteFile("/proc/self/oom_score_adj", []byte("0"), 0), enterRoot(c.root(), c.Data)); err != nil {
		return err
	}
	log, err := c.openLog()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for ; ; time.Sleep(tick) {
			if _, err := os.Stat(c.stopFile()); err == nil {
				stop()
			}
			trimLog(log)
		}
	}()
	var served atomic.Bool
	go func() {
		for !served.Load() && timers.Sleep(ctx, tick) == nil {
			healthy, _ := probe(ctx, c.Health, rpc.HealthPath) // One that does not answer is not.
			served.Store(healthy)
		}
	}()
	runtime.LockOSThread() // The worker gets its Pdeathsig when this thread ends.
	for ctx.Err() == nil {
		cmd := exec.CommandContext(ctx, worker[0], worker[1:]...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: unix.SIGTERM}
		cmd.Cancel = func() error { return cmd.Process.Signal(unix.SIGTERM) }
		err := cmd.Run()
		if ctx.Err() != nil {
			break
		}
		refused := cmd.ProcessState == nil || cmd.ProcessState.ExitCode() == 1
		if refused && !served.Load() {
			return fmt.Errorf("the worker cannot start: %w", err)
		}
		slog.Warn("the worker has ended, and is started again", "error", err)
		pause := tick
		if refused {
			pause = refusedPause
		}
		_ = timers.Sleep(ctx, pause) // The loop checks.
	}
	return nil
}
