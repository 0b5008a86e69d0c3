package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"

	rpc "connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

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
What is copied in belongs to the actor's user.

As with cp -r, the copy goes inside a destination that is a directory, and a
source that ends in /. stands for its contents. Paths in the actor start at its working directory.
Write a local path that holds a colon as ./a:b. The actor needs tar,
and sh, mv and rm to copy in. A copy that breaks off leaves the destination as it was.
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
			if !signal.Ignored(unix.SIGHUP) { // It would leave the unfinished files, or the renames, behind.
				var stop func()
				ctx, stop = signal.NotifyContext(ctx, unix.SIGHUP)
				defer stop()
			}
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

func (a *app) copyOut(ctx context.Context, c *client.Client, from, to location) error {
	dir, name := from.split()
	ofKernel := kernelsFiles.MatchString(filepath.Clean(from.path)) && !throughProc.MatchString(from.path)
	if ofKernel {
		if code, err := c.Exec(ctx, client.Exec{Actor: from.actor, SavedFiles: true, User: "0:0", Args: []string{"test", "-d", from.path}}); err != nil || code == 0 {
			return cmp.Or(err, fmt.Errorf("the files in %s have no sizes: copy them one by one", from.path))
		}
	}
	dest := to.path
	info, err := os.Stat(dest)
	inside := err == nil && info.IsDir()
	if inside {
		if dest, err = filepath.EvalSymlinks(dest); err != nil {
			return err
		}
		dest = filepath.Join(dest, name)
	} else if refusal := to.wantsDirectory(); refusal != nil {
		if code, err := c.Exec(ctx, client.Exec{Actor: from.actor, SavedFiles: true, User: "0:0", Args: []string{"test", "-d", from.path}}); err != nil || code != 0 {
			return cmp.Or(err, refusal)
		}
	}
	source := "./" + name
	if strings.HasSuffix(from.path, "/") { // It means the directory that a link leads to, and tar would drop it.
		source += "/."
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		out := io.MultiWriter(w, a.meter())
		w.CloseWithError(runCopy(ctx, c, client.Exec{Actor: from.actor, Dir: dir, Args: []string{"tar", "-cf", "-", source}, SavedFiles: true, Stdout: out}))
	}()
	stream, err := archive.Complete(r, func(contents *archive.Sizeless) error {
		err := runCopy(ctx, c, client.Exec{Actor: from.actor, Dir: dir, Args: []string{"cat", source}, SavedFiles: true, Stdout: contents})
		if rpc.CodeOf(err) == rpc.CodeInvalidArgument && !ofKernel { // The actor has no cat.
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return archive.Unpack(stream, name, dest, inside, a.skipped)
}

// kernelsFiles matches the paths of files whose sizes, by which tar goes, say nothing.
var kernelsFiles = regexp.MustCompile(`^/(proc|sys)(/|$)`)

// throughProc matches those of them that lead back to ordinary files.
var throughProc = regexp.MustCompile(`^/proc/[^/]+/(cwd|root|fd)(/|$)`)

// runCopy runs a step of a copy in an actor, as root. Any break in its streams is an error.
func runCopy(ctx context.Context, c *client.Client, e client.Exec) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var complaint head
	e.User, e.Stderr = "0:0", &complaint
	e.Env = append(e.Env, "LC_ALL=C", "TAR_OPTIONS=--no-unquote") // Only GNU's tar unquotes names, and only it reads these options.
	e.Interrupted = func(why string) { cancel(fmt.Errorf("%s: copy again", why)) }
	code, err := c.Exec(ctx, e)
	if err = cmp.Or(err, context.Cause(ctx)); err == nil && code == 1 && onlyChanges.Match(complaint) && len(complaint) < headSize {
		return fmt.Errorf("%w in %s: %s", archive.ErrChanged, e.Actor, strings.TrimSpace(string(complaint)))
	} else if err == nil && code != 0 {
		return fmt.Errorf("copy failed in %s: %s", e.Actor, cmp.Or(strings.TrimSpace(string(complaint)), fmt.Sprint(e.Args[0], " ended with code ", code)))
	}
	return err
}

// onlyChanges matches what GNU's tar says if it has read every file to the size that it first saw.
var onlyChanges = regexp.MustCompile(`^(.*: file changed as we read it\n)+$`)

const headSize = 2048

// A head keeps the start of what is written to it.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	*h = append(*h, p[:min(len(p), headSize-len(*h))]...)
	return len(p), nil
}
