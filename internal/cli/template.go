package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	rpc "connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/archive"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/control/recipe"
)

type templateReport struct {
	Name        string    `json:"name"`
	Tag         string    `json:"tag"`
	Image       string    `json:"image"`
	SizeBytes   int64     `json:"size_bytes"`
	StoredBytes int64     `json:"stored_bytes"`
	Created     time.Time `json:"created"`
	Warm        bool      `json:"warm,omitempty"`
}

func reportTemplates(all ...*v1.Template) []templateReport {
	list := []templateReport{}
	for _, t := range all {
		list = append(list, templateReport{t.Template, t.Tag, t.Image, t.SizeBytes, t.StoredBytes, t.Created.AsTime(), t.Warm != ""})
	}
	return list
}

func (a *app) template() *cobra.Command {
	cmd := group("template", "Build, list and remove templates")
	cmd.AddCommand(a.templateBuild(), &cobra.Command{
		Use: "ls", Short: "List the templates, with each tag", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			all, err := c.Templates(ctx, "")
			if err != nil {
				return err
			}
			list := reportTemplates(all...)
			return a.report(list, func(w io.Writer) {
				row(w, "NAME", "TAG", "SIZE", "STORED", "BUILT")
				for _, t := range list {
					row(w, t.Name, t.Tag, humanize.IBytes(uint64(t.SizeBytes)), humanize.IBytes(uint64(t.StoredBytes)), humanize.Time(t.Created))
				}
			})
		}),
	}, &cobra.Command{
		Use: "rm NAME[:TAG]", Short: "Remove a tag, or a template with all its tags", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			all, err := c.RemoveTemplate(ctx, args[0])
			if err != nil {
				return err
			}
			removed := []string{}
			for _, t := range all {
				removed = append(removed, t.Template+":"+t.Tag)
			}
			return a.say(map[string]any{"removed": removed}, "%s", strings.Join(removed, " "))
		}),
	}, &cobra.Command{
		Use: "prune", Short: "Free the steps and files that are kept for later builds", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			freed, err := c.PruneBuildCache(ctx)
			if err != nil {
				return err
			}
			return a.say(map[string]any{"freed_bytes": freed}, "freed %s", humanize.IBytes(uint64(freed)))
		}),
	})
	return cmd
}

func (a *app) templateBuild() *cobra.Command {
	var (
		req            = &v1.BuildRequest{Images: map[string]string{}}
		tags, outbound []string
		file           string
		memory, disk   config.Size
		checked        recipe.Recipe
		ignore         *recipe.Ignore
	)
	cmd := &cobra.Command{
		Use: "build -t NAME[:TAG] [flags] DIR", Short: "Build a Dockerfile into a template", Args: arguments(1, 1),
		Example: "  stet template build -t agent:v1 .",
		PreRunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(tags) == 0 {
				return usageError(cmd, errors.New("the template needs a name: give -t"))
			} else if info, err := os.Stat(args[0]); err != nil || !info.IsDir() {
				return fmt.Errorf("cannot build %q: give an existing directory", args[0])
			}
			if req.Template, req.Tags, err = splitTags(tags); err != nil {
				return err
			}
			if req.Args, req.MemoryBytes, req.DiskBytes = environment(req.Args), int64(memory), int64(disk); cmd.Flags().Changed("outbound") {
				req.Outbound = &v1.Outbound{Allow: outboundRules(outbound)}
			}
			if err = readRecipe(req, cmd.InOrStdin(), file, args[0]); err == nil {
				checked, err = recipe.Dockerfile(req.Dockerfile, req.Args, req.Target)
			}
			if err == nil {
				ignore, err = recipe.ParseIgnore(req.Dockerignore)
			}
			return err
		},
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			for _, base := range checked.Bases() {
				if err := a.addBase(ctx, c, req, base, args[0]); err != nil {
					return err
				}
			}
			var files func(io.Writer) error
			if checked.Copies() {
				files = func(w io.Writer) error { return packContext(io.MultiWriter(w, a.meter()), args[0], ignore) }
			}
			t, err := c.BuildTemplate(ctx, req, files, a.Line)
			if err != nil {
				return err
			}
			return a.say(reportTemplates(t)[0], "%s:%s", t.Template, t.Tag)
		}),
	}
	f := cmd.Flags()
	f.StringArrayVarP(&tags, "tag", "t", nil, "the template's `NAME[:TAG]`; repeat it for further tags")
	f.StringVarP(&file, "file", "f", "", "the Dockerfile's `path`, or - for standard input (default: Dockerfile in DIR)")
	f.StringArrayVar(&req.Args, "build-arg", nil, "give an ARG `NAME=VALUE`, or pass on NAME from this environment")
	f.StringVar(&req.Target, "target", "", "the `stage` to build (default: the last)")
	f.BoolVar(&req.NoCache, "no-cache", false, "run every step again")
	f.StringVar(&req.Start, "start", "", "a shell `command` that each new actor runs in the background")
	f.StringVar(&req.Ready, "ready", "", "a shell `command` that succeeds once a new actor is ready")
	// BuildRequest.warm says what this gains, and why it is off.
	f.BoolVar(&req.Warm, "warm", false, "let new actors begin with the started processes, and the random numbers that those have drawn")
	f.Var(&memory, "memory", "limit of memory, for the build and by default for the template's actors")
	f.Float64Var(&req.Cpus, "cpus", 0, "limit of processor time, likewise")
	f.Var(&disk, "disk", "size of the build's disk")
	f.StringSliceVar(&outbound, "outbound", nil, "all the `hosts` and ranges that the steps may reach, or none")
	return cmd
}

