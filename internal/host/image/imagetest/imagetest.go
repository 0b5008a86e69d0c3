// Package imagetest builds small images for tests.
package imagetest

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// An Entry is one of a layer.
type Entry struct {
	tar.Header
	Content string
}

// File returns a file of root's that all may read and run.
func File(name, content string) Entry { return Entry{tar.Header{Name: name, Mode: 0o755}, content} }

// Link returns a link of type [tar.TypeLink] or [tar.TypeSymlink].
func Link(kind byte, name, target string) Entry {
	return Entry{Header: tar.Header{Typeflag: kind, Name: name, Linkname: target, Mode: 0o755}}
}

// Programs returns a layer with those of the host's programs in /bin, and their libraries.
func Programs(t testing.TB, names ...string) (layer []Entry) {
	t.Helper()
	seen := map[string]bool{}
	add := func(name, source string) {
		if !seen[name] {
			content, err := os.ReadFile(source)
			check(t, err)
			seen[name], layer = true, append(layer, File(name, string(content)))
		}
	}
	for _, name := range names {
		path, err := exec.LookPath(name)
		check(t, err)
		add("bin/"+name, path)
		libraries, err := exec.CommandContext(t.Context(), "ldd", path).CombinedOutput()
		if !strings.Contains(string(libraries), "not a dynamic executable") {
			check(t, err)
		}
		for _, library := range regexp.MustCompile(`/\S+`).FindAllString(string(libraries), -1) {
			add(library[1:], library)
		}
	}
	return layer
}

// New returns an image of the layers.
func New(t testing.TB, config oci.Config, layers ...[]Entry) oci.Image {
	t.Helper()
	image, err := mutate.ConfigFile(empty.Image, &oci.ConfigFile{OS: "linux", Architecture: "amd64", Config: config, RootFS: oci.RootFS{Type: "layers"}})
	check(t, err)
	for _, entries := range layers {
		var content bytes.Buffer
		w := tar.NewWriter(&content)
		for _, e := range entries {
			e.Size = int64(len(e.Content))
			check(t, w.WriteHeader(&e.Header))
			_, err := io.WriteString(w, e.Content)
			check(t, err)
		}
		check(t, w.Close())
		layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content.Bytes())), nil })
		check(t, err)
		image, err = mutate.AppendLayers(image, layer)
		check(t, err)
	}
	return image
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
