package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/test/workloads"
)

// peer measures the pauses of the same agent under CRIU, which leaves it running after each dump.
// CRIU gets the easier job: its images go to memory, and nothing saves the agent's files.
func (t *trial) peer(ctx context.Context, m Member) (err error) {
	dir, err := os.MkdirTemp(t.Dir, "criu-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	ns, err := network.NewNamespace()
	if err != nil {
		return err
	}
	defer ns.Close()
	program, err := startBare(ns, dir, m)
	if err != nil {
		return err
	}
	running, ended := context.WithCancelCause(ctx)
	go func() { ended(fmt.Errorf("the agent ended: %w", program.Wait())) }()
	defer func() {
		_ = syscall.Kill(-program.Process.Pid, syscall.SIGKILL) // It may be gone.
		<-running.Done()
	}()

	a := &Agent{Member: m, Name: m.Language.Name, url: "http://agent", web: &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return network.Dial(ctx, ns, workloads.Port) },
	}}}
	if err := a.FirstAnswer(running); err != nil {
		return err
	}
	for range t.Windows {
		if _, _, err := a.rate(running, interval/2); err != nil {
			return err
		}
		// A dump that meets a fork or an exit can fail. It is tried again, and only one that worked counts.
		for try := 1; ; try++ {
			err := t.dump(running, ns, program.Process.Pid)
			report, statusErr := a.Status(running)
			if err == nil && statusErr == nil {
				t.add(m.Pace, "pause under CRIU (ms)", report.GapMs)
				break
			}
			if statusErr != nil || try == 20 {
				return errors.Join(err, statusErr)
			}
		}
	}
	return nil
}

// startBare runs an agent as a plain process in dir, with only the loopback of ns.
func startBare(ns *os.File, dir string, m Member) (*exec.Cmd, error) {
	if err := m.Language.CopyTo(dir); err != nil {
		return nil, err
	}
	err := network.Netlink(ns, func(h *netlink.Handle) error {
		return h.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
	})
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("env", append([]string{"PATH=/usr/local/bin:/usr/bin:/bin:/usr/local/go/bin"}, m.Language.Command...)...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = dir, append(m.Load.Env(), "HOME="+dir), &syscall.SysProcAttr{Setsid: true}
	return cmd, network.Enter(ns, cmd.Start)
}

func (t *trial) dump(ctx context.Context, ns *os.File, pid int) error {
	images, err := os.MkdirTemp("/dev/shm", "stet-criu-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(images)
	// CRIU must not be killed halfway, which could leave the agent stopped.
	cmd := exec.Command(t.CRIU, "dump", "--tree", fmt.Sprint(pid), "--images-dir", images, "--log-file", "log", "--no-default-config",
		"--leave-running", "--tcp-close", "--skip-in-flight", "--file-locks", "--network-lock", "skip")
	if err := network.Enter(ns, cmd.Run); err != nil {
		log, _ := os.ReadFile(filepath.Join(images, "log"))
		return fmt.Errorf("criu: %w: %.1000s", err, log)
	}
	return timers.Sleep(ctx, 100*time.Millisecond) // The agent notes a gap at its next turn.
}
