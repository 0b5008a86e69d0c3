package build

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/recipe"
	"github.com/stet-run/stet/internal/host/layer"
	"github.com/stet-run/stet/internal/snapshot/packstore"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// A builder makes one build, from the start. After a change of leader another does, and finds the earlier steps in the cache.
type builder struct {
	*Service
	stet    *client.Client
	request *v1.BuildRequest
	log     *log
	// earlier is the build's record as this leader has found it, but for its log. resumed says that it has not come from StartBuild.
	earlier *v1.StoredBuild
	resumed bool
	// stepsDone counts those that are stored, cached or not.
	stepsDone atomic.Uint32
	// matched is the time that has gone into choosing files.
	matched time.Duration
	// launched says that the build's actor may exist.
	launched bool
	// sources has what each COPY reads from, once that is known.
	sources map[*recipe.Copy]source
	// entries is the weight of their indexes.
	entries int
	// made has the keys under which this build has stored something. It takes those from the cache even if it takes no others.
	made map[string]bool
}

// A source is a stored archive.
type source struct {
	templates.Record
	index index
}

// A chain is the state of one stage's files: its image, and a layer for each step so far.
type chain struct {
	image string
	// key stands for that state. It covers the stored layers, so no step is reused on top of one that was made again.
	key    string
	layers []templates.Record
	// live says that the build's actor has that state, and marks is the number of steps that it has made itself.
	live  bool
	marks int
}

// cacheVersion is in the key of every step. It changes when the same step comes to make other files.
const cacheVersion = 2

// matchLimit bounds the time that a build's patterns and paths take of the controller. Their number multiplies that of the files.
const matchLimit = 5 * time.Minute

// matching calls f, which computes and does not wait, with a context that ends at the limit.
func (b *builder) matching(ctx context.Context, f func(context.Context) error) error {
	tooLong := fmt.Errorf("the choice of the build's files has taken %v: use fewer files, or fewer patterns in COPY and .dockerignore", matchLimit)
	ctx, cancel := context.WithTimeoutCause(ctx, matchLimit-b.matched, tooLong)
	defer cancel()
	began := time.Now()
	err := f(ctx)
	b.matched += time.Since(began)
	return err
}

// choose returns the files that a COPY takes from its source.
func (b *builder) choose(ctx context.Context, c *recipe.Copy) (files selection, _ error) {
	err := b.matching(ctx, func(ctx context.Context) (err error) {
		files, err = b.sources[c].index.choose(ctx, c.Sources)
		return err
	})
	return files, err
}

// plan returns the stages to build. The recipe and its plan take a processor and much memory for a moment, and so take turns.
func (b *builder) plan(ctx context.Context) ([]*recipe.Stage, error) {
	var r recipe.Recipe
	err := b.plans.do(ctx, caller.Tenant(ctx), func() (err error) {
		r, err = recipeOf(b.request)
		return err
	})
	if err != nil {
		return nil, err
	}
	bases, err := b.bases(ctx, r.Bases())
	if err != nil {
		return nil, err
	}
	var stages []*recipe.Stage
	err = b.plans.do(ctx, caller.Tenant(ctx), func() (err error) {
		stages, err = r.Plan(bases)
		return err
	})
	return stages, err
}

func keyOf(parts ...any) string {
	sum := sha256.New()
	_ = json.NewEncoder(sum).Encode(parts) // They hold only text and numbers.
	return fmt.Sprintf("%x", sum.Sum(nil))
}

func (b *builder) build(ctx context.Context) (*v1.Template, error) {
	stages, err := b.plan(ctx)
	if err == nil {
		err = checkWarm(stages[len(stages)-1], b.request)
	}
	if err == nil {
		err = b.findInputs(ctx, stages)
	}
	if err != nil {
		return nil, err
	}
	var c *chain
	for _, s := range stages {
		b.log.note("%s", s.Name)
		c = &chain{image: s.Image, key: keyOf(s.Image, cacheVersion)}
		for _, step := range s.Steps {
			if err := b.step(ctx, c, step); err != nil {
				return nil, step.Blame(err)
			}
			b.stepsDone.Add(1)
		}
		if err := b.export(ctx, c, s, stages); err != nil {
			return nil, err
		}
	}
	last := stages[len(stages)-1]
	m, err := b.finish(ctx, c, last)
	if err != nil {
		return nil, err
	}
	t := &v1.Template{
		Image: m.Id, Build: b.request.RequestId, SizeBytes: m.SizeBytes, StoredBytes: m.StoredBytes,
		MemoryBytes: b.request.MemoryBytes, Cpus: b.request.Cpus, User: last.User, Dir: last.Dir,
	}
	if b.request.Warm {
		err = b.warmUp(ctx, t, configOf(last, b.request))
	}
	return t, err
}

