package build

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
	"runtime"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/panics"
)

// sparseArchive returns one that GNU tar has made of a hole.
func sparseArchive(t *testing.T, format string, size int64) io.Reader {
	hole := filepath.Join(t.TempDir(), "hole")
	if err := errors.Join(os.WriteFile(hole, nil, 0o644), os.Truncate(hole, size)); err != nil {
		t.Fatal(err)
	}
	return bytes.NewReader(must(exec.CommandContext(t.Context(), "tar", "-C", filepath.Dir(hole), "--sparse", "--format", format, "-c", "hole").Output()))
}

func TestASparseFileCountsWithItsHoles(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, format := range []string{"pax", "gnu"} {
		if e := must(readIndex(t.Context(), sparseArchive(t, format, 1<<20)))["hole"]; e.Type != tar.TypeReg || e.Size != 1<<20 {
			t.Errorf("%s: a small one is %v", format, e)
		}
		if _, err := readIndex(ended, sparseArchive(t, format, 1<<20)); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: without its caller it gave %v", format, err)
		}
		if _, err := readIndex(t.Context(), sparseArchive(t, format, 65<<30)); err == nil || !strings.Contains(err.Error(), "holes") {
			t.Errorf("%s: a large one gave %v", format, err)
		}
	}
}

func TestLinksCannotMultiplyAFilesAttributes(t *testing.T) {
	withLinks := func(kind byte) io.Reader {
		var stream bytes.Buffer
		w := tar.NewWriter(&stream)
		_ = w.WriteHeader(&tar.Header{Name: "f", PAXRecords: map[string]string{"SCHILY.xattr.user.a": strings.Repeat("a", 500_000)}})
		for i := range 100 {
			_ = w.WriteHeader(&tar.Header{Name: fmt.Sprint(i), Typeflag: kind, Linkname: "f"})
		}
		w.Close()
		return &stream
	}
	_, hard := readIndex(t.Context(), withLinks(tar.TypeLink))
	_, symbolic := must(readIndex(t.Context(), withLinks(tar.TypeSymlink))).choose(t.Context(), []string{"*"})
	for _, err := range []error{hard, symbolic} {
		if err == nil || !strings.Contains(err.Error(), "MiB of names") {
			t.Errorf("got %v", err)
		}
	}
}

func TestTheChoiceOfFilesEndsAtTheBuildsLimit(t *testing.T) {
	x, b := must(readIndex(t.Context(), bytes.NewReader(archiveOf("a")))), &builder{matched: matchLimit}
	for _, work := range []func(context.Context) error{
		func(ctx context.Context) error { _, err := x.choose(ctx, []string{"none*"}); return err },
		func(ctx context.Context) error {
			_, err := x.without(ctx, func(string) (bool, error) { return false, nil })
			return err
		},
	} {
		if err := b.matching(t.Context(), work); err == nil || !strings.Contains(err.Error(), "fewer patterns") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAPanicAtEitherEndOfAPipeIsAnError(t *testing.T) {
	drain := func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err }
	fill := func(w io.Writer) error { _, err := w.Write(make([]byte, 1<<20)); return err }
	for _, err := range []error{piped(func(io.Writer) error { panic("write") }, drain), piped(fill, func(io.Reader) error { panic("read") })} {
		if !errors.Is(err, panics.ErrCaught) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnIndexKeepsNoHeaderAlive(t *testing.T) {
	r, stream := io.Pipe()
	go func() {
		w, comment := tar.NewWriter(stream), strings.Repeat("a", 1_000_000)
		for i := range 100 {
			records := map[string]string{"comment": comment, "SCHILY.xattr.user.a": "b"}
			_ = w.WriteHeader(&tar.Header{Name: fmt.Sprint("é", i), Typeflag: tar.TypeSymlink, Linkname: "é", PAXRecords: records})
		}
		stream.CloseWithError(w.Close())
	}()
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	x := must(readIndex(t.Context(), r))
	runtime.GC()
	runtime.ReadMemStats(&after)
	if after.HeapAlloc > before.HeapAlloc+32<<20 || len(x) != 101 {
		t.Errorf("%d entries take the heap from %d to %d MiB", len(x), before.HeapAlloc>>20, after.HeapAlloc>>20)
	}
	runtime.KeepAlive(x)
}
