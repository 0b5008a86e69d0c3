// Package cli is the stet command. Each verb has a file in which it parses its
// flags, calls a library and prints.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/config"
)

// An app is one run of the command.
type app struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	format         format
	*progress
}

// An exitCode ends the command with that code and no message.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

// Main runs the command and returns its exit code.
func Main(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGINT, unix.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	a := &app{stdin: stdin, stdout: stdout, stderr: stderr, format: text, progress: newProgress(stderr)}
	root := a.root()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	a.Done()
	if code, ok := errors.AsType[exitCode](err); ok || err == nil {
		return int(code)
	}
	fmt.Fprintln(stderr, "stet:", printable(strings.ReplaceAll(err.Error(), "\t", "  ")))
	return 1
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "stet",
		Short: "Keep running programs saved, and restore them when their host dies",
		Long: `Stet keeps running programs saved, and restores them when their host dies.

STET_DIR names the cluster's directory (default ` + config.DefaultDir + `).
STET_CONFIG names an admin bundle to use in place of the one in that directory.
Without it, STET_API_KEY, STET_API_URL and STET_CA, as 'stet token create' prints them, act for a tenant.`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().VarP(&a.format, "output", "o", "text or json")
	root.SetFlagErrorFunc(usageError)
	add := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, c := range commands {
			c.GroupID = title
			root.AddCommand(c)
		}
	}
	add("Actors", a.run(), a.ls(), a.inspect(), a.wait(), a.exec(), a.command(), a.image(), a.template(), a.secret(), a.cp(), a.logs(), a.events(), a.feed(), a.publish(), a.update(), a.restart(), a.move(), a.rm())
	add("Saved states", a.checkpoint(), a.history(), a.suspend(), a.resume(), a.fork(), a.rollback(), a.export(), a.importActor(), a.fsck())
	add("A cluster on this machine", a.up(), a.down(), a.fault())
	add("Clusters", append(a.roles(), a.init(), a.issue(), a.revoke(), a.key(), a.token(), a.quota(), a.node(), a.status(), a.s3())...)
	root.AddCommand(a.doctor(), a.bench(), a.version())
	return root
}

// group makes a verb whose only job is to hold others.
func group(use, short string) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
}

func usageError(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w\nUsage: %s\nSee '%s --help'.", err, cmd.UseLine(), cmd.CommandPath()) //nolint:staticcheck // shown as it is
}

// many, as the limit of arguments, is no limit.
const many = 1 << 30

func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least {
			return usageError(cmd, errors.New("too few arguments"))
		} else if len(args) > most {
			return usageError(cmd, fmt.Errorf("unexpected argument %.80q", args[most]))
		}
		return nil
	}
}

func clusterDir() string { return cmp.Or(os.Getenv("STET_DIR"), config.DefaultDir) }

func connect() (*client.Client, error) {
	if conf, err := client.FromEnv(); !errors.Is(err, client.ErrNoEnv) && os.Getenv("STET_CONFIG") == "" {
		if err != nil {
			return nil, err
		}
		return client.New(conf)
	}
	return connectWith(cmp.Or(os.Getenv("STET_CONFIG"), filepath.Join(clusterDir(), config.AdminFile)))
}

func connectWith(path string) (*client.Client, error) {
	f, err := config.Load(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("no cluster: %s does not exist; run 'stet up', or set STET_DIR or STET_CONFIG", path)
	case errors.Is(err, fs.ErrPermission):
		return nil, fmt.Errorf("%w: use sudo, or set STET_CONFIG to a bundle from 'stet issue admin'", err)
	case err != nil:
		return nil, err
	}
	conf, err := f.Client()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return client.New(conf)
}

// calling makes the body of a verb that talks to the cluster.
func calling(body func(ctx context.Context, c *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := connect()
		if err != nil {
			return err
		}
		defer c.Close()
		ctx := cmd.Context()
		if err = body(ctx, c, args); ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
			return errors.New("interrupted; a step that had begun may still finish: see 'stet ls'")
		}
		return err
	}
}

// completeActor offers actors' names for the first argument.
func completeActor(cmd *cobra.Command, args []string, prefix string) (names []string, _ cobra.ShellCompDirective) {
	if c, err := connect(); err == nil && len(args) == 0 {
		defer c.Close()
		for actor, err := range c.List(cmd.Context()) {
			if err == nil && strings.HasPrefix(actor.Name, prefix) {
				names = append(names, actor.Name)
			}
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