// findInputs reads the indexes of the uploaded files, and fails if a COPY names one that they lack.
func (b *builder) findInputs(ctx context.Context, stages []*recipe.Stage) error {
	ignore, err := recipe.ParseIgnore(b.request.Dockerignore)
	if err != nil {
		return err
	}
	known := map[string]source{"": {}}
	for _, s := range stages {
		for _, step := range s.Steps {
			if step.Copy == nil || step.Copy.From != nil {
				continue
			}
			digest := cmp.Or(step.Copy.Files, b.request.Files)
			from, seen := known[digest]
			if !seen {
				if from.Record, err = b.input(ctx, digest); err == nil {
					from.index, err = b.readIndex(ctx, from.Record)
				}
				if err == nil {
					err = b.matching(ctx, func(ctx context.Context) (err error) {
						from.index, err = from.index.without(ctx, ignore.Hides)
						return err
					})
				}
				if err != nil {
					return step.Blame(err)
				}
				for name, e := range from.index { // Their owners are those of the user's machine.
					e.UID, e.GID = 0, 0
					from.index[name] = e
				}
			}
			known[digest], b.sources[step.Copy] = from, from
			if _, err := b.choose(ctx, step.Copy); errors.Is(err, errNotFound) {
				return step.Blame(fmt.Errorf("%w in the build's files: check its path, and .dockerignore", err))
			} else if err != nil {
				return step.Blame(err)
			}
		}
	}
	return nil
}

// read writes a stream of a record's file. A record whose file is damaged is dropped, so that the next build makes it again.
func (b *builder) read(ctx context.Context, r templates.Record, stream string, w io.Writer) error {
	err := b.config.Store.Read(ctx, r.File, stream, w)
	if packstore.Lost(err) {
		return refusal{errors.Join(fmt.Errorf("some kept files are gone (%w): build again", err), b.config.Store.Delete(ctx, r))}
	}
	return err
}

func (b *builder) readIndex(ctx context.Context, r templates.Record) (x index, err error) {
	if b.entries > maxEntries {
		return nil, fmt.Errorf("the build copies from archives with over %d files: leave some out", maxEntries)
	}
	defer func() { b.entries += x.weight() }()
	err = piped(func(w io.Writer) error { return b.read(ctx, r, indexStream, w) }, func(stored io.Reader) error { return gob.NewDecoder(stored).Decode(&x) })
	return x, err
}

// cached returns the record with a key, which has no value if the build must make it.
func (b *builder) cached(ctx context.Context, key string, force bool) (templates.Record, error) {
	if (force || b.request.NoCache) && !b.made[key] {
		return templates.Record{}, nil
	}
	return b.config.Store.Use(ctx, templates.Steps, caller.Tenant(ctx), key)
}

// keep stores under a key what an operation prints.
func (b *builder) keep(ctx context.Context, key string, op layer.Op) (r templates.Record, err error) {
	r.File, err = b.store(ctx, templates.Steps, key, op.Kind == layer.Pack, func(w io.Writer) error { return b.operate(ctx, op, nil, w) })
	b.made[key] = true
	return r, err
}

// inActor calls work while the build's actor has the chain's state. If a host's death breaks that off, it begins again in a new actor,
// since nothing tells how much of the work the old one has kept.
func (b *builder) inActor(ctx context.Context, c *chain, work func() error) error {
	return b.repeat(ctx, func() error {
		err := b.revive(ctx, c)
		if err == nil {
			err = work()
		}
		if err != nil {
			c.live, c.marks = false, 0
		}
		return err
	})
}

// revive gives the build an actor with the chain's state.
func (b *builder) revive(ctx context.Context, c *chain) error {
	if c.live {
		return nil
	}
	if err := b.launch(ctx, c.image, b.request.DiskBytes, false); err != nil {
		return err
	}
	for _, r := range c.layers {
		if err := b.feed(ctx, layer.Op{Kind: layer.Apply}, func(w io.Writer) error { return b.read(ctx, r, archiveStream, w) }); err != nil {
			return err
		}
	}
	c.live = true
	return nil
}

// step adds a step's layer to the chain.
func (b *builder) step(ctx context.Context, c *chain, step recipe.Step) (err error) {
	var files selection
	if step.Copy != nil {
		if files, err = b.choose(ctx, step.Copy); err != nil {
			return err
		}
		for name, content := range step.Copy.Inline {
			files.addInline(name, content)
		}
	}
	key := keyOf(c.key, step, files.digest())
	r, err := b.cached(ctx, key, step.Force)
	if err != nil {
		return err
	} else if r.Value != nil {
		b.log.note("%s (cached)", step.Text)
		c.live, c.marks = false, 0
	} else {
		b.log.note("%s", step.Text)
		err = b.inActor(ctx, c, func() (err error) {
			r, err = b.make(ctx, c, key, step, files)
			return err
		})
	}
	if err != nil {
		return err
	}
	c.key, c.layers = keyOf(key, r.File.Prefix), append(c.layers, r)
	return nil
}

