package volume

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"
)

// startServer starts the block server, and returns once it serves the disk.
func startServer(ctx context.Context, c Config, st *state) error {
	log, err := os.OpenFile(filepath.Join(c.Dir, logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := reexec.Command(ServerName, c.Dir)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=4")
	cmd.Dir, cmd.Stderr = "/", log
	// The server's mount namespace never holds its own volume. If it did, its exit could
	// be what unmounts the volume, and would wait for itself.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Unshareflags: syscall.CLONE_NEWNS}
	config, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	ready, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start block server: %w", err)
	}
	defer func() { go func() { _ = cmd.Wait() }() }()
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()

	// The server does nothing before it has its configuration, so Destroy always knows of it.
	st.Pid = cmd.Process.Pid
	if err := st.save(c.Dir); err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	if err = json.NewEncoder(config).Encode(c); err == nil {
		_, err = ready.Read(make([]byte, 1))
	}
	if err != nil {
		return errors.Join(ctx.Err(), explain(c.Dir, errServerEnded))
	}
	return nil
}

var errServerEnded = errors.New("block server ended")

// explain adds to err the reason for which the server in dir gave up, if it did.
func explain(dir string, err error) error {
	log, _ := os.ReadFile(filepath.Join(dir, logFile))
	if _, words, ok := strings.Cut("\n"+string(log), "\n"+failurePrefix); ok {
		words, _, _ = strings.Cut(words, "\n")
		return fmt.Errorf("%w: %s", err, words)
	}
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) == nil && fs.Bavail == 0 { // so it could not say
		return fmt.Errorf("%w: the host's disk is full", err)
	}
	return err
}

// killServer ends the server of the volume in dir, if pid is still that process.
func killServer(pid int, dir string) error {
	if pid == 0 {
		return nil
	}
	process, err := os.FindProcess(pid) // holds a pidfd, so the check below stays true
	if err != nil {
		return err
	}
	defer func() { _ = process.Release() }()
	if args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); string(args) != ServerName+"\x00"+dir+"\x00" {
		return nil
	}
	if err := process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("kill block server: %w", err)
	}
	return nil
}
