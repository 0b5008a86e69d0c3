// Package export reads and writes the file that holds one generation of an actor, with all that it needs.
//
// The file is signed by the cluster that wrote it, and is not encrypted. Within its chunks come a [Header], the engine's
// state, the image's pages if there is an image, the actor's, and the host files. docs/format.md has the bytes, and journal/export.md the reasons.
package export

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A Header describes the actor in a file.
type Header struct {
	// Version is the lowest that a cluster must have to import it.
	Version    version.Version  `json:"version"`
	Spec       spec.Actor       `json:"spec"`
	FirstName  string           `json:"first_name"`
	Generation uint64           `json:"generation"`
	CutAt      time.Time        `json:"cut_at"`
	Needs      json.RawMessage  `json:"needs,omitempty"`
	Footprint  format.Footprint `json:"footprint"`
	// Afresh and Template are as in [heads.Kept].
	Afresh   bool `json:"afresh,omitempty"`
	Template bool `json:"template,omitempty"`
	// Image is zero for an actor on its host's files.
	Image images.Image `json:"image,omitzero"`
}

func (h Header) encode() ([]byte, error) {
	h.Spec.Inject, h.Spec.Authority = nil, ""                // A rule's own text may be a key.
	h.Spec.Quiet, h.Spec.Punctual = 0, nil                   // An import is woken for no timer.
	h.Footprint.Swapped = 0                                  // It was the host's doing.
	if c := &h.Image.Config; h.Version < version.Templates { // Such a cluster builds nothing.
		h.Image.Private, c.Shell, c.OnBuild, c.Start, c.Ready = false, nil, false, nil, nil
	}
	return json.Marshal(h)
}

// Write writes the generation k of h, which the caller keeps from being collected. After an error, what it has written cannot be imported.
// The generation may hold all that the cluster's version v allows.
func Write(ctx context.Context, w io.Writer, key ed25519.PrivateKey, v version.Version, repo *snapshot.Repo, hostFiles fsck.HostFiles, h heads.Head, k heads.Kept) error {
	g, err := repo.Heads.Open(ctx, h, k)
	if err != nil {
		return err
	}
	hashes, err := hashesOf(hostFiles, g.State)
	if err != nil {
		return err
	}
	header := Header{
		Version: v, Spec: h.Spec, FirstName: spec.Bare(cmp.Or(h.FirstName, h.Spec.Name)),
		Generation: k.Generation, CutAt: g.Manifest.CutAt, Needs: g.Manifest.Needs, Footprint: g.Manifest.Footprint, Afresh: k.Afresh, Template: k.Template,
	}
	header.Spec.Args = h.CommandOf(k.Generation)
	header.Spec.Name, header.Spec.URLSecret, header.Spec.RequestID = spec.Bare(h.Spec.Name), "", ""
	generations := []*packstore.Generation{g}
	if h.Spec.Image != "" {
		if header.Image, err = repo.Images.WithRing(h.Ring).Build(ctx, h.Spec.ImageBuild()); err != nil {
			return fmt.Errorf("image %s: %w", h.Spec.ImageID(), err)
		}
		image, err := repo.Packs.WithRing(h.Ring).Open(ctx, header.Image.Manifest)
		if err != nil {
			return fmt.Errorf("image %s: %w", h.Spec.ImageID(), err)
		}
		generations = []*packstore.Generation{image, g}
	}
	out := writer{newChunkWriter(w, key)}
	if err := out.encoded(header.encode()); err != nil {
		return err
	}
	if err := out.encoded(format.EncodeRecord(g.State)); err != nil {
		return err
	}
	for _, g := range generations {
		if err := out.pages(ctx, g); err != nil {
			return err
		}
	}
	for _, hash := range hashes {
		if err := cmp.Or(repo.Packs.GetHostFile(ctx, hash, partWriter{out}), out.item()); err != nil {
			return fmt.Errorf("host file %s: %w", hash, err)
		}
	}
	return out.chunks.Close()
}

// hashesOf returns those of the host files that a state needs, in order.
func hashesOf(hostFiles fsck.HostFiles, state []byte) ([]string, error) {
	if hostFiles == nil || len(state) == 0 {
		return nil, nil
	}
	paths, err := hostFiles(state)
	return slices.Sorted(maps.Keys(paths)), err
}

// A writer writes items, each its length and so many bytes. An empty one ends a list.
type writer struct{ chunks *chunkWriter }

func (w writer) item(parts ...[]byte) error {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	_, err := w.chunks.Write(binary.LittleEndian.AppendUint32(nil, uint32(size)))
	for i := 0; i < len(parts) && err == nil; i++ {
		_, err = w.chunks.Write(parts[i])
	}
	return err
}

func (w writer) encoded(data []byte, err error) error {
	if err != nil {
		return err
	}
	return w.item(data)
}

// pages writes a list of frames, and an index in which a frame's offset is its position in that list.
func (w writer) pages(ctx context.Context, g *packstore.Generation) error {
	var mu sync.Mutex
	listed := map[format.Ref]*format.Frame{}
	err := g.EachFrame(ctx, func(f format.Frame, content []byte) error {
		mu.Lock()
		defer mu.Unlock()
		listed[f.Ref] = &format.Frame{Ref: format.Ref{Offset: uint64(len(listed)), Length: uint64(len(content))}, Pages: f.Pages}
		return w.item([]byte{byte(f.Pages), byte(f.Codec)}, content)
	})
	if err == nil {
		err = w.item()
	}
	if err != nil {
		return err
	}
	index := g.Index.WithFrames(func(f *format.Frame) *format.Frame { return listed[f.Ref] })
	return w.encoded(format.EncodeRecord(index.Columns()))
}

// A partWriter makes a record of each write.
type partWriter struct{ writer }

func (w partWriter) Write(p []byte) (int, error) { return len(p), w.encoded(format.EncodeRecord(p)) }
