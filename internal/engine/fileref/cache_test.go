package fileref

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
	must(0, os.Remove(path))
	dir, served := t.TempDir(), "damaged"
	c := must(OpenCache(dir, func(_ context.Context, _ HostFile, w io.Writer) error {
		_, err := io.WriteString(w, served)
		return err
	}))
	if _, err := c.carry(t.Context(), h, nil); err == nil || !strings.Contains(err.Error(), path) {
		t.Fatalf("a damaged download gave %v", err)
	}
	if _, err := c.carry(t.Context(), HostFile{Path: "/../../x", Hash: h.Hash}, nil); err == nil {
		t.Fatal("a path outside the cache was accepted")
	}
	served = "build 1"
	handle := must(c.carry(t.Context(), h, nil))
	defer unix.Close(handle)
	if link := must(Readlink(handle)); link != path {
		t.Errorf("/proc shows it as %s", link)
	}
	if _, err := reopen(handle, os.O_WRONLY); err == nil {
		t.Error("it can be written")
	}
	var st unix.Stat_t
	must(0, unix.Fstat(handle, &st))
	if got, _ := must(OpenCache(dir, nil)).carried(&st, path); got != h {
		t.Errorf("after a restart it is known as %v", got)
	}
}

// elsewhere returns a cache, and a build of which the host has no copy at any name.
func elsewhere(t *testing.T, dir string) (*Cache, HostFile) {
	path := filepath.Join(t.TempDir(), "lib.so")
	h := must(must(OpenCache(t.TempDir(), nil)).identify(install(t, path, "build 1"), path))
	must(0, os.Remove(path))
	return must(OpenCache(dir, func(_ context.Context, _ HostFile, w io.Writer) error {
		_, err := io.WriteString(w, "build 1")
		return err
	})), h
}

func TestAnyNameIsCarriedAndSurvivesARestart(t *testing.T) {
	dir := t.TempDir()
	c, h := elsewhere(t, dir)
	for _, h.Path = range []string{"/usr/caf\xe9/x", "/usr/a", "/usr/a/b", strings.Repeat("/"+strings.Repeat("d", 254), 16)} {
		handle := must(c.carry(t.Context(), h, nil))
		var st unix.Stat_t
		must(0, unix.Fstat(handle, &st))
		if got, _ := must(OpenCache(dir, nil)).carried(&st, must(Readlink(handle))); got != h {
			t.Errorf("%.20q is known as %.20q after a restart", h.Path, got.Path)
		}
		unix.Close(handle)
	}
}

func TestNoEntryKeepsTheCacheFromOpening(t *testing.T) {
	dir := t.TempDir()
	_, h := elsewhere(t, dir)
	h.Path = "/usr/caf\xe9/x"
	earlier := filepath.Join(dir, h.Hash, h.Path) // as the release before kept it
	must(0, os.MkdirAll(filepath.Dir(earlier), 0o700))
	must(0, os.WriteFile(earlier, []byte("build 1"), 0o555))
	must(0, os.Symlink("nowhere", filepath.Join(dir, h.Hash, "link")))
	must(0, os.Symlink("nowhere", filepath.Join(dir, "\xff")))
	c := must(OpenCache(dir, nil))
	var st unix.Stat_t
	must(0, unix.Stat(earlier, &st))
	if got, _ := c.carried(&st, h.Path); got != h {
		t.Errorf("it is known as %v", got)
	}
	if got := must(contentOf(c, h)); got != "build 1" {
		t.Errorf("read %q", got)
	}
}

func TestRenamesLeaveOneCopy(t *testing.T) {
	dir := t.TempDir()
	c, handle := must(OpenCache(dir, nil)), install(t, filepath.Join(t.TempDir(), "lib.so"), "build 1")
	for turn := range 5 {
		must(c.identify(handle, fmt.Sprint("/usr/turn", turn, "/lib.so")))
	}
	entries := 0
	must(0, filepath.WalkDir(dir, func(string, fs.DirEntry, error) error { entries++; return nil }))
	if entries != 3 {
		t.Errorf("the cache has %d entries, want itself, a directory and a file", entries)
	}
}

func TestUnusedBuildsAreDropped(t *testing.T) {
	dir := t.TempDir()
	c, h := elsewhere(t, dir)
	handle := must(c.carry(t.Context(), h, nil))
	defer unix.Close(handle)
	left := func(now time.Time) int {
		c.sweep(now)
		return len(must(os.ReadDir(dir)))
	}
	if left(time.Now()) != 1 {
		t.Fatal("a build was dropped that has just been used")
	}
	open := must(reopen(handle, os.O_RDONLY))
	if left(time.Now().Add(2*keepUnused)) != 1 {
		t.Fatal("a build was dropped that is open")
	}
	open.Close()
	if left(time.Now().Add(2*keepUnused)) != 0 {
		t.Fatal("an unused build stays")
	}
}

func TestRenamesDoNotGrowTheHeap(t *testing.T) {
	c, handle := must(OpenCache(t.TempDir(), nil)), install(t, filepath.Join(t.TempDir(), "lib.so"), "build 1")
	const turns = 5000
	for turn := range turns {
		must(c.identify(handle, fmt.Sprint("/usr/turn", turn, strings.Repeat("/d", 2000))))
	}
	if len(c.hashes) == turns {
		t.Error("the cache remembers every name that the file has had")
	}
}
