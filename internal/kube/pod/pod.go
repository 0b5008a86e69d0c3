// Package pod runs a worker in a Kubernetes pod, so that the worker and its actors outlive the pod's container.
//
// The container's own process, [Attend], is only a handle. It starts a keeper in a cgroup beside the container's, with a copy of the image as
// its root. The keeper, [Keep], runs the worker and restarts it, as systemd would. A new container finds the keeper, and takes over its log.
// That cgroup is still the pod's, so Kubernetes accounts for the actors, and ends all of them when it deletes the pod.
package pod

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// tick spaces the looks at the other process.
const tick = 100 * time.Millisecond

// Config describes the worker of one pod.
type Config struct {
	// UID is the pod's.
	UID string
	// Run is a directory that lasts as long as the pod, and Data one of the node's, on ext4, XFS or Btrfs.
	Run, Data string
	// Health is the host:port of the worker's health-listen.
	Health string
}

// The keeper holds a lock on keeperFile, and stops once stopFile exists. All of its processes write to the FIFO logFile.
func (c Config) keeperFile() string { return filepath.Join(c.Run, "keeper") }
func (c Config) stopFile() string   { return filepath.Join(c.Run, "stop") }
func (c Config) logFile() string    { return filepath.Join(c.Run, "log") }
func (c Config) root() string       { return filepath.Join(c.Data, "system") }

// Attend copies the keeper's log to out until the keeper has ended, which it asks for once ctx has.
// Unless the pod has one, it starts it with that command, which must call [Keep].
func Attend(ctx context.Context, c Config, keeper []string, out io.Writer) error {
	group, err := podGroup(c.UID)
	if err != nil {
		return err
	}
	log, err := c.openLog()
	if err != nil {
		return err
	}
	held, err := tryLock(c.keeperFile())
	if errors.Is(err, unix.EWOULDBLOCK) {
		fmt.Fprintln(out, "This container is new, and the worker has gone on without one.")
	} else if err != nil {
		return err
	} else if (cgroup.Paths{Unified: group}).Populated() {
		fmt.Fprintln(out, "The last worker has lost its keeper. The next starts once that one has drained itself.")
	}
	defer copyLog(log, out)()
	if held != nil {
		if err := errors.Join(c.startKeeper(ctx, group, held, keeper), held.Close()); err != nil {
			return err
		}
	}
	for stopping := false; ; time.Sleep(tick) {
		if ctx.Err() != nil && !stopping {
			stopping = os.WriteFile(c.stopFile(), nil, 0o600) == nil
		}
		if held, err := tryLock(c.keeperFile()); err == nil && stopping {
			return held.Close()
		} else if err == nil {
			return errors.Join(errors.New("the worker has ended"), held.Close())
		}
	}
}

func (c Config) startKeeper(ctx context.Context, group string, held *os.File, command []string) error {
	if err := AwaitSilence(ctx, c.Health, 0); err != nil {
		return err
	}
	leaf, err := renewGroup(ctx, group)
	if err != nil {
		return err
	}
	defer leaf.Close()
	data, err := tryLock(c.root() + ".lock")
	if err != nil {
		return fmt.Errorf("another worker uses the node's directory: %w", err)
	}
	defer data.Close()
	if err := errors.Join(copyImage(ctx, c.root()), os.RemoveAll(c.stopFile())); err != nil {
		return err
	}
	log, err := os.OpenFile(c.logFile(), os.O_RDWR, 0) // As each writer is a reader too, none gets SIGPIPE.
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{held, data}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Unshareflags: unix.CLONE_NEWNS, UseCgroupFD: true, CgroupFD: int(leaf.Fd())}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start the keeper: %w", err)
	}
	go cmd.Wait() //nolint:errcheck // It has logged why it ends.
	return nil
}

// tryLock returns an open file that holds the lock on path, or fails with EWOULDBLOCK.
func tryLock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(&os.PathError{Op: "lock", Path: path, Err: err}, file.Close())
	}
	return file, nil
}

// AwaitSilence returns once nothing has listened at a worker's health-listen for that long.
func AwaitSilence(ctx context.Context, health string, quiet time.Duration) error {
	for heard := time.Now(); ; {
		if _, err := probe(ctx, health, monitor.LivePath); !errors.Is(err, unix.ECONNREFUSED) {
			heard = time.Now()
		} else if time.Since(heard) >= quiet {
			return nil
		}
		if err := timers.Sleep(ctx, 5*tick); err != nil {
			return err
		}
	}
}

var prober = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func probe(ctx context.Context, health, path string) (ok bool, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+health+path, nil)
	if err != nil {
		return false, err
	}
	res, err := prober.Do(req)
	if err != nil {
		return false, err
	}
	return res.StatusCode == http.StatusOK, res.Body.Close()
}
