package actor

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"path"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/host/fileop"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/network"
)

const (
	workDir     = "/app"
	usualPath   = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin:/usr/local/go/bin"
	mainSession = engine.MainSession
	commandsDir = "commands"
)

// complete gives a command the actor's user, directory and environment, under its own.
func (in *parts) complete(s command.Spec) (engine.Command, error) {
	image := in.record.Image
	cmd := engine.Command{Args: s.Args, Dir: s.Dir, TTY: s.TTY, Rows: s.Rows, Cols: s.Cols, Stdin: s.Stdin}
	if !path.IsAbs(cmd.Dir) {
		cmd.Dir = strings.TrimSuffix(cmp.Or(image.Dir, workDir)+"/"+cmd.Dir, "/")
	}
	home := "/root"
	name := cmp.Or(s.User, image.User)
	if name == "" && in.record.Spec.Image != "" { // An image's root has the home and the groups that its files give it.
		name = "0"
	}
	if name != "" {
		u, err := in.sandbox.User(name)
		if err != nil {
			return cmd, err
		}
		cmd.User, home = task.User{UID: u.UID, GID: u.GID, Groups: u.Groups}, cmp.Or(u.Home, "/")
	}
	if s.Dir == "" { // As after a login. Otherwise no plain command could make the directory again.
		cmd.OtherDirs = []string{home, "/"}
	}
	defaults := []string{"PATH=" + usualPath, "HOME=" + home, "HOSTNAME=" + spec.Bare(in.record.Spec.Name)}
	if cmd.TTY {
		defaults = append(defaults, "TERM=xterm")
	}
	var login []string
	if isFileCall := len(s.Args) > 0 && s.Args[0] == fileop.Path; s.User != "" && len(image.Env) > 0 && (s.Login || isFileCall) {
		if own, err := in.sandbox.User(cmp.Or(image.User, "0")); err != nil || own.UID != cmd.User.UID {
			login = []string{"HOME=" + home}
		}
	}
	cmd.Env = spec.MergeEnv(defaults, in.trust(), image.Env, login, in.record.Spec.Env, s.Env)
	return cmd, nil
}

// Commands returns the commands that users have started, here or before a move.
func (in *parts) Commands() *command.Set { return in.commands }

func (in *parts) openCommands() error {
	in.commands = command.NewSet(in.ctx, command.Config{
		Dir: in.path(commandsDir), Epoch: in.record.Epoch, Spawn: in.spawn, Fail: in.cancel, Saved: in.savedLog, Room: in.diskRoom, Clock: in.monotonic, Reachable: in.heard,
	})
	return os.MkdirAll(in.path(commandsDir), 0o700)
}

func (in *parts) monotonic() time.Duration {
	now, _ := in.sandbox.Clocks()
	return now
}

func (in *parts) spawn(ctx context.Context, s command.Spec) (command.Process, error) {
	if s.ID == mainSession {
		return nil, errors.New(`the session name "main" is taken: choose another`)
	}
	cmd, err := in.complete(s)
	if err != nil {
		return nil, err
	}
	if cmd.Args[0] == fileop.Path {
		if err := in.host.asFileCall(&cmd); err != nil {
			return nil, err
		}
	}
	cmd.Expendable = true
	return in.tree.Spawn(ctx, s.ID, cmd)
}

// adoptCommands joins the commands that were loaded or recovered to the engine's sessions.
func (in *parts) adoptCommands() error {
	var processes []command.Process
	for _, s := range in.tree.Sessions() {
		if s.ID() != mainSession {
			processes = append(processes, s)
		}
	}
	return in.commands.Adopt(processes)
}

// Dial connects to a port inside the actor.
func (in *parts) Dial(ctx context.Context, port int) (net.Conn, error) {
	netns, err := in.sandbox.NetNS()
	if err != nil {
		return nil, err
	}
	defer netns.Close()
	in.AwaitPause(ctx)
	return network.Dial(ctx, netns, port)
}
