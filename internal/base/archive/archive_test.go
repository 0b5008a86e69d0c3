package archive

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

// describe gives the mode and content of everything in dir.
func describe(dir string) map[string]string {
	all := map[string]string{}
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		content, _ := os.Readlink(path)
		if info.Mode().IsRegular() {
			data, _ := os.ReadFile(path)
			content = fmt.Sprint(string(data), info.ModTime().Unix(), info.Sys().(*syscall.Stat_t).Nlink)
		}
		all[strings.TrimPrefix(path, dir)] = fmt.Sprint(info.Mode(), content)
		return err
	})
	return all
}

func TestRoundTrip(t *testing.T) {
	src, dest := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	if err := errors.Join(
		os.WriteFile(src+"/run", []byte("#!/bin/sh"), 0o751),
		os.WriteFile(src+"/odd \n\xff"+strings.Repeat("é", 100), nil, 0o400),
		os.Link(src+"/run", src+"/second"),
		os.Mkdir(src+"/empty", 0o500),
		os.Symlink("/nowhere", src+"/dangling"),
		os.Symlink(".", src+"/loop"),
		unix.Mkfifo(src+"/fifo", 0o600),
	); err != nil {
		t.Fatal(err)
	}
	var stream bytes.Buffer
	var skipped []string
	skip := func(path string) { skipped = append(skipped, filepath.Base(path)) }
	if err := errors.Join(Pack(&stream, src, "top", skip), Unpack(&stream, "top", dest, true, skip)); err != nil {
		t.Fatal(err)
	}
	want := describe(src)
	delete(want, "/fifo")
	if got := describe(dest); !maps.Equal(got, want) || !slices.Equal(skipped, []string{"fifo"}) {
		t.Errorf("got %q, skipping %q\nwant %q", got, skipped, want)
	}
}

func TestADateBeyondTheNanosecondsOfAnInt64IsKept(t *testing.T) {
	src, dest := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	late := unix.Timespec{Sec: 10413792000} // In 2300. A file system that ends earlier cuts both dates alike.
	if err := errors.Join(os.WriteFile(src+"/late", nil, 0o600), unix.UtimesNano(src+"/late", []unix.Timespec{late, late})); err != nil {
		t.Fatal(err)
	}
	var stream bytes.Buffer
	if err := errors.Join(Pack(&stream, src, "top", nil), Unpack(&stream, "top", dest, true, nil)); err != nil {
		t.Fatal(err)
	}
	if got, want := describe(dest)["/late"], describe(src)["/late"]; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestNoStreamChangesAnythingOutsideItsDestination(t *testing.T) {
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, _ := os.MkdirTemp(parent, "")
		dest, victim := dir+"/dest", dir+"/victim"
		if err := errors.Join(os.Mkdir(victim, 0o755), os.WriteFile(victim+"/a", []byte("mine"), 0o644)); err != nil {
			t.Fatal(err)
		}
		if rapid.Bool().Draw(t, "an earlier copy left a link") {
			_ = errors.Join(os.Mkdir(dest, 0o755), os.Symlink(victim, dest+"/a"))
		}
		before := describe(victim)
		path := rapid.SampledFrom([]string{"top", "top/a", "top/b", "top/a/a", "top/b/a", "victim", "../victim", "../victim/a", "top/../victim/a", victim, victim + "/a"})
		var stream bytes.Buffer
		w := tar.NewWriter(&stream)
		if rapid.Bool().Draw(t, "begins well") {
			_ = w.WriteHeader(&tar.Header{Name: "top", Typeflag: tar.TypeDir, Mode: 0o755})
		}
		for range rapid.IntRange(1, 5).Draw(t, "entries") {
			kind := rapid.SampledFrom([]byte{tar.TypeDir, tar.TypeReg, tar.TypeSymlink, tar.TypeLink, tar.TypeChar}).Draw(t, "kind")
			_ = w.WriteHeader(&tar.Header{Name: path.Draw(t, "name"), Linkname: path.Draw(t, "link"), Typeflag: kind, Mode: 0o6777})
		}
		_ = Unpack(&stream, "top", dest, true, func(string) {})

		if after := describe(victim); !maps.Equal(before, after) {
			t.Fatalf("was %q, is %q", before, after)
		}
		var stat unix.Stat_t
		if entries, _ := os.ReadDir(dir); unix.Stat(victim+"/a", &stat) != nil || stat.Nlink != 1 || len(entries) > 2 {
			t.Fatalf("%d links to the victim, and %v beside it", stat.Nlink, entries)
		}
		_ = filepath.Walk(dest, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode()&(fs.ModeSetuid|fs.ModeSetgid|fs.ModeDevice) != 0 {
				t.Fatalf("%s has mode %v", path, info.Mode())
			}
			return nil
		})
	})
}

// streamOf returns a stream of files that have their names as their content, of directories with a last slash, and of links.
func streamOf(names ...string) io.Reader {
	var stream bytes.Buffer
	w := tar.NewWriter(&stream)
	for _, name := range names {
		if name, target, isLink := strings.Cut(name, " -> "); isLink {
			_ = w.WriteHeader(&tar.Header{Name: name, Linkname: target, Typeflag: tar.TypeSymlink})
		} else if strings.HasSuffix(name, "/") {
			_ = w.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeDir, Mode: 0o755})
		} else {
			_ = w.WriteHeader(&tar.Header{Name: name, Size: int64(len(name)), Mode: 0o644})
			_, _ = io.WriteString(w, name)
		}
	}
	w.Close()
	return &stream
}

func TestACopyThatFailsOrIsRefusedChangesNothing(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.WriteFile(dir+"/file", []byte("old"), 0o600), os.Symlink("file", dir+"/link"), unix.Mkfifo(dir+"/fifo", 0o600)); err != nil {
		t.Fatal(err)
	}
	before := describe(dir)
	for name, c := range map[string]struct {
		top, dest string
		stream    io.Reader
	}{
		"it breaks off in a file":     {".", "", io.LimitReader(streamOf("./", "file"), 2*512+1)},
		"tar fails at its end":        {".", "", io.MultiReader(streamOf("./", "file", "new/", "new/a"), iotest.ErrReader(io.ErrClosedPipe))},
		"a file for a pipe":           {"a", "/fifo", streamOf("a")},
		"a file for a link":           {"a", "/link", streamOf("a")},
		"a link for a file":           {".", "", streamOf("./", "file -> /")},
		"contents that are a link":    {".", "/new", streamOf(". -> /")},
		"contents that are a file":    {".", "/new", streamOf(".")},
		"a destination that's a link": {"a", "/new", streamOf("a -> /")},
	} {
		err := Unpack(c.stream, c.top, dir+c.dest, false, func(string) {})
		if after := describe(dir); err == nil || !maps.Equal(before, after) {
			t.Fatalf("%s: %v\nwas %q\nis %q", name, err, before, after)
		}
	}
}
