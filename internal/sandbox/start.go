package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/cgroup"
)

// Config describes a sandbox.
type Config struct {
	ID, Hostname string
	// Dir holds private state on the host, for Attach and Destroy.
	Dir string
	// Root is the directory that becomes /, and holds everything that the actor
	// writes. Files in it have the actor's ids, so keep it from the host's users.
	Root string
	// RunDir is a host directory shown read-only at /run/stet, or "" for none.
	RunDir string
	// Init is the program that becomes pid 1. It starts with every capability in the
	// user namespace, an empty environment, and descriptors 0 to 2 on /dev/null.
	Init []byte
	// Cgroup names the actor's cgroup below the caller's. The default comes from ID and Dir.
	Cgroup string
	// Memory and Pids limit bytes and tasks. Zero is no limit.
	Memory int64
	Pids   int
	// Monotonic and Boottime are what the clocks read at the start. Zero is a new actor.
	Monotonic, Boottime time.Duration
	// ResolvConf is the content of /etc/resolv.conf.
	ResolvConf []byte
	// Hide lists host paths that the actor must not see even if others may read them,
	// such as Stet's own configuration. Dir and Root are always hidden.
	Hide []string
}

// A plan is what the builder and its child are told.
type plan struct {
	Config
	HostID  int
	Offsets clocks
	Paths   cgroup.Paths
}

// built is the builder's answer.
type built struct {
	Pid    int
	Mounts []mount
}

var validHostname = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Start builds a sandbox and returns once init has been executed.
// It first destroys any sandbox that was started with the same Dir.
func Start(ctx context.Context, c Config) (*Sandbox, error) {
	if err := c.complete(); err != nil {
		return nil, fmt.Errorf("start sandbox: %w", err)
	}
	s, err := start(ctx, c)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start sandbox: %w", err), Destroy(c.Dir))
	}
	return s, nil
}

// complete checks c, fills in its defaults and resolves its paths.
func (c *Config) complete() error {
	c.Hostname = cmp.Or(c.Hostname, "stet")
	switch {
	case c.Dir == "" || c.Root == "" || len(c.Init) == 0:
		return errors.New("a directory, a root and an init are required")
	case !validHostname.MatchString(c.Hostname):
		return fmt.Errorf("bad host name %q: use up to 64 letters, digits, dots, dashes and underscores", c.Hostname)
	case c.Memory < 0 || c.Pids < 0 || c.Monotonic < 0 || c.Boottime < 0:
		return errors.New("a limit or a clock is negative")
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	var hide []string
	for _, path := range append([]string{c.Dir, c.Root}, c.Hide...) {
		abs, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		resolved, err := filepath.EvalSymlinks(abs)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		hide = append(hide, cmp.Or(resolved, abs))
	}
	c.Root, c.Hide = hide[1], hide
	sum := sha256.Sum256([]byte(hide[0]))
	c.Cgroup = cmp.Or(c.Cgroup, fmt.Sprintf("stet-%s-%x", c.ID, sum[:6]))
	return nil
}

func start(ctx context.Context, c Config) (_ *Sandbox, err error) {
	if err := Destroy(c.Dir); err != nil {
		return nil, err
	}
	st := state{Limits: cgroup.Limits{Memory: c.Memory, Pids: c.Pids}}
	if st.Cgroup, err = cgroup.Below(c.Cgroup); err != nil {
		return nil, err
	}
	if st.Cgroup.Populated() { // by another sandbox, which a later Destroy must not kill
		return nil, fmt.Errorf("cgroup %s is in use", st.Cgroup.Unified)
	}
	if err := st.save(c.Dir); err != nil {
		return nil, err
	}
	if _, err := cgroup.Create(st.Cgroup, st.Limits); err != nil {
		return nil, err
	}
	if st.HostID, err = claimIDs(st.Cgroup.Unified); err != nil {
		return nil, fmt.Errorf("claim host ids: %w", err)
	}
	if st.OwnOffsets, err = ownOffsets(); err != nil {
		return nil, err
	}
	want := clocks{cmp.Or(c.Monotonic, freshUptime), cmp.Or(c.Boottime, freshUptime)}
	st.Offsets = want.sub(readClocks()).add(st.OwnOffsets)

	b, err := runBuilder(ctx, plan{Config: c, HostID: st.HostID, Offsets: st.Offsets, Paths: st.Cgroup})
	if err != nil {
		return nil, err
	}
	st.Pid, st.Mounts = b.Pid, b.Mounts
	if err := st.save(c.Dir); err != nil {
		return nil, err
	}
	return attach(c.Dir, st)
}

func runBuilder(ctx context.Context, p plan) (b built, err error) {
	in, err := json.Marshal(p)
	if err != nil {
		return b, err
	}
	var stderr bytes.Buffer
	cmd := reexec.Command(builderName)
	cmd.Env = helperEnv
	cmd.Stdin, cmd.Stderr = bytes.NewReader(in), &stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Unshareflags: syscall.CLONE_NEWNS}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return b, err
	}
	if err := cmd.Start(); err != nil {
		return b, err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill(); out.Close() })()
	err = json.NewDecoder(out).Decode(&b)
	if err == nil || ctx.Err() != nil {
		// The builder's exit waits for its copy of the host's mounts to be taken down.
		go func() { _ = cmd.Wait() }()
		return b, ctx.Err()
	}
	if exit := cmd.Wait(); stderr.Len() == 0 {
		return b, fmt.Errorf("builder: %w", cmp.Or(exit, err))
	}
	return b, errors.New(strings.TrimSpace(stderr.String()))
}
