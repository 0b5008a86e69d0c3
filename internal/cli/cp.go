package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/archive"
	"github.com/stet-run/stet/internal/base/spec"
)

func (a *app) cp() *cobra.Command {
	var from, to location
	return &cobra.Command{
		Use:   "cp SOURCE NAME:PATH | NAME:PATH DEST",
		Short: "Copy files into or out of an actor",
		Long: `Copy a file or a tree into or out of an actor, keeping modes and links.

As with cp -r, the copy goes inside a destination that is a directory, and a
source that ends in /. stands for its contents. Paths in the actor start at its working directory.
Write a local path that holds a colon as ./a:b. The actor needs tar.
From an actor that does not run, files are copied as they were at its exit or its last checkpoint.`,
		Args: arguments(2, 2),
		PreRunE: func(_ *cobra.Command, args []string) error {
			// TENANT/NAME:PATH could be a local path too, so that reading comes second.
			for _, validate := range []func(string) error{spec.ValidateName, spec.ValidateQualified} {
				if from, to = parseLocation(args[0], validate), parseLocation(args[1], validate); (from.actor == "") != (to.actor == "") {
					return nil
				}
			}
			return errors.New("exactly one side must be in an actor: write it as NAME:PATH")
		},
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			if from.actor == "" {
				return a.copyIn(ctx, c, from, to)
			}
			return a.copyOut(ctx, c, from, to)
		}),
	}
}

// A location is a path, in an actor or, with no actor, on this machine.
type location struct{ actor, path string }

func parseLocation(arg string, validateName func(string) error) location {
	name, path, found := strings.Cut(arg, ":")
	if !found || validateName(name) != nil {
		return location{path: arg}
	}
	if !filepath.IsAbs(path) {
		path = "./" + cmp.Or(path, ".")
	}
	return location{name, path}
}

// split returns a source's directory and its name there, which is "." if only
// its contents are meant.
func (l location) split() (dir, name string) {
	if name = filepath.Base(l.path); name == "." || name == ".." || name == "/" {
		return l.path, "."
	}
	dir, _ = filepath.Split(strings.TrimRight(l.path, "/"))
	return dir, name
}

// wantsDirectory returns the error for a destination that is written as a
// directory but is none, where the source is none either.
func (l location) wantsDirectory() error {
	if strings.HasSuffix(l.path, "/") {
		return fmt.Errorf("no directory %q: create it first, or leave out the last slash", l.path)
	}
	return nil
}

func (a *app) copyIn(ctx context.Context, c *client.Client, from, to location) error {
	if _, err := os.Lstat(from.path); err != nil {
		return err
	}
	code, err := c.Exec(ctx, client.Exec{Actor: to.actor, User: "0:0", Args: []string{"test", "-d", to.path}})
	if err != nil {
		return err
	}
	_, name := from.split()
	dir := to.path
	if code != 0 {
		if info, err := os.Stat(from.path); err == nil && !info.IsDir() && to.wantsDirectory() != nil {
			return to.wantsDirectory()
		}
		dir, name = to.split()
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		// Each write would be a message, and each small file several.
		batched := bufio.NewWriterSize(io.MultiWriter(w, a.meter()), 256<<10)
		w.CloseWithError(cmp.Or(archive.Pack(batched, from.path, name, a.skipped), batched.Flush()))
	}()
	return runTar(ctx, c, client.Exec{Actor: to.actor, Stdin: r}, dir, "-xpf", "-", "--no-same-owner")
}

func (a *app) copyOut(ctx context.Context, c *client.Client, from, to location) error {
	dir, name := from.split()
	dest := to.path
	if info, err := os.Stat(dest); err == nil && info.IsDir() {
		if dest, err = filepath.EvalSymlinks(dest); err != nil {
			return err
		}
		dest = filepath.Join(dest, name)
	} else if refusal := to.wantsDirectory(); refusal != nil {
		if code, err := c.Exec(ctx, client.Exec{Actor: from.actor, SavedFiles: true, User: "0:0", Args: []string{"test", "-d", from.path}}); err != nil || code != 0 {
			return cmp.Or(err, refusal)
		}
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		w.CloseWithError(runTar(ctx, c, client.Exec{Actor: from.actor, SavedFiles: true, Stdout: io.MultiWriter(w, a.meter())}, dir, "-cf", "-", "./"+name))
	}()
	if err := archive.Unpack(r, name, dest, a.skipped); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, r) // up to tar's verdict
	return err
}

// runTar runs tar in a directory of an actor. Any break in its streams is an error.
func runTar(ctx context.Context, c *client.Client, e client.Exec, dir string, args ...string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var complaint head
	e.Args, e.Dir, e.Stderr = append([]string{"tar"}, args...), dir, &complaint
	e.User, e.Env = "0:0", []string{"TAR_OPTIONS=--no-unquote"} // Only GNU's tar unquotes names, and only it reads this.
	e.Interrupted = func(why string) { cancel(fmt.Errorf("%s: copy again", why)) }
	code, err := c.Exec(ctx, e)
	if err = cmp.Or(err, context.Cause(ctx)); err == nil && code != 0 {
		return fmt.Errorf("copy failed in %s: %s", e.Actor, cmp.Or(strings.TrimSpace(string(complaint)), fmt.Sprint("tar ended with code ", code)))
	}
	return err
}

// A head keeps the start of what is written to it.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	const limit = 2048
	*h = append(*h, p[:min(len(p), limit-len(*h))]...)
	return len(p), nil
}
