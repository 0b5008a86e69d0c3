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
	"time"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/rpc"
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

func keyOf(parts ...any) string {
	sum := sha256.New()
	_ = json.NewEncoder(sum).Encode(parts) // They hold only text and numbers.
	return fmt.Sprintf("%x", sum.Sum(nil))
}

func (b *builder) build(ctx context.Context, r recipe.Recipe) (*v1.Template, error) {
	bases := map[string]recipe.Result{}
	for _, name := range r.Bases() {
		base, err := b.base(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("FROM %.200s: %s", name, rpc.Message(err))
		}
		bases[name] = base
	}
	stages, err := r.Plan(bases)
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
		c = &chain{image: s.Image, key: s.Image}
		for _, step := range s.Steps {
			if err := b.step(ctx, c, step); err != nil {
				return nil, step.Blame(err)
			}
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
				if err != nil {
					return step.Blame(err)
				}
				from.index = from.index.without(ignore.Hides)
				for name, e := range from.index { // Their owners are those of the user's machine.
					e.UID, e.GID = 0, 0
					from.index[name] = e
				}
			}
			known[digest], b.sources[step.Copy] = from, from
			if _, err := from.index.choose(step.Copy.Sources); err != nil {
				return step.Blame(fmt.Errorf("%w in the build's files: check its path, and .dockerignore", err))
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
	err = b.repeat(ctx, func() (err error) {
		r.File, err = b.store(ctx, templates.Steps, key, op.Kind == layer.Pack, func(w io.Writer) error { return b.operate(ctx, op, nil, w) })
		return err
	})
	b.made[key] = true
	return r, err
}

// revive gives the build an actor with the chain's state.
func (b *builder) revive(ctx context.Context, c *chain) error {
	if c.live {
		return nil
	}
	if err := b.launch(ctx, c.image); err != nil {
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
		if files, err = b.sources[step.Copy].index.choose(step.Copy.Sources); err != nil {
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
	} else if r, err = b.make(ctx, c, key, step, files); err != nil {
		return err
	}
	c.key, c.layers = keyOf(key, r.File.Prefix), append(c.layers, r)
	return nil
}

// make runs a step, and stores what that has changed.
func (b *builder) make(ctx context.Context, c *chain, key string, step recipe.Step, files selection) (_ templates.Record, err error) {
	b.log.note("%s", step.Text)
	if err = b.revive(ctx, c); err == nil && c.marks == 0 {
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
				if err = b.revive(ctx, c); err == nil {
					r, err = b.keep(ctx, key, layer.Op{Kind: layer.Pack, Paths: step.Copy.Sources})
				}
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
		config.Start, config.Ready = inShell(s.Shell, r.Start), inShell(s.Shell, r.Ready)
		if !s.HasCommand { // The base's is often a shell, whose end would end the actor.
			config.Entrypoint, config.Cmd = nil, nil
		}
	}
	return config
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
	if err = b.revive(ctx, c); err == nil {
		err = b.repeat(ctx, func() (err error) {
			m, err = b.config.Host.Import(ctx, "template "+b.request.Template, config, func(w io.Writer) error { return b.operate(ctx, layer.Op{Kind: layer.PackRoot}, nil, w) })
			return err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("store the image: %w", err)
	}
	b.log.note("stored %s of files in %s", humanize.IBytes(uint64(m.SizeBytes)), time.Since(began).Round(100*time.Millisecond))
	if len(config.Start)+len(config.Ready) > 0 && !b.request.Warm { // A warm one is started anyway.
		b.log.note("trying the start")
		if err = b.launch(ctx, m.Id); err == nil {
			err = b.Start(ctx, actorName(b.request.RequestId), config)
		}
		if err != nil {
			return nil, err
		}
	}
	return m, b.config.Store.Put(ctx, templates.Steps, caller.Tenant(ctx), key, []byte(m.Id), templates.File{})
}