// splitTags returns the one name in references, and their tags.
func splitTags(references []string) (template string, tags []string, _ error) {
	for _, reference := range references {
		name, tag, err := spec.ParseTemplate(reference)
		if err != nil {
			return "", nil, err
		} else if template != "" && name != template {
			return "", nil, fmt.Errorf("-t names both %s and %s: build each by itself, which the cache makes quick", template, name)
		}
		template, tags = name, append(tags, cmp.Or(tag, spec.DefaultTag))
	}
	return template, tags, nil
}

// readRecipe reads the Dockerfile, and the .dockerignore that is named after it or else the directory's.
func readRecipe(req *v1.BuildRequest, stdin io.Reader, file, dir string) (err error) {
	read := func(name string) ([]byte, error) {
		f, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		return io.ReadAll(io.LimitReader(f, recipe.MaxText+1))
	}
	if file = cmp.Or(file, filepath.Join(dir, "Dockerfile")); file == "-" {
		req.Dockerfile, err = io.ReadAll(io.LimitReader(stdin, recipe.MaxText+1))
	} else if req.Dockerfile, err = read(file); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no %s: name the Dockerfile with -f", file)
	}
	for _, name := range []string{file + ".dockerignore", filepath.Join(dir, ".dockerignore")} {
		if err == nil && req.Dockerignore == nil {
			if req.Dockerignore, err = read(name); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	return err
}

// addBase stores the image that FROM names, unless that is a template. A relative path starts in the build's directory, if it leads anywhere from there.
func (a *app) addBase(ctx context.Context, c *client.Client, req *v1.BuildRequest, base, dir string) error {
	if base == recipe.Scratch {
		return nil
	}
	if _, _, err := spec.ParseTemplate(base); err == nil {
		if _, err := c.Template(ctx, base); rpc.CodeOf(err) != rpc.CodeNotFound || base == recipe.OwnBase {
			return err
		}
	}
	ref := base
	if within, err := filepath.Abs(filepath.Join(dir, base)); err == nil && (strings.HasPrefix(base, ".") || filepath.Ext(base) == ".tar") {
		if _, err := os.Stat(within); err == nil {
			ref = within
		}
	}
	m, err := a.addImage(ctx, c, ref)
	req.Images[base] = m.GetId()
	return err
}

// packContext writes the files of a directory that ignore does not hide.
func packContext(w io.Writer, dir string, ignore *recipe.Ignore) error {
	p := archive.NewPacker(w)
	err := archive.Walk(dir, ".", func(string) {}, func(e archive.Entry) error {
		if e.Name == "." {
			return p.Add(e)
		}
		switch hidden, err := ignore.Hides(e.Name); {
		case err != nil:
			return err
		case hidden && e.Info.IsDir() && !ignore.MayShowUnder(e.Name):
			return filepath.SkipDir
		case hidden && !e.Info.IsDir():
			return nil
		}
		return p.Add(e)
	})
	if err != nil {
		return err
	}
	return p.Close()
}
