package local

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/config"
)

const (
	keeperName = "stet-node"
	binaryName = "stet"
	// restartEvery spaces the starts of a role that keeps failing.
	restartEvery = time.Second
)

func init() {
	register(keeperName, keep)
	register(hubName, func(c *cluster, _ string) error { return runHub(c) })
}

// register makes body the program of a process whose arguments are a cluster's
// directory and the name of its group.
func register(program string, body func(c *cluster, name string) error) {
	reexec.Register(program, func() {
		c, err := load(os.Args[1])
		if err == nil {
			err = c.group(os.Args[2]).settle()
		}
		if err == nil {
			err = body(c, os.Args[2])
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, program+":", err)
			os.Exit(1)
		}
	})
}

// failurePath names a file that exists once a node's role has failed by itself.
func (c *cluster) failurePath(n node) string { return c.path("logs", n.name+".failed") }

// keep runs a node's role, and runs it again whenever it ends.
func keep(c *cluster, name string) error {
	n, err := c.node(name)
	if err != nil {
		return err
	}
	// Catching a signal that our caller ignored keeps actors from inheriting that.
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP, unix.SIGINT)
	for {
		began := time.Now()
		cmd := reexec.Command(binaryName, string(n.role), "--config", config.BundlePath(c.dir, name))
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &unix.SysProcAttr{Setsid: true} // as under systemd
		err := cmd.Run()
		slog.Warn("the node's process ended, and will be started again", "status", err)
		if cmd.ProcessState == nil || cmd.ProcessState.ExitCode() > 0 {
			_ = os.WriteFile(c.failurePath(n), nil, 0o600) // without it, Up waits for its timeout
		}
		time.Sleep(restAfter(cmd.ProcessState, time.Since(began)))
	}
}

// restAfter returns the wait before a role's next start. One that was killed has none, as a worker then has only the rest of its lease.
func restAfter(end *os.ProcessState, ran time.Duration) time.Duration {
	if end != nil && end.Sys().(syscall.WaitStatus).Signal() == unix.SIGKILL {
		return 0
	}
	return restartEvery - ran
}
