package record

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/test/check/history"
)

// importImage stores an image that holds the witness and a file of known content, and returns its id.
func (r *Recorder) importImage(ctx context.Context) (string, error) {
	files, err := imageFiles(ctx)
	if err != nil {
		return "", err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil })
	if err != nil {
		return "", err
	}
	base, err := mutate.ConfigFile(empty.Image, &oci.ConfigFile{
		OS: "linux", Architecture: "amd64", RootFS: oci.RootFS{Type: "layers"},
		Config: oci.Config{Entrypoint: []string{"/witness"}, Env: []string{"CONSTANT=/constant", "RUN=" + r.prefix}},
	})
	if err != nil {
		return "", err
	}
	image, err := mutate.AppendLayers(base, layer)
	if err != nil {
		return "", err
	}
	stored, err := r.api.ImportImage(ctx, "the checker", func(w io.Writer) error { return tarball.Write(name.MustParseReference("witness"), image, w) })
	return stored.GetId(), err
}

// imageFiles compiles the witness, and returns the image's layer.
func imageFiles(ctx context.Context) ([]byte, error) {
	dir, err := os.MkdirTemp("", "stet-witness-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := os.CopyFS(filepath.Join(dir, "src"), witness); err != nil {
		return nil, err
	}
	build := exec.CommandContext(ctx, "cc", "-O2", "-static", "-pthread", "-o", "witness", "src/witness/witness.c")
	build.Dir = dir
	if out, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, out)
	}
	constant := make([]byte, 4<<20)
	for i := range constant {
		constant[i] = byte(i % 251)
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(dir, "src")), os.Mkdir(filepath.Join(dir, "tmp"), 0o755), os.WriteFile(filepath.Join(dir, "constant"), constant, 0o600)); err != nil {
		return nil, err
	}
	var layer bytes.Buffer
	archive := tar.NewWriter(&layer)
	err = errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close())
	return layer.Bytes(), err
}

// removeImageInUse tries what must be refused, since no generation of the actor could be restored afterwards.
func (r *Recorder) removeImageInUse(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := r.Now()
	if r.api.RemoveImage(ctx, r.image) == nil {
		r.note(start, func(s history.Span) { r.h.ImageRemovals = append(r.h.ImageRemovals, s) })
	}
}
