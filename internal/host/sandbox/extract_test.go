package sandbox

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"testing"
	"time"
)

// archive makes a tar file in which each regular file holds its own name.
func archive(t *testing.T, entries ...tar.Header) io.Reader {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	for _, h := range entries {
		h.ModTime, h.Uid = time.Unix(1e9, 0), 1000
		content := ""
		if h.Typeflag == tar.TypeReg {
			content = h.Name + "\n"
		}
		h.Size = int64(len(content))
		check(t, w.WriteHeader(&h))
		_, err := io.WriteString(w, content)
		check(t, err)
	}
	check(t, w.Close())
	return &b
}

func regular(name string) tar.Header {
	return tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o4751}
}

func symlink(name, target string) tar.Header {
	return tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target}
}

func TestExtractKeepsModesAndTimes(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	s := startSandbox(t, c)
	for _, dir := range []string{"/app", "/usr/local/new/dir"} {
		check(t, s.Extract(t.Context(), archive(t,
			tar.Header{Typeflag: tar.TypeDir, Name: "./d/", Mode: 0o500},
			regular("d/a b"), regular("implied/f"), symlink("d/s", "/nowhere"),
			tar.Header{Typeflag: tar.TypeLink, Name: "d/h", Linkname: "d/a b"},
			tar.Header{Typeflag: tar.TypeFifo, Name: "d/p", Mode: 0o666},
		), dir))
	}
	check(t, s.Close())
	const want = "d 500 0 2 1000000000 d/a b 4751 0 2 1000000000 d/h 4751 0 2 1000000000 d/p 666 0 1 1000000000 " +
		"d/s 777 0 1 1000000000 d/a b implied/f "
	run(t, c, `for dir in /app /usr/local/new/dir; do cd $dir; stat -c '%n %a %u %h %Y' d d/*; cat d/h implied/f; done`, want+want)
}

func TestExtractStaysInItsDirectory(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	s := startSandbox(t, c)
	outside := t.TempDir()
	for name, entries := range map[string][]tar.Header{
		"parent":        {regular("../tmp/f")},
		"absolute":      {regular("/tmp/f")},
		"host link":     {symlink("a", outside), regular("a/f")},
		"relative link": {symlink("b", "../tmp"), regular("b/f")},
		"hard link":     {{Typeflag: tar.TypeLink, Name: "c", Linkname: "../.stet/furnished"}},
		"device":        {{Typeflag: tar.TypeChar, Name: "d", Devmajor: 1, Devminor: 3}},
	} {
		if s.Extract(t.Context(), archive(t, entries...), "/app") == nil {
			t.Errorf("%s: no error", name)
		}
	}
	if s.Extract(t.Context(), archive(t, regular("f")), "/dev/mqueue") == nil {
		t.Error("copied to a place that is not saved")
	}
	// A link in the entry's own place is replaced, not followed.
	check(t, s.Extract(t.Context(), archive(t, symlink("e", "../tmp/f"), regular("e")), "/app"))
	for _, dir := range []string{outside, c.Root + "/tmp"} {
		if files, _ := os.ReadDir(dir); len(files) > 0 {
			t.Errorf("%s has %v", dir, files)
		}
	}
}
