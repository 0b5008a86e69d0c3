package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

func (a *app) command() *cobra.Command {
	cmd := group("command", "List, follow and end the commands that exec has started")
	var signal string
	kill := &cobra.Command{
		Use: "kill NAME SESSION", Short: "Signal a command's process group", Args: arguments(2, 2), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			number, _ := strconv.Atoi(signal)
			if number = cmp.Or(number, int(unix.SignalNum("SIG"+strings.TrimPrefix(strings.ToUpper(signal), "SIG")))); number == 0 {
				return fmt.Errorf("unknown signal %.80q: give a name such as TERM, or a number", signal)
			}
			if err := c.SignalCommand(ctx, args[0], args[1], number); err != nil {
				return err
			}
			return a.say(map[string]any{"session": args[1], "signal": number}, "%s", args[1])
		}),
	}
	kill.Flags().StringVarP(&signal, "signal", "s", "KILL", "the signal's name or number")
	cmd.AddCommand(a.commandLs(), kill, &cobra.Command{
		Use: "logs NAME SESSION", Short: "Print a command's output until it ends, and exit with its code", Args: arguments(2, 2), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			code, err := c.AttachCommand(ctx, args[0], args[1], "", a.printEvent)
			return cmp.Or(err, error(exitCode(code)))
		}),
	}, &cobra.Command{
		Use: "wait NAME SESSION", Short: "Wait for a command to end, and print its exit code", Args: arguments(2, 2), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			res, err := c.WaitCommand(ctx, args[0], args[1])
			if err != nil {
				return err
			}
			return a.say(map[string]any{"exit_code": res.ExitCode}, "%d", res.ExitCode)
		}),
	}, &cobra.Command{
		Use: "rm NAME SESSION", Short: "Kill a command, and free its name and output", Args: arguments(2, 2), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.RemoveCommand(ctx, args[0], args[1]); err != nil {
				return err
			}
			return a.say(map[string]any{"removed": args[1:]}, "%s", args[1])
		}),
	})
	return cmd
}

func (a *app) printEvent(e *v1.CommandEvent) (err error) {
	switch kind := e.Kind.(type) {
	case *v1.CommandEvent_Stdout:
		_, err = a.stdout.Write(kind.Stdout)
	case *v1.CommandEvent_Stderr:
		_, err = a.stderr.Write(kind.Stderr)
	case *v1.CommandEvent_Gap:
		a.Warn("%s", kind.Gap)
	}
	return err
}

func (a *app) commandLs() *cobra.Command {
	type command struct {
		Session  string    `json:"session"`
		Pid      int32     `json:"pid"`
		Args     []string  `json:"args"`
		Started  time.Time `json:"started"`
		ExitCode *int32    `json:"exit_code"`
	}
	return &cobra.Command{
		Use: "ls NAME", Short: "List an actor's commands, oldest first", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			all, err := c.Commands(ctx, args[0])
			if err != nil {
				return err
			}
			list := []command{}
			for _, m := range all {
				list = append(list, command{m.Id, m.Pid, m.Args, m.Started.AsTime(), m.ExitCode})
			}
			return a.report(list, func(w io.Writer) {
				row(w, "SESSION", "PID", "STATE", "STARTED", "COMMAND")
				for _, m := range list {
					state := "running"
					if m.ExitCode != nil {
						state = fmt.Sprint("exited ", *m.ExitCode)
					}
					row(w, m.Session, m.Pid, state, m.Started.Local().Format(time.DateTime), fmt.Sprintf("%.60s", strings.Join(m.Args, " ")))
				}
			})
		}),
	}
}
