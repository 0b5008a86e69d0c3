package cli

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

var errNoRewind = errors.New("the transfer broke off, and a pipe cannot begin again: repeat the command")

func (a *app) export() *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use: "export NAME FILE", Short: "Write an actor to a file, while it runs on", Args: arguments(2, 2),
		Long: `Write one generation of an actor, with its image and host files, for 'stet import'
in any cluster. The file is not encrypted. With - it goes to standard output.`,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) (err error) {
			name, path, generation := args[0], args[1], uint64(0)
			if from != "" {
				if generation, err = findGeneration(ctx, c, name, from); err != nil {
					return err
				}
			}
			if a.Step("exporting %s", name); path == "-" {
				_, err = c.Export(ctx, name, generation, a.stdout, func() error { return errNoRewind })
				return err
			}
			if generation, err = c.ExportFile(ctx, name, generation, path); err != nil {
				return err
			}
			return a.say(map[string]any{"name": name, "generation": generation, "file": path}, "wrote generation %d of %s to %s", generation, name, path)
		}),
	}
	cmd.Flags().StringVar(&from, "generation", "", "the number or label of a kept generation (default: the actor as it is now)")
	return cmd
}

func (a *app) importActor() *cobra.Command {
	return &cobra.Command{
		Use: "import NAME FILE", Short: "Start an actor from a file of 'stet export'; - is standard input", Args: arguments(2, 2),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			file, begun := a.stdin, false
			if args[1] != "-" {
				opened, err := os.Open(args[1])
				if err != nil {
					return err
				}
				defer opened.Close()
				file = opened
			}
			a.Step("importing %s", args[0])
			return a.outcome(c.Import(ctx, args[0], func(w io.Writer) error {
				if begun && !rewind(file) {
					return errNoRewind
				}
				begun = true
				_, err := io.Copy(w, file)
				return err
			}))
		}),
	}
}

func rewind(file io.Reader) bool {
	seeker, ok := file.(io.Seeker)
	if !ok {
		return false
	}
	_, err := seeker.Seek(0, io.SeekStart)
	return err == nil
}
