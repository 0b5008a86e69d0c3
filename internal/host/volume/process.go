package volume

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A Server is the process of a block server that has no volume yet. Until it is given to
// [Open] it has touched nothing, and it ends with its caller.
type Server struct {
	dir     string
	process *os.Process
	config  io.WriteCloser
	ready   *os.File
}

// Launch starts a server for the volume that will be in dir, a path as from [Resolve].
// It does not wait for the process to load, which takes as long as the rest of Open.
func Launch(dir string) (s *Server, err error) {
	cmd := reexec.Command(ServerName, dir)
	cmd.Env, cmd.Dir = []string{"GOMAXPROCS=4"}, "/"
	// The server's mount namespace never holds its own volume. If it did, its exit could
	// be what unmounts the volume, and would wait for itself.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Unshareflags: syscall.CLONE_NEWNS}
	ready, stdout, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer stdout.Close()
	cmd.Stdout = stdout
	config, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		ready.Close()
		return nil, fmt.Errorf("start block server: %w", err)
	}
	go func() { _ = cmd.Wait() }()
	return &Server{dir, cmd.Process, config, ready}, nil
}

// Close ends the server, unless Open has given it a volume.
func (s *Server) Close() {
	s.config.Close()
	s.ready.Close()
}

// startServer configures the block server, and returns once it serves the disk.
func startServer(ctx context.Context, c Config, base page.Space, told serverConfig, st *state) (err error) {
	s := c.Server
	if s == nil {
		if s, err = Launch(c.Dir); err != nil {
			return err
		}
	}
	defer s.Close()
	if s.dir != c.Dir {
		return fmt.Errorf("the block server was launched for %s", s.dir)
	}
	defer context.AfterFunc(ctx, func() { _ = s.process.Kill() })()

	// The server does nothing before it has its configuration, so Destroy always knows of it.
	st.Pid = s.process.Pid
	if err := st.save(c.Dir); err != nil {
		return err
	}
	if base != nil {
		told.Present = base.Present()
	}
	if on, ok := base.(*OnImage); ok {
		told.Image, told.Shown = on.image.Present(), on.shown
	}
	if err = gob.NewEncoder(s.config).Encode(told); err == nil {
		_, err = s.ready.Read(make([]byte, 1))
	} else if c.Server != nil && ctx.Err() == nil { // It has died while it waited, and so has touched nothing.
		c.Server = nil
		return startServer(ctx, c, base, told, st)
	}
	if err != nil {
		return errors.Join(ctx.Err(), explain(c.Dir, errServerEnded))
	}
	return nil
}

// configure waits for the server's configuration, and sends its standard error to the volume's log.
func configure() (c serverConfig, err error) {
	if err := gob.NewDecoder(os.Stdin).Decode(&c); err != nil {
		return c, err
	}
	log, err := os.OpenFile(filepath.Join(c.Dir, logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return c, err
	}
	defer log.Close()
	return c, unix.Dup2(int(log.Fd()), unix.Stderr)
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

// serverDir returns the volume's directory if process pid is a block server.
func serverDir(pid int) (dir string, ok bool) {
	args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.CutPrefix(strings.TrimSuffix(string(args), "\x00"), ServerName+"\x00")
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
	if its, ok := serverDir(pid); !ok || its != dir {
		return nil
	}
	if err := process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("kill block server: %w", err)
	}
	return nil
}
