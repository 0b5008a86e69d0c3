// Package image reads OCI images from registries, layouts and archives, and unpacks them.
//
// An image is named by the digest of its configuration, which lists the digest of
// each layer's content. Nothing that an image holds is trusted.
package image

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	oci "github.com/google/go-containerregistry/pkg/v1"

	"github.com/stet-run/stet/internal/base/spec"
)

const (
	// maxJSON bounds the bytes of an index, a manifest or a configuration, and maxValues what it decodes into.
	maxJSON, maxValues = 4 << 20, 1 << 15
	maxLayers          = 1024
	// maxNesting bounds the indexes within each other.
	maxNesting = 4
)

var platform = oci.Platform{OS: "linux", Architecture: "amd64"}

// plainest leaves out of an index's entries those for a later level of amd64, if it has one that every processor runs.
func plainest(entries []oci.Descriptor) []oci.Descriptor {
	ours := func(d oci.Descriptor) bool { return d.Platform != nil && d.Platform.Satisfies(platform) }
	later := func(d oci.Descriptor) bool { return ours(d) && d.Platform.Variant != "" && d.Platform.Variant != "v1" }
	if !slices.ContainsFunc(entries, func(d oci.Descriptor) bool { return ours(d) && !later(d) }) {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), later)
}

// An Image is one whose configuration has been read, and whose layers can be.
type Image struct {
	// ID is the digest of the configuration.
	ID     string
	Config spec.ImageConfig
	// Dirs must exist in it: the working directory, and those of its volumes.
	Dirs []string

	rawConfig []byte
	diffIDs   []oci.Hash
	layers    []blob
}

// A blob is a file of an image as it is stored, perhaps compressed.
type blob struct {
	size int64
	open func() (io.ReadCloser, error)
}

func (b blob) readJSON(v any) ([]byte, error) {
	if b.size > maxJSON {
		return nil, fmt.Errorf("a description of %d bytes is over the limit of %d", b.size, maxJSON)
	}
	r, err := b.open()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	raw, err := readDescription(r)
	if err == nil {
		err = json.Unmarshal(raw, v)
	}
	return raw, err
}

// readDescription reads JSON that is safe to decode: each value of a few bytes may become a large structure.
func readDescription(r io.Reader) ([]byte, error) {
	raw, err := io.ReadAll(io.LimitReader(r, maxJSON+1))
	if err != nil {
		return nil, err
	} else if len(raw) > maxJSON {
		return nil, fmt.Errorf("a description is over the limit of %d bytes", maxJSON)
	}
	values, quoted := 0, false
	for i := 0; i < len(raw); i++ {
		switch c := raw[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case !quoted && (c == ',' || c == '{' || c == '['):
			values++
		}
	}
	if values > maxValues {
		return nil, fmt.Errorf("a description has %d values, over the limit of %d", values, maxValues)
	}
	return raw, nil
}

func newImage(config blob, layers []blob) (*Image, error) {
	var file oci.ConfigFile
	raw, err := config.readJSON(&file)
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the configuration: %w", err)
	case file.OS != "" && file.OS != platform.OS || file.Architecture != "" && file.Architecture != platform.Architecture:
		return nil, fmt.Errorf("the image is for %.20s/%.20s: use one for %s", file.OS, file.Architecture, platform)
	case file.RootFS.Type != "layers" && file.RootFS.Type != "":
		return nil, fmt.Errorf("the image's root is of the unknown type %.20q", file.RootFS.Type)
	case len(layers) != len(file.RootFS.DiffIDs):
		return nil, fmt.Errorf("the image has %d layers, and its configuration lists %d", len(layers), len(file.RootFS.DiffIDs))
	case slices.Contains(file.RootFS.DiffIDs, oci.Hash{}):
		return nil, errors.New("the configuration lists a layer without a digest")
	case len(layers) > maxLayers:
		return nil, fmt.Errorf("the image has %d layers: use at most %d", len(layers), maxLayers)
	}
	c := file.Config
	if slices.Equal(c.Entrypoint, []string{""}) { // That is how Docker's tools clear it.
		c.Entrypoint = nil
	}
	c.Env = slices.DeleteFunc(c.Env, func(entry string) bool { return strings.IndexByte(entry, '=') < 1 }) // Such an entry sets nothing.
	usage := spec.ImageConfig{Entrypoint: c.Entrypoint, Cmd: c.Cmd, Env: c.Env, Dir: path.Join("/", c.WorkingDir), User: c.User, Shell: c.Shell, OnBuild: len(c.OnBuild) > 0}
	if err := usage.Validate(); err != nil {
		return nil, fmt.Errorf("the image's configuration: %w", err)
	}
	dirs := []string{usage.Dir}
	for volume := range c.Volumes {
		dirs = append(dirs, path.Join("/", volume))
	}
	id, _, err := oci.SHA256(bytes.NewReader(raw))
	return &Image{ID: id.String(), Config: usage, Dirs: dirs, rawConfig: raw, diffIDs: file.RootFS.DiffIDs, layers: layers}, err
}

// OfRoot returns an image whose files are those of a tar stream. It can only be unpacked, and only once.
func OfRoot(id string, config spec.ImageConfig, root io.Reader) *Image {
	layer := blob{open: func() (io.ReadCloser, error) { return io.NopCloser(root), nil }}
	return &Image{ID: id, Config: config, Dirs: []string{config.Dir}, diffIDs: []oci.Hash{{}}, layers: []blob{layer}}
}

// WriteArchive writes the image as `docker save` would, with its layers compressed as they are.
func (m *Image) WriteArchive(w io.Writer) error {
	out := tar.NewWriter(w)
	add := func(name string, b blob) error {
		content, err := b.open()
		if err != nil {
			return err
		}
		defer content.Close()
		if err := out.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: b.size}); err != nil {
			return err
		}
		_, err = io.Copy(out, content)
		return errors.Join(err, out.Flush())
	}
	entry := savedImage{Config: "config.json"}
	for i, layer := range m.layers {
		entry.Layers = append(entry.Layers, fmt.Sprint("layer", i))
		if err := add(entry.Layers[i], layer); err != nil {
			return fmt.Errorf("read layer %d: %w", i+1, err)
		}
	}
	manifest, err := json.Marshal([]savedImage{entry})
	return errors.Join(err, add(entry.Config, blobOf(m.rawConfig)), add(savedManifest, blobOf(manifest)), out.Close())
}

func blobOf(content []byte) blob {
	return blob{int64(len(content)), func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }}
}
