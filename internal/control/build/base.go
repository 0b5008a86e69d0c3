package build

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/recipe"
)

// e2bBase is the image from which E2B's packages start by default. A tenant's template named base takes its place.
const e2bBase = "e2bdev/base"

// maxBasesBytes bounds the configurations of one build's bases, which the controller holds in memory.
const maxBasesBytes = 4 << 20

// bases finds what each FROM names, and records those that another leader could find otherwise: a tag moves, also by this very build,
// and no registry's password is stored.
func (b *builder) bases(ctx context.Context, names []string) (map[string]recipe.Result, error) {
	bases, found := map[string]recipe.Result{}, map[string]*v1.Template{}
	size := 0
	for _, name := range names {
		base, err := b.base(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("FROM %.200s: %s", name, rpc.Message(err))
		}
		config, _ := json.Marshal(base) // It holds only text.
		size += len(name) + len(config)
		if size > maxBasesBytes {
			return nil, fmt.Errorf("the configurations of the build's bases take over %d MiB: use fewer", maxBasesBytes>>20)
		}
		bases[name] = base
		if b.request.Images[name] == "" && !spec.IsImageID(name) && name != recipe.Scratch {
			found[name] = &v1.Template{Image: base.Image, User: base.User, Dir: base.Dir}
		}
	}
	if len(found) == len(b.earlier.Bases) {
		return bases, nil
	}
	return bases, b.repeat(ctx, func() error {
		return b.record(ctx, func(stored *v1.StoredBuild) { stored.Bases = found })
	})
}

// base finds what FROM names: what it has named before, an image that the request gives for it, a template, a stored image, or one in a registry.
func (b *builder) base(ctx context.Context, name string) (base recipe.Result, err error) {
	if known := b.earlier.Bases[name]; known != nil {
		base = recipe.Result{Image: known.Image, User: known.User, Dir: known.Dir}
		if _, err = b.stet.Image(ctx, base.Image); err == nil { // That puts off its collection.
			base.Config, err = b.config.Host.Config(ctx, base.Image)
		}
		return base, err
	}
	steps := b.request.Steps
	base.Image = b.request.Images[name]
	template := name
	if name == e2bBase {
		template = recipe.OwnBase
	}
	if _, _, noTemplate := spec.ParseTemplate(template); base.Image == "" && noTemplate == nil && name != recipe.Scratch {
		t, err := b.Resolve(ctx, template)
		if err == nil {
			base = recipe.Result{Image: t.Image, User: t.User, Dir: t.Dir}
		} else if connect.CodeOf(err) != connect.CodeNotFound || steps.GetFromTemplate() != "" || name == recipe.OwnBase {
			return base, err
		}
	} else if steps.GetFromTemplate() != "" {
		return base, noTemplate
	}
	var m *v1.Image
	switch id := cmp.Or(base.Image, name); {
	case spec.IsImageID(id):
		m, err = b.stet.Image(ctx, id)
	case base.Image != "":
		err = errors.New("the request gives it something else than an image's id")
	case name == recipe.Scratch:
		m, err = b.stet.ImportImage(ctx, name, writeScratch)
	default:
		b.log.note("pulling %.200s", name)
		m, err = b.stet.PullImage(ctx, name, steps.GetUsername(), steps.GetPassword())
	}
	if err == nil {
		base.Image = m.Id
		base.Config, err = b.config.Host.Config(ctx, m.Id)
	}
	return base, err
}

// writeScratch writes the archive of an image without layers.
func writeScratch(w io.Writer) error {
	out := tar.NewWriter(w)
	for name, content := range map[string]string{"manifest.json": `[{"Config":"config"}]`, "config": `{"os":"linux","architecture":"amd64"}`} {
		_ = out.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}) // Close fails too.
		_, _ = io.WriteString(out, content)
	}
	return out.Close()
}
