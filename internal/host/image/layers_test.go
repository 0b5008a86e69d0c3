package image

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/image/imagetest"
)

// layerOf reads entries such as dir/, file, link->target, link=>target and device*.
func layerOf(text string) (layer []imagetest.Entry) {
	for name := range strings.FieldsSeq(text) {
		e := imagetest.File(name, "")
		if link, target, ok := strings.Cut(name, "->"); ok {
			e = imagetest.Link(tar.TypeSymlink, link, target)
		} else if link, target, ok := strings.Cut(name, "=>"); ok {
			e = imagetest.Link(tar.TypeLink, link, target)
		} else if device, ok := strings.CutSuffix(name, "*"); ok {
			e = imagetest.Link(tar.TypeChar, device, "")
		} else if strings.HasSuffix(name, "/") {
			e.Typeflag = tar.TypeDir
		}
		layer = append(layer, e)
	}
	return layer
}

func unpacked(t *testing.T, layers ...[]imagetest.Entry) (root string, err error) {
	m, err := open(saved(t, imagetest.New(t, oci.Config{}, layers...)))
	must(t, err)
	root = t.TempDir()
	return root, m.Unpack(t.Context(), root, anyRoom)
}

func TestWhiteoutsHideOnlyLowerLayers(t *testing.T) {
	for _, c := range []struct{ lower, upper, want string }{
		{"a/b/old a/old", "a/b/c/new a/.wh..wh..opq", "a a/b a/b/c a/b/c/new"},
		{"a/b/old", "a/ a/.wh..wh..opq a/b/ a/b/new", "a a/b a/b/new"},
		{"a b/c", "d .wh..wh..opq", "d"},
		{"a", "a .wh.a", "a"},
		{"a/old", "a/new .wh.a", "a a/new"},
		{"a/old", ".wh.a a/.wh.old", ""},
		{"b/kept a->b", "a/.wh..wh..opq a/ a/new", "a a/new b b/kept"},
		{"b/kept a->/b", "a/ a/.wh.kept", "a b b/kept"},
		{"b/gone a->/b", "a/.wh.gone", "a b"},
		{"a", "a/ a/.wh.b", "a"},
		{"a b", "a* c=>a", "b"},
		{"a", ".wh.", "must name a file"},
		{"a/b", "a/.wh...", "must name a file"},
	} {
		root, err := unpacked(t, layerOf(c.lower), layerOf(c.upper))
		if err != nil {
			if !strings.HasSuffix(err.Error(), "whiteout "+c.want) {
				t.Errorf("%+v: %v", c, err)
			}
			continue
		}
		out, err := exec.CommandContext(t.Context(), "find", root, "-printf", "%P ").Output()
		must(t, err)
		if got := strings.Join(slices.Sorted(strings.FieldsSeq(string(out))), " "); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

func TestAFileHasExactlyTheAttributesOfItsEntry(t *testing.T) {
	const (
		capability = "\x01\x00\x00\x02\x00\x04\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
		acl        = "\x02\x00\x00\x00\x01\x00\x07\x00\xff\xff\xff\xff\x02\x00\x07\x00\x05\x00\x00\x00" +
			"\x04\x00\x05\x00\xff\xff\xff\xff\x10\x00\x07\x00\xff\xff\xff\xff\x20\x00\x05\x00\xff\xff\xff\xff"
	)
	lower, upper := layerOf("a/ shared/"), layerOf("a/ shared/plain tool link=>tool")
	lower[0].PAXRecords = map[string]string{xattrRecord + "user.old": "1"}
	lower[1].PAXRecords = map[string]string{xattrRecord + "system.posix_acl_default": acl}
	upper[0].PAXRecords = map[string]string{xattrRecord + "user.new": "1"}
	upper[2].PAXRecords = map[string]string{xattrRecord + "security.capability": capability}
	root, err := unpacked(t, lower, upper)
	must(t, err)
	for name, want := range map[string]string{"a": "user.new", "shared": "system.posix_acl_default", "shared/plain": "", "link": "security.capability"} {
		list := make([]byte, 1000)
		n, err := unix.Listxattr(filepath.Join(root, name), list)
		must(t, err)
		got := slices.DeleteFunc(strings.Split(string(list[:n]), "\x00"), func(x string) bool { return !KeepsAttribute(x) })
		if strings.Join(got, " ") != want {
			t.Errorf("%s has %q", name, got)
		}
	}
	if left, _ := os.ReadDir(root); len(left) != 4 {
		t.Errorf("the root has %v", left)
	}
}

func TestZstdMayBeginWithASkippableFrame(t *testing.T) {
	w, err := zstd.NewWriter(nil)
	must(t, err)
	r, err := Decompress(bytes.NewReader(w.EncodeAll([]byte("plain"), []byte("\x5a\x2a\x4d\x18\x01\x00\x00\x00x"))))
	must(t, err)
	defer r.Close()
	if got, err := io.ReadAll(r); string(got) != "plain" {
		t.Errorf("%q, %v", got, err)
	}
}
