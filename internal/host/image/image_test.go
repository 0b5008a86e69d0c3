package image

import (
	"archive/tar"
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/host/image/imagetest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(data []byte) (*Image, error) {
	return OpenArchive(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
}

func saved(t testing.TB, source oci.Image) []byte {
	var archive bytes.Buffer
	must(t, tarball.Write(name.MustParseReference("test"), source, &archive))
	return archive.Bytes()
}

func TestEveryFormGivesTheSameImage(t *testing.T) {
	source := imagetest.New(t, oci.Config{Cmd: []string{"x"}}, []imagetest.Entry{imagetest.File("a", "one")}, []imagetest.Entry{imagetest.File("a", "two")})
	id, err := source.ConfigName()
	must(t, err)
	dir := t.TempDir()
	path, err := layout.Write(dir, empty.Index)
	must(t, err)
	must(t, path.AppendImage(imagetest.New(t, oci.Config{}), layout.WithPlatform(oci.Platform{OS: "linux", Architecture: "arm64"})))
	must(t, path.AppendImage(source))
	packed, err := exec.CommandContext(t.Context(), "tar", "-cC", dir, ".").Output()
	must(t, err)
	for form, read := range map[string]func() (*Image, error){
		"layout":      func() (*Image, error) { return OpenLayout(dir) },
		"OCI archive": func() (*Image, error) { return open(packed) },
		"docker save": func() (*Image, error) { return open(saved(t, source)) },
	} {
		first, err := read()
		must(t, err)
		var again bytes.Buffer
		must(t, first.WriteArchive(&again))
		m, err := open(again.Bytes())
		must(t, err)
		root := t.TempDir()
		must(t, m.Unpack(t.Context(), root, anyRoom))
		if content, _ := os.ReadFile(filepath.Join(root, "a")); m.ID != id.String() || string(content) != "two" || m.Config.Cmd[0] != "x" {
			t.Errorf("%s: %+v with %q", form, m, content)
		}
	}
}

func TestALayerMustBeTheOneThatTheIDCovers(t *testing.T) {
	m, err := open(saved(t, imagetest.New(t, oci.Config{}, []imagetest.Entry{imagetest.File("a", "one")})))
	must(t, err)
	other, err := open(saved(t, imagetest.New(t, oci.Config{}, []imagetest.Entry{imagetest.File("a", "two")})))
	must(t, err)
	m.layers = other.layers
	if err := m.Unpack(t.Context(), t.TempDir(), anyRoom); err == nil || !strings.Contains(err.Error(), "does not match") {
		t.Fatalf("got %v", err)
	}
}

func TestACutOffArchiveIsRefused(t *testing.T) {
	whole := saved(t, imagetest.New(t, oci.Config{}, []imagetest.Entry{imagetest.File("a", "one")}))
	for size := 0; size < bytes.LastIndexByte(whole, ']'); size += 97 {
		if _, err := open(whole[:size]); err == nil {
			t.Fatalf("took %d of %d bytes", size, len(whole))
		}
	}
}

// Every name and link here aims at a directory of the test's own, beside the root.
func TestNoLayerChangesAnythingOutsideItsRoot(t *testing.T) {
	parent := t.TempDir()
	root, beside := filepath.Join(parent, "root"), filepath.Join(parent, "beside")
	must(t, os.Mkdir(beside, 0o755))
	must(t, os.WriteFile(beside+"/file", []byte("whole"), 0o600))
	state := func() string {
		out, err := exec.CommandContext(t.Context(), "find", parent, "-path", root, "-prune", "-o", "-path", beside+"*", "-printf", "%p %m %U %n %s %C@\n", "-o", "-print").Output()
		must(t, err)
		return string(out)
	}
	before := state()
	names := rapid.SampledFrom([]string{"a", "b", "a/file", "a/new", "a/.wh.file", "a/.wh..wh..opq", ".wh.a", "../beside/file", "../beside/.wh.file", beside + "/new"})
	targets := rapid.SampledFrom([]string{"..", "../beside", "../beside/file", beside, beside + "/file", "a", "a/file", "b"})
	entry := rapid.Custom(func(t *rapid.T) imagetest.Entry {
		if kind := rapid.SampledFrom([]byte{tar.TypeReg, tar.TypeDir, tar.TypeSymlink, tar.TypeLink}).Draw(t, "kind"); kind != tar.TypeReg {
			return imagetest.Link(kind, names.Draw(t, "name"), targets.Draw(t, "target"))
		}
		return imagetest.File(names.Draw(t, "name"), "changed")
	})
	rapid.Check(t, func(rt *rapid.T) {
		m, err := open(saved(t, imagetest.New(t, oci.Config{}, rapid.SliceOfN(rapid.SliceOfN(entry, 1, 3), 1, 2).Draw(rt, "layers")...)))
		must(t, err)
		must(t, os.RemoveAll(root))
		must(t, os.Mkdir(root, 0o755))
		_ = m.Unpack(t.Context(), root, anyRoom) // Either outcome is right.
		if after := state(); after != before {
			rt.Fatalf("before:\n%safter:\n%s", before, after)
		}
	})
}

func TestThePlainLevelOfAmd64IsChosen(t *testing.T) {
	plain, later := imagetest.New(t, oci.Config{User: "plain"}), imagetest.New(t, oci.Config{User: "later"})
	index := mutate.AppendManifests(empty.Index,
		mutate.IndexAddendum{Add: later, Descriptor: oci.Descriptor{Platform: &oci.Platform{OS: "linux", Architecture: "amd64", Variant: "v3"}}},
		mutate.IndexAddendum{Add: plain, Descriptor: oci.Descriptor{Platform: &platform}})
	dir, server := t.TempDir(), httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	_, err := layout.Write(dir, index)
	must(t, err)
	ref, err := parseReference(server.URL + "/both:latest")
	must(t, err)
	must(t, remote.WriteIndex(ref, index))
	local, err := OpenLayout(dir)
	must(t, err)
	pulled, err := Pull(t.Context(), server.URL+"/both:latest", "", "", http.DefaultTransport)
	must(t, err)
	if local.Config.User != "plain" || pulled.Config.User != "plain" {
		t.Errorf("a layout gave %q, and a registry %q", local.Config.User, pulled.Config.User)
	}
}

func TestBzip2IsReadAndXzIsRefusedByName(t *testing.T) {
	r, err := Decompress(strings.NewReader("BZh91AY&SY\x19\x93\x9bk\x00\x00\x00\x01\x00 \x00 \x00!\x18F\x82\xeeH\xa7\n\x12\x032sm`"))
	must(t, err)
	if plain, err := io.ReadAll(r); string(plain) != "a" || err != nil {
		t.Errorf("got %q, %v", plain, err)
	}
	if _, err := Decompress(strings.NewReader("\xfd7zXZ\x00\x00\x04")); err == nil || !strings.Contains(err.Error(), "xz") {
		t.Errorf("got %v", err)
	}
}
