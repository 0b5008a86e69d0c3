package fileref

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// install replaces the file at path as a package manager does, and returns a handle on it.
func install(t *testing.T, path, content string) int {
	must(0, os.WriteFile(path+".new", []byte(content), 0o644))
	must(0, os.Rename(path+".new", path))
	handle := must(unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0))
	t.Cleanup(func() { unix.Close(handle) })
	return handle
}

func contentOf(c *Cache, h HostFile) (string, error) {
	r, err := c.Open(h)
	if err != nil {
		return "", err
	}
	defer r.Close()
	b, err := io.ReadAll(r)
	return string(b), err
}

func TestUpgradeBetweenCutAndUpload(t *testing.T) {
	c, path := must(OpenCache(t.TempDir(), nil)), filepath.Join(t.TempDir(), "lib.so")
	old := install(t, path, "build 1")
	h := must(c.identify(old, path))
	if got := must(contentOf(c, h)); got != "build 1" {
		t.Fatalf("read %q", got)
	}
	install(t, path, "build 2")
	if got, err := contentOf(c, h); err == nil {
		t.Fatalf("read %q as the old build", got)
	}
	if again := must(c.identify(old, path)); again != h {
		t.Fatalf("the next cut names it %v, not %v", again, h)
	}
	if got := must(contentOf(c, h)); got != "build 1" {
		t.Fatalf("after the next cut, read %q", got)
	}
}

func TestCarriedBuild(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lib.so")
	h := must(must(OpenCache(t.TempDir(), nil)).identify(install(t, path, "build 1"), path))
	dir, served := t.TempDir(), "damaged"
	c := must(OpenCache(dir, func(_ context.Context, _ HostFile, w io.Writer) error {
		_, err := io.WriteString(w, served)
		return err
	}))
	if _, err := c.carry(t.Context(), h); err == nil || !strings.Contains(err.Error(), path) {
		t.Fatalf("a damaged download gave %v", err)
	}
	if _, err := c.carry(t.Context(), HostFile{Path: "/../../x", Hash: h.Hash}); err == nil {
		t.Fatal("a path outside the cache was accepted")
	}
	served = "build 1"
	handle := must(c.carry(t.Context(), h))
	defer unix.Close(handle)
	if link := must(Readlink(handle)); link != path {
		t.Errorf("/proc shows it as %s", link)
	}
	if _, err := reopen(handle, os.O_WRONLY); err == nil {
		t.Error("it can be written")
	}
	var st unix.Stat_t
	must(0, unix.Fstat(handle, &st))
	if got, _ := must(OpenCache(dir, nil)).carried(&st); got != h {
		t.Errorf("after a restart it is known as %v", got)
	}
}