// make runs a step, and stores what that has changed.
func (b *builder) make(ctx context.Context, c *chain, key string, step recipe.Step, files selection) (_ templates.Record, err error) {
	if c.marks == 0 {
		err = b.operate(ctx, layer.Op{Kind: layer.Mark}, nil, nil)
	}
	switch to := step.Copy; {
	case err != nil:
	case step.Run != nil:
		err = b.run(ctx, step.Run)
	case step.Dirs != nil:
		err = b.operate(ctx, layer.Op{Kind: layer.MakeDirs, Paths: step.Dirs.Paths, Owner: step.Dirs.Owner}, nil, nil)
	default:
		op := layer.Op{Kind: layer.Copy, Dest: to.Dest, Home: to.Home, Owner: to.Owner, Mode: to.Mode, Single: files.single && !to.IntoDir}
		err = b.feed(ctx, op, func(w io.Writer) error {
			return files.write(w, to.Inline, to.Unpack, func(w io.Writer) error { return b.read(ctx, b.sources[to].Record, archiveStream, w) })
		})
	}
	if err != nil {
		return templates.Record{}, err
	}
	c.marks++
	return b.keep(ctx, key, layer.Op{Kind: layer.Diff, Step: c.marks})
}

// export stores what any stage copies from this one. So a build needs one actor at a time.
func (b *builder) export(ctx context.Context, c *chain, from *recipe.Stage, stages []*recipe.Stage) error {
	for _, s := range stages {
		for _, step := range s.Steps {
			if _, done := b.sources[step.Copy]; done || step.Copy == nil || step.Copy.From != from {
				continue
			}
			key := keyOf(c.key, step.Copy.Sources)
			r, err := b.cached(ctx, key, false)
			if err == nil && r.Value == nil {
				err = b.inActor(ctx, c, func() (err error) {
					r, err = b.keep(ctx, key, layer.Op{Kind: layer.Pack, Paths: step.Copy.Sources})
					return err
				})
			}
			var x index
			if err == nil {
				x, err = b.readIndex(ctx, r)
			}
			if b.sources[step.Copy] = (source{r, x}); err != nil {
				return step.Blame(err)
			}
		}
	}
	return nil
}

// configOf returns that of the template's image.
func configOf(s *recipe.Stage, r *v1.BuildRequest) spec.ImageConfig {
	config := s.Config
	if r.Start+r.Ready != "" {
		config.Ready = inShell(s.Shell, r.Ready)
		if !s.HasCommand && (r.Start != "" || isPrompt(config.Cmd)) {
			config.Entrypoint, config.Cmd = nil, nil
		}
	}
	if r.Start != "" {
		config.Start = inShell(s.Shell, r.Start)
	}
	return config
}

// isPrompt reports whether a command only reads others from its input, as that of most bases does. Its end would end the actor at once.
func isPrompt(command []string) bool {
	prompts := []string{"sh", "ash", "bash", "dash", "zsh", "python", "python3", "pypy3", "node", "irb", "jshell", "julia", "R"}
	return len(command) == 1 && slices.Contains(prompts, path.Base(command[0]))
}

func inShell(shell []string, command string) []string {
	if command == "" {
		return nil
	}
	return append(shell[:len(shell):len(shell)], command)
}

// finish returns the image of the last stage's files, once that has shown that it starts.
func (b *builder) finish(ctx context.Context, c *chain, s *recipe.Stage) (m *v1.Image, err error) {
	config := configOf(s, b.request)
	if err := config.Validate(); err != nil {
		return nil, err
	}
	key := keyOf(c.key, config)
	if b.request.Warm { // Its image is cached before it has been started.
		key = keyOf(key, "warm")
	}
	r, err := b.cached(ctx, key, false)
	if err == nil && r.Value != nil {
		if m, err = b.stet.Image(ctx, string(r.Value)); connect.CodeOf(err) != connect.CodeNotFound {
			return m, err
		}
	} else if err != nil {
		return nil, err
	}
	b.log.note("storing the image")
	began := time.Now()
	err = b.inActor(ctx, c, func() (err error) {
		m, err = b.config.Host.Import(ctx, "template "+b.request.Template, config, func(w io.Writer) error { return b.operate(ctx, layer.Op{Kind: layer.PackRoot}, nil, w) })
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("store the image: %w", err)
	}
	b.log.note("stored %s of files in %s", humanize.IBytes(uint64(m.SizeBytes)), time.Since(began).Round(100*time.Millisecond))
	if len(config.Start)+len(config.Ready) > 0 && !b.request.Warm { // A warm one is started anyway.
		b.log.note("trying the start")
		if err := b.tryStart(ctx, m.Id, b.request.DiskBytes, config); err != nil {
			return nil, err
		}
	}
	return m, b.config.Store.Put(ctx, templates.Steps, caller.Tenant(ctx), key, []byte(m.Id), templates.File{})
}
