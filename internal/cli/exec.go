package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/spec"
)

func (a *app) exec() *cobra.Command {
	var (
		e                        client.Exec
		interactive, tty, detach bool
	)
	cmd := &cobra.Command{
		Use:   "exec [-it | -d] NAME -- COMMAND [ARG...]",
		Short: "Run a command inside an actor",
		Long: `Run a command inside an actor, with its streams and exit code. What it leaves
running is part of the actor. It is hung up when its caller has gone, unless it
has -d or --session. With --session and no command, attach again to a command
that is still there. 'stet command' lists, follows and ends commands.`,
		Args: arguments(1, many), ValidArgsFunction: completeActor,
		PreRunE: func(cmd *cobra.Command, args []string) error {
			// Flags may also stand between the name and the command.
			if cmd.ArgsLenAtDash() < 0 {
				if err := cmd.Flags().Parse(args[1:]); err != nil {
					return usageError(cmd, err)
				}
				args = append(args[:1:1], cmd.Flags().Args()...)
			}
			if e.Actor, e.Args, e.Env = args[0], args[1:], environment(e.Env); len(e.Args) == 0 && e.Session != "" {
				return nil
			}
			return spec.ValidateCommand(e.Args, e.Env)
		},
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			if detach {
				return a.startCommand(ctx, c, e, interactive, tty)
			}
			e.Stdout, e.Stderr, e.Unbroken = a.stdout, a.stderr, true
			e.Interrupted = func(why string) { a.Warn("%s", why) }
			// Signals go to the command, which decides whether to end.
			ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
			defer cancel(nil)
			relay := relaySignals(ctx, cancel, e.Session == "")
			if e.Signals = relay.passed; interactive {
				e.Stdin = orderedInput{a.stdin, relay}
			}
			if tty {
				restore, err := a.takeTerminal(ctx, &e)
				if err != nil {
					return err
				}
				defer restore()
			}
			// A closed output must not end this process before it has hung up the command.
			closed := make(chan os.Signal, 1)
			signal.Notify(closed, unix.SIGPIPE)
			defer signal.Stop(closed)
			code, err := c.Exec(ctx, e)
			if output, ok := errors.AsType[*os.PathError](err); ok && errors.Is(output, unix.EPIPE) {
				return exitCode(128 + unix.SIGPIPE)
			}
			return cmp.Or(err, error(exitCode(code)))
		}),
	}
	f := cmd.Flags()
	f.SetInterspersed(false)
	// The next three choose how a command is attached. See journal/command-output.md.
	// Input is off so that a command in a script does not take the script's own. Turn it on to type or pipe to the
	// command.
	f.BoolVarP(&interactive, "interactive", "i", false, "pass on standard input")
	// A terminal gives line editing and job control. It is off because it merges the two outputs and changes their bytes.
	// Turn it on for a shell or an editor.
	f.BoolVarP(&tty, "tty", "t", false, "give the command a terminal")
	// A detached command outlives this call. It is off because the caller then gets no output or exit code. Turn it on for
	// a server or a long job.
	f.BoolVarP(&detach, "detach", "d", false, "run it in the background, and print its session")
	f.StringVarP(&e.User, "user", "u", "", "run it as `USER[:GROUP]`")
	f.StringArrayVarP(&e.Env, "env", "e", nil, "set `NAME=VALUE`, or pass on NAME from this environment")
	f.StringVarP(&e.Dir, "workdir", "w", "", "working `directory` (default the actor's)")
	f.StringVar(&e.Session, "session", "", "a `name` by which to attach again")
	return cmd
}

func (a *app) startCommand(ctx context.Context, c *client.Client, e client.Exec, stdin, tty bool) error {
	req := &v1.StartCommandRequest{Name: e.Actor, Id: e.Session, Args: e.Args, Env: e.Env, Dir: e.Dir, User: e.User, Stdin: stdin, Durable: true}
	if tty {
		req.Terminal = &v1.TerminalSize{Rows: 24, Cols: 80}
	}
	started, err := c.StartCommand(ctx, req)
	if err != nil {
		return err
	}
	return a.say(map[string]any{"session": started.Id, "pid": started.Pid}, "%s", started.Id)
}

// takeTerminal gives the command a terminal, which follows ours if we have one.
func (a *app) takeTerminal(ctx context.Context, e *client.Exec) (restore func(), err error) {
	fd, ours := terminal(a.stdin)
	size := func() *v1.TerminalSize {
		if cols, rows, err := term.GetSize(fd); ours && err == nil && cols > 0 {
			return &v1.TerminalSize{Rows: uint32(rows), Cols: uint32(cols)}
		}
		return &v1.TerminalSize{Rows: 24, Cols: 80}
	}
	e.Terminal = size()
	if len(e.Args) > 0 {
		e.Env = append([]string{"TERM=" + cmp.Or(os.Getenv("TERM"), "xterm")}, e.Env...)
	}
	if !ours || e.Stdin == nil {
		return func() {}, nil
	}
	old, err := term.MakeRaw(fd)
	if err != nil {
		return nil, fmt.Errorf("set up the terminal: %w", err)
	}
	changed, sizes := make(chan os.Signal, 1), make(chan *v1.TerminalSize)
	signal.Notify(changed, unix.SIGWINCH)
	e.Resize = sizes
	go func() {
		for range changed {
			select {
			case sizes <- size():
			case <-ctx.Done():
			}
		}
	}()
	return func() {
		signal.Stop(changed)
		close(changed)
		_ = term.Restore(fd, old) // it may have hung up
	}, nil
}
