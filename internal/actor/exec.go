package actor

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/network"
	"github.com/stet-run/stet/internal/spec"
)

const (
	workDir     = "/app"
	usualPath   = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin:/usr/local/go/bin"
	mainSession = "main"
)

// complete gives a command the actor's directory and environment, under its own.
func (in *Instance) complete(cmd engine.Command) engine.Command {
	if cmd.Dir == "" {
		cmd.Dir = workDir
	}
	defaults := []string{"PATH=" + usualPath, "HOME=/root", "HOSTNAME=" + spec.Bare(in.record.Spec.Name)}
	if cmd.TTY {
		defaults = append(defaults, "TERM=xterm")
	}
	var env []string
	position := map[string]int{}
	for _, entry := range slices.Concat(defaults, in.record.Spec.Env, cmd.Env) {
		name, _, _ := strings.Cut(entry, "=")
		if i, set := position[name]; set {
			env[i] = entry
		} else {
			position[name], env = len(env), append(env, entry)
		}
	}
	cmd.Env = env
	return cmd
}

// Exec starts a command inside the actor, as the session with that ID.
func (in *Instance) Exec(ctx context.Context, id string, cmd engine.Command) (*engine.Session, error) {
	if id == mainSession {
		return nil, errors.New(`the session name "main" is taken: choose another`)
	}
	if err := spec.ValidateCommand(cmd.Args, cmd.Env); err != nil {
		return nil, err
	}
	ctx, cancel := in.bound(ctx)
	defer cancel()
	return in.tree.Spawn(ctx, id, in.complete(cmd))
}

// Session returns the session that Exec started under id, here or before a move, or nil.
func (in *Instance) Session(id string) *engine.Session {
	if id == mainSession {
		return nil
	}
	return in.tree.Session(id)
}

// Sessions returns all the sessions that Exec started.
func (in *Instance) Sessions() []*engine.Session {
	main := in.tree.Session(mainSession)
	return slices.DeleteFunc(in.tree.Sessions(), func(s *engine.Session) bool { return s == main })
}

// Dial connects to a port inside the actor.
func (in *Instance) Dial(ctx context.Context, port int) (net.Conn, error) {
	netns, err := in.sandbox.NetNS()
	if err != nil {
		return nil, err
	}
	defer netns.Close()
	return network.Dial(ctx, netns, port)
}
